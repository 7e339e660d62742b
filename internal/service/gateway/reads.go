package gateway

import (
	"context"
	"errors"
	"time"
	"unicode/utf8"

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

// find returns what became of one of the processor's keys.
func (g *gateway) find(ctx context.Context, text string) (client.Result, error) {
	key, p := parseKey(text)
	if p != nil {
		return client.Result{}, p.At("key")
	}
	if g.client.Progress().State == client.Learning {
		return client.Result{}, learning()
	}
	result, err := g.client.Lookup(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return result, api.Problemf(api.UnknownKey,
			"key %s is not in the log, nor pending at this gateway; if you sent it, send it again", text).At("key")
	}
	return result, err
}

func (g *gateway) lookUp(ctx context.Context, in *keyInput) (*answer[api.Lookup], error) {
	result, err := g.find(ctx, in.Key)
	if err != nil {
		return nil, err
	}
	entry, known := g.contents(ctx, result)
	found := api.Lookup{Result: g.resultOf(entry.Kind, result)}
	found.KeyAsGiven = unlessCanonical(in.Key, result.Key)
	found.Behind = isPending(result) && g.checkCurrent() != nil
	if known {
		found.Transfer, found.Entry = showEntry(&entry)
	}
	return &answer[api.Lookup]{found}, nil
}

// contentsWait bounds how long a lookup waits for validators to say what a key names. Its result does not need them.
const contentsWait = time.Second

// contents returns the entry that a result belongs to.
func (g *gateway) contents(ctx context.Context, result client.Result) (entry ledger.Entry, known bool) {
	if result.Status != client.Committed {
		return entry, false
	}
	event, found, _ := g.history.Event(result.Position)
	if found {
		return event.Entry, true
	}
	ctx, cancel := context.WithTimeout(ctx, contentsWait)
	defer cancel()
	entry, err := g.client.Entry(ctx, result.Key)
	return entry, err == nil
}

// showEntry returns an entry as a receipt shows it.
func showEntry(e *ledger.Entry) (*api.Transfer, *api.Entry) {
	if e.Kind == ledger.Transfer {
		return &api.Transfer{
			Key: e.Key, From: e.From, To: e.To, Amount: e.Amount, Reference: e.Reference,
			Deadline: timeOf(e.Deadline), HoldUntil: timeOf(e.HoldUntil), Linked: e.Linked, Returns: e.Returns, Memo: e.Memo,
		}, nil
	}
	shown := &api.Entry{
		Kind: e.Kind, Key: e.Key, Amount: e.Amount, Body: e.Body, Hold: e.Resolves, Deadline: timeOf(e.Deadline),
		Reference: e.Reference, Memo: e.Memo,
	}
	if e.Kind.Moves() {
		shown.From, shown.To = &e.From, &e.To
	} else if e.Kind.NamesAccount() {
		shown.From = &e.From
	} else if e.Kind.Embargoes() {
		shown.To = &e.To
	}
	return nil, shown
}

func (g *gateway) receiptOfKey(ctx context.Context, in *keyInput) (*answer[*proof.Receipt], error) {
	found, err := g.find(ctx, in.Key)
	if err != nil {
		return nil, err
	}
	if found.Status != client.Committed {
		return nil, api.Problemf(api.NotCommitted, "key %s is pending, and has no receipt yet; ask again shortly", in.Key)
	}
	r, err := g.client.ReceiptAt(ctx, found.Position)
	return &answer[*proof.Receipt]{r}, err
}

type positionInput struct {
	Position int64 `path:"position" minimum:"1"`
	Deadline
}

func (g *gateway) receiptAt(ctx context.Context, in *positionInput) (*answer[*proof.Receipt], error) {
	r, err := g.client.ReceiptAt(ctx, uint64(in.Position))
	if errors.Is(err, client.ErrNotFound) {
		return nil, api.Problemf(api.UnknownPosition, "the log has not reached position %d", in.Position).At("position")
	}
	if errors.Is(err, client.ErrForeignEntry) || err == nil && !r.Concerns(g.Processor) {
		return nil, api.Problemf(api.ForeignEntry,
			"processor %d is no party to position %d", g.Processor, in.Position).At("position")
	}
	return &answer[*proof.Receipt]{r}, err
}

type balanceInput struct {
	Account string `path:"account" doc:"One of your accounts, as processor:index."`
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

// balanceProof reads the balance first, so that it logs nothing for an account that cannot be proved.
func (g *gateway) balanceProof(ctx context.Context, in *balanceInput) (*answer[*proof.Receipt], error) {
	read, err := g.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	r, err := g.client.ProveBalance(ctx, read.Balances[0].Account)
	return &answer[*proof.Receipt]{r}, err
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
		if accounts[i], p = g.ownAccount(name); p != nil {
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
		balances.Balances = append(balances.Balances, api.Balance{
			Account: accounts[i], Balance: amount, Held: read.Held[i], Frozen: read.Frozen[i], Embargoed: read.Embargoed[i],
			Position: read.Position,
		})
	}
	return balances, nil
}

type totalsInput struct {
	Floor
	Deadline
}

func (g *gateway) totals(ctx context.Context, in *totalsInput) (*answer[api.Position], error) {
	read, err := g.client.Totals(ctx, uint64(in.MinPosition))
	return &answer[api.Position]{api.Position{Total: read.Total, Held: read.Held, Position: read.Position}}, err
}

type holdsInput struct {
	After int64 `query:"after" minimum:"0" doc:"List only the holds beyond this position."`
	Limit int   `query:"limit" minimum:"1" maximum:"10000" default:"1000"`
	Floor
	Deadline
}

func (g *gateway) holds(ctx context.Context, in *holdsInput) (*answer[api.Holds], error) {
	read, err := g.client.Holds(ctx, uint64(in.MinPosition), uint64(in.After), in.Limit)
	page := api.Holds{Holds: make([]api.Hold, len(read.Holds)), More: read.More, Position: read.Position}
	for i, h := range read.Holds {
		page.Holds[i] = api.Hold{Position: h.Position, From: h.From, To: h.To, Amount: h.Amount, HoldUntil: timeOf(h.Until)}
	}
	return &answer[api.Holds]{page}, err
}

func unopened(account ledger.Account, position uint64) *api.Problem {
	return api.Problemf(api.UnknownAccount, "account %s has not been opened, as of position %d", account, position)
}

func (g *gateway) status(context.Context, *struct{}) (*answer[api.Health], error) {
	events, p := g.history.Position(), g.client.Progress()
	return &answer[api.Health]{api.Health{
		Processor: g.Processor, Network: g.network, State: p.State.String(), Position: p.Position, EventPosition: events,
		Generation: p.Generation, Accounts: p.Accounts, Pending: p.Pending,
		HorizonPosition: g.history.Floor(), Time: timeOf(g.history.Cursor().Time), Current: g.checkCurrent() == nil,
	}}, nil
}

// callRoll needs a current gateway, since validators count as keeping up if they have what it has.
func (g *gateway) callRoll(ctx context.Context, _ *Deadline) (*answer[api.Fleet], error) {
	if p := g.checkCurrent(); p != nil {
		return nil, p
	}
	roster, present, err := g.client.CallRoll(ctx)
	if err != nil {
		return nil, api.Problemf(api.Overloaded, "other roll calls took all of the wait; ask again")
	}
	fleet := api.Fleet{Amendments: len(roster.Amendments), Roster: roster.Hash, Present: make([]api.Presence, len(present))}
	for i, p := range present {
		fleet.Present[i] = api.Presence(p)
	}
	return &answer[api.Fleet]{fleet}, nil
}

func (g *gateway) alive(context.Context, *struct{}) (*answer[string], error) {
	return &answer[string]{"alive"}, nil
}
