package gateway

import (
	"context"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Floor is the parameter of every read of accounts.
type Floor struct {
	MinPosition int64 `query:"min_position" minimum:"0" doc:"Wait for the log to reach this position. One gateway never goes back anyway; give it when you move between gateways."`
}

type keyInput struct {
	Key string `path:"key" doc:"A UUID or an unsigned decimal."`
	Deadline
}

func (g *gateway) lookUp(ctx context.Context, in *keyInput) (*answer[api.Result], error) {
	key, p := parseKey(in.Key)
	if p != nil {
		return nil, p.At("key")
	}
	if g.client.Progress().State == client.Learning {
		return nil, learning()
	}
	result, err := g.client.Lookup(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, api.Problemf(api.UnknownKey, "key %s is not in the log, nor pending at this gateway; if you sent it, send it again", key).At("key")
	}
	return &answer[api.Result]{g.resultOf(ledger.Transfer, result)}, err
}

// receipt is a proof.Receipt, which has a JSON form of its own, and so needs a schema by hand.
type receipt struct{ *proof.Receipt }

// Schema implements huma.SchemaProvider.
func (receipt) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{
		Type: huma.TypeObject, Description: "Proves an entry, its position and its outcome to anyone who has genesis. Check it with tidewater verify.",
		Required: []string{"version", "position", "outcome", "proof"},
		Properties: map[string]*huma.Schema{
			"version":  {Type: huma.TypeInteger},
			"transfer": {Ref: "#/components/schemas/Transfer"},
			"entry":    {Type: huma.TypeObject, Description: "In place of transfer, for any other kind of entry."},
			"position": {Type: huma.TypeInteger},
			"outcome":  {Type: huma.TypeString},
			"proof":    {Type: huma.TypeObject},
		},
	}
}

func (g *gateway) receiptOfKey(ctx context.Context, in *keyInput) (*answer[receipt], error) {
	found, err := g.lookUp(ctx, in)
	if err != nil {
		return nil, err
	}
	if found.Body.Status != api.Committed {
		return nil, api.Problemf(api.NotCommitted, "key %s is pending, and has no receipt yet; ask again shortly", found.Body.Key)
	}
	r, err := g.client.ReceiptAt(ctx, found.Body.Position)
	return &answer[receipt]{receipt{r}}, err
}

type positionInput struct {
	Position int64 `path:"position" minimum:"1"`
	Deadline
}

func (g *gateway) receiptAt(ctx context.Context, in *positionInput) (*answer[receipt], error) {
	r, err := g.client.ReceiptAt(ctx, uint64(in.Position))
	if errors.Is(err, client.ErrNotFound) {
		return nil, api.Problemf(api.UnknownPosition, "the log has not reached position %d", in.Position).At("position")
	}
	return &answer[receipt]{receipt{r}}, err
}

type balanceInput struct {
	Account string `path:"account" doc:"processor:index"`
	Floor
	Deadline
}

func (g *gateway) balance(ctx context.Context, in *balanceInput) (*answer[api.Balance], error) {
	read, err := g.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	return &answer[api.Balance]{read.Balances[0]}, nil
}

func (g *gateway) profile(ctx context.Context, in *balanceInput) (*answer[api.Profile], error) {
	read, err := g.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	profile := api.Profile{Account: read.Balances[0].Account}
	data, err := g.client.Profile(ctx, profile.Account)
	if utf8.Valid(data) {
		profile.Profile = string(data)
	} else {
		profile.ProfileHex = data
	}
	return &answer[api.Profile]{profile}, err
}

type balancesInput struct {
	Accounts []string `query:"accounts" required:"true" minItems:"1" maxItems:"1024" doc:"Accounts, with commas between them. The parameter may also be repeated."`
	Floor
	Deadline
}

func (g *gateway) balances(ctx context.Context, in *balancesInput) (*answer[api.Balances], error) {
	read, err := g.read(ctx, in.Floor, "accounts", in.Accounts...)
	return &answer[api.Balances]{read}, err
}

func (g *gateway) read(ctx context.Context, floor Floor, field string, names ...string) (api.Balances, error) {
	accounts := make([]ledger.Account, len(names))
	for i, name := range names {
		var p *api.Problem
		if accounts[i], p = parseAccount(name); p != nil {
			return api.Balances{}, p.At(field)
		}
	}
	read, err := g.client.Balances(ctx, uint64(floor.MinPosition), accounts...)
	if err != nil {
		return api.Balances{}, err
	}
	balances := api.Balances{Position: read.Position}
	for i, amount := range read.Amounts {
		if amount < 0 {
			return api.Balances{}, unopened(accounts[i], read.Position).At(field)
		}
		balances.Balances = append(balances.Balances, api.Balance{Account: accounts[i], Balance: amount, Position: read.Position})
	}
	return balances, nil
}

func unopened(account ledger.Account, position uint64) *api.Problem {
	return api.Problemf(api.UnknownAccount, "account %s has not been opened, as of position %d", account, position)
}

func (g *gateway) status(context.Context, *struct{}) (*answer[api.Health], error) {
	events, p := g.history.Position(), g.client.Progress()
	return &answer[api.Health]{api.Health{
		Processor: g.Processor, Network: g.network, State: p.State.String(), Position: p.Position, EventPosition: events,
		Generation: p.Generation, Accounts: p.Accounts, Pending: p.Pending, SilenceMS: g.silence().Milliseconds(),
	}}, nil
}

func (g *gateway) alive(context.Context, *struct{}) (*answer[string], error) {
	return &answer[string]{"alive"}, nil
}

// isLearning reports whether the gateway is still comparing its folder with the log, or rebuilding it from there.
func (g *gateway) isLearning() bool {
	return g.client.Progress().State == client.Learning || g.history.Rebuilding()
}

func (g *gateway) ready(context.Context, *struct{}) (*answer[string], error) {
	if g.isLearning() {
		return nil, learning()
	}
	if silence := g.silence(); silence > silentRounds*g.Genesis.Params.Round {
		return nil, api.Problemf(api.Unavailable, "no block has come for %v: the log is stalled, or this gateway is cut off or has a replaced key", silence.Round(time.Second))
	}
	return &answer[string]{"ready"}, nil
}
