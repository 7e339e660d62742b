// Package reads answers the calls that read in JSON: results, receipts, balances, holds, statements and status.
package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Service is safe for concurrent use.
type Service struct {
	*view.View
	Gate      *admission.Gate
	FlowsFile string // see Settlement
}

type keyInput struct {
	Key string `path:"key" doc:"A UUID or an unsigned decimal."`
	call.Deadline
}

// find returns what became of one of the processor's keys.
func (s *Service) find(ctx context.Context, text string) (client.Result, error) {
	key, p := call.ParseKey(text)
	if p != nil {
		return client.Result{}, p.At("key")
	}
	if s.Client.Progress().State == client.Learning {
		return client.Result{}, call.Learning()
	}
	result, err := s.Client.Lookup(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return result, api.Problemf(api.UnknownKey,
			"key %s is not in the log, nor pending at this gateway; if you sent it, send it again", text).At("key")
	}
	return result, err
}

// LookUp answers with the result of a key, and the entry that it names.
func (s *Service) LookUp(ctx context.Context, in *keyInput) (*call.Answer[api.Lookup], error) {
	result, err := s.find(ctx, in.Key)
	if err != nil {
		return nil, err
	}
	entry, known := s.Contents(ctx, result)
	found := api.Lookup{Result: s.ResultOf(entry.Kind, result)}
	found.KeyAsGiven = call.UnlessCanonical(in.Key, result.Key)
	found.Behind = view.IsPending(result) && s.IsBehind(ctx)
	if known && entry.Returns != 0 && result.Outcome.Succeeded() {
		logged := ledger.Logged{Entry: entry, Position: result.Position, Outcome: result.Outcome}
		overtime, _, cancel := s.Overtime(ctx)
		defer cancel()
		if known = s.History.Await(overtime, result.Position) == nil; known {
			unchecked, err := s.CheckReturnFully(overtime, &logged)
			entry, known = logged.Entry, err == nil && unchecked == 0
		}
	}
	if known {
		found.Transfer, found.Entry = showEntry(&entry)
	}
	return &call.Answer[api.Lookup]{Body: found}, nil
}

// showEntry returns an entry as a receipt shows it.
func showEntry(e *ledger.Entry) (*api.Transfer, *api.Entry) {
	if e.Kind == ledger.Transfer {
		return &api.Transfer{
			Key: e.Key, From: e.From, To: e.To, Amount: e.Amount, Reference: e.Reference,
			Deadline: call.TimeOf(e.Deadline), HoldUntil: call.TimeOf(e.HoldUntil), Linked: e.Linked, Returns: e.Returns, Memo: e.Memo, RawMemo: e.RawMemo,
		}, nil
	}
	shown := &api.Entry{
		Kind: e.Kind, Key: e.Key, Amount: e.Amount, Body: e.Body, Hold: e.Resolves, Deadline: call.TimeOf(e.Deadline),
		Reference: e.Reference, Memo: e.Memo, RawMemo: e.RawMemo,
	}
	if e.Kind.Moves() || e.Kind == ledger.Permit {
		shown.From, shown.To = &e.From, &e.To
	} else if e.Kind.NamesAccount() {
		shown.From = &e.From
	} else if e.Kind.Embargoes() {
		shown.To = &e.To
	}
	return nil, shown
}

// Abridgement says what a receipt may leave out.
type Abridgement struct {
	Known uint32 `query:"known_amendments" maximum:"4096" doc:"Leave out the network's first so many amendments. Only a verifier that has them can check such a receipt."`
}

type receiptInput struct {
	Key string `path:"key" doc:"A UUID or an unsigned decimal."`
	Abridgement
	call.Deadline
}

// ReceiptOfKey answers with the receipt of a committed key.
func (s *Service) ReceiptOfKey(ctx context.Context, in *receiptInput) (*call.Answer[proof.Proved], error) {
	found, err := s.find(ctx, in.Key)
	if err != nil {
		return nil, err
	}
	if found.Status != client.Committed {
		return nil, api.Problemf(api.NotCommitted, "key %s is pending, and has no receipt yet; ask again shortly", in.Key)
	}
	return s.ReceiptAt(ctx, &positionInput{Position: int64(found.Position), Abridgement: in.Abridgement})
}

type positionInput struct {
	Position int64 `path:"position" minimum:"1"`
	Abridgement
	call.Deadline
}

// ReceiptAt answers with the receipt of a position to which the processor is a party.
func (s *Service) ReceiptAt(ctx context.Context, in *positionInput) (*call.Answer[proof.Proved], error) {
	var r *proof.Receipt
	proved, err := s.Client.ReceiptsAt(ctx, uint64(in.Position))
	if err == nil {
		r, err = proved[0].Receipt()
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil, s.unknownPosition(fmt.Sprint("the log has not reached position ", in.Position), uint64(in.Position)).At("position")
	}
	if errors.Is(err, client.ErrForeignEntry) || err == nil && !r.Concerns(s.Processor) {
		return nil, api.Problemf(api.ForeignEntry,
			"processor %d is no party to position %d", s.Processor, in.Position).At("position")
	}
	if err != nil {
		return nil, err
	}
	if in.Known > 0 {
		proved[0] = r.Abridged(in.Known).Proved()
	}
	return &call.Answer[proof.Proved]{Body: proved[0]}, nil
}

type balanceInput struct {
	Account string `path:"account" doc:"One of your accounts, as processor:index."`
	call.Floor
	call.Deadline
}

// Balance reads one account.
func (s *Service) Balance(ctx context.Context, in *balanceInput) (*call.Answer[api.Balance], error) {
	read, err := s.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	return &call.Answer[api.Balance]{Body: read.Balances[0]}, nil
}

// BalanceProof reads the balance first, so that it logs nothing for an account that cannot be proved.
func (s *Service) BalanceProof(ctx context.Context, in *balanceInput) (*call.Answer[*proof.Receipt], error) {
	read, err := s.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	r, err := s.Client.ProveBalance(ctx, read.Balances[0].Account)
	return &call.Answer[*proof.Receipt]{Body: r}, err
}

// Profile reads what an account was opened with.
func (s *Service) Profile(ctx context.Context, in *balanceInput) (*call.Answer[api.Profile], error) {
	read, err := s.read(ctx, in.Floor, "account", in.Account)
	if err != nil {
		return nil, err
	}
	profile := api.Profile{Account: read.Balances[0].Account}
	data, err := s.Client.Profile(ctx, profile.Account)
	if utf8.Valid(data) {
		profile.Profile = string(data)
	} else {
		profile.ProfileHex = data
	}
	return &call.Answer[api.Profile]{Body: profile}, err
}

type balancesInput struct {
	Accounts []string `query:"accounts" required:"true" minItems:"1" maxItems:"1024" doc:"Accounts, with commas between them. The parameter may also be repeated."`
	call.Floor
	call.Deadline
}

// Balances reads several accounts at one position.
func (s *Service) Balances(ctx context.Context, in *balancesInput) (*call.Answer[api.Balances], error) {
	read, err := s.read(ctx, in.Floor, "accounts", in.Accounts...)
	return &call.Answer[api.Balances]{Body: read}, err
}

func (s *Service) read(ctx context.Context, floor call.Floor, field string, names ...string) (api.Balances, error) {
	accounts := make([]ledger.Account, len(names))
	for i, name := range names {
		var p *api.Problem
		if accounts[i], p = s.OwnAccount(name); p != nil {
			return api.Balances{}, p.At(field)
		}
	}
	read, err := s.Client.Balances(ctx, s.Least(floor), accounts...)
	if err != nil {
		return api.Balances{}, err
	}
	balances := api.Balances{Position: read.Position}
	for i, amount := range read.Amounts {
		if amount < 0 {
			return api.Balances{}, call.Unopened(accounts[i], read.Position).At(field)
		}
		balances.Balances = append(balances.Balances, showBalance(accounts[i], &read, i))
	}
	return balances, nil
}

func showBalance(account ledger.Account, read *client.Balances, i int) api.Balance {
	return api.Balance{
		Account: account, Balance: read.Amounts[i], Held: read.Held[i], Frozen: read.Frozen[i], Embargoed: read.Embargoed[i],
		Closed: read.Closed[i], Position: read.Position,
	}
}

type totalsInput struct {
	call.Floor
	call.Deadline
}

// Totals reads the sums over the processor's accounts.
func (s *Service) Totals(ctx context.Context, in *totalsInput) (*call.Answer[api.Position], error) {
	read, err := s.Client.Totals(ctx, s.Least(in.Floor))
	return &call.Answer[api.Position]{Body: api.Position{Total: read.Total, Held: read.Held, Position: read.Position}}, err
}

type holdsInput struct {
	After int64 `query:"after" minimum:"0" doc:"List only the holds beyond this position."`
	Limit int   `query:"limit" minimum:"1" maximum:"10000" default:"1000"`
	call.Floor
	call.Deadline
}

// Holds lists open holds.
func (s *Service) Holds(ctx context.Context, in *holdsInput) (*call.Answer[api.Holds], error) {
	read, err := s.Client.Holds(ctx, s.Least(in.Floor), uint64(in.After), in.Limit)
	page := api.Holds{Holds: make([]api.Hold, len(read.Holds)), More: read.More, Position: read.Position}
	for i, h := range read.Holds {
		page.Holds[i] = api.Hold{Position: h.Position, From: h.From, To: h.To, Amount: h.Amount, HoldUntil: call.TimeOf(h.Until)}
	}
	return &call.Answer[api.Holds]{Body: page}, err
}

// Status describes the gateway.
func (s *Service) Status(ctx context.Context, _ *struct{}) (*call.Answer[api.Health], error) {
	events, p := s.History.Position(), s.Client.Progress()
	return &call.Answer[api.Health]{Body: api.Health{
		Processor: s.Processor, Network: s.Network, State: p.State.String(), Position: max(p.Position, s.Writers.Answered()), EventPosition: events,
		Generation: p.Generation, Accounts: p.Accounts, Pending: p.Pending,
		HorizonPosition: s.History.Floor(), Time: call.TimeOf(s.History.Cursor().Time), Current: s.CheckCurrent() == nil,
		Suspended: s.Suspended(), Limits: admission.LimitsOf(ctx),
	}}, nil
}

// CallRoll needs a current gateway, since validators count as keeping up if they have what it has.
func (s *Service) CallRoll(ctx context.Context, _ *call.Deadline) (*call.Answer[api.Fleet], error) {
	if p := s.CheckCurrent(); p != nil {
		return nil, p
	}
	roster, present, err := s.Client.CallRoll(ctx)
	if err != nil {
		return nil, api.Problemf(api.Overloaded, "other roll calls took all of the wait; ask again")
	}
	fleet := api.Fleet{Amendments: len(roster.Amendments), Roster: roster.Hash, Present: make([]api.Presence, len(present))}
	for i, p := range present {
		fleet.Present[i] = api.Presence(p)
	}
	return &call.Answer[api.Fleet]{Body: fleet}, nil
}

// Alive always succeeds.
func (s *Service) Alive(context.Context, *struct{}) (*call.Answer[string], error) {
	return &call.Answer[string]{Body: "alive"}, nil
}

// Ready succeeds if the gateway is current, and can use its token file. A suspended one says so, but is still needed for reads and refusals.
func (s *Service) Ready(context.Context, *struct{}) (*call.Answer[string], error) {
	if p := cmp.Or(s.Gate.Check(), s.CheckCurrent()); p != nil {
		return nil, p
	}
	if s.Suspended() {
		return &call.Answer[string]{Body: "suspended"}, nil
	}
	return &call.Answer[string]{Body: "ready"}, nil
}

// Statement answers with a page of a statement.
func (s *Service) Statement(ctx context.Context, in *view.StatementQuery) (*call.Answer[api.Statement], error) {
	p, err := s.PeriodOf(ctx, in)
	if err != nil {
		return nil, err
	}
	if err := s.awaitPage(ctx, in.Limit); err != nil {
		return nil, err
	}
	statement, err := s.Page(ctx, p, in.Limit)
	return &call.Answer[api.Statement]{Body: statement}, err
}
