package messages

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file keeps a bank from crediting a customer for money that has gone to somebody else. The payer chooses CdtrAgtAcct,
// and only the payee's processor knows which of its accounts are its own.

// Routes is a directory, with the hash of its file. It never changes.
type Routes struct {
	Banks  iso20022.Directory
	SHA256 string
	// Unfinished says that the file may yet get more rows. Nothing is then rejected or refused for want of one.
	Unfinished bool
}

// routed returns the scheme with the present directory. One message is read by one directory.
func (s *Service) routed() *iso20022.Scheme {
	scheme, routes := s.scheme, s.routes()
	scheme.Directory, scheme.Unfinished = routes.Banks, routes.Unfinished
	return &scheme
}

// rowPatience outlasts the settling of a file that was whole when the gateway started.
const rowPatience, rowsEvery = 8 * time.Second, 50 * time.Millisecond

// awaitRows waits briefly for the directory to be finished, if a message needs that. It reports whether the message is to be read again.
func (s *Service) awaitRows(ctx context.Context, m *iso20022.Message) bool {
	if !slices.ContainsFunc(m.Transactions, func(t iso20022.Transaction) bool { return t.Unrouted }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rowPatience)
	defer cancel()
	for s.routes().Unfinished {
		select {
		case <-time.After(rowsEvery):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Directory answers with the banks to which the gateway routes payments.
func (s *Service) Directory(context.Context, *struct{}) (*call.Answer[api.Directory], error) {
	d := api.Directory{Currency: s.scheme.Currency.Code, Digits: s.scheme.Currency.Digits, TimeLimit: s.scheme.TimeLimit.Milliseconds()}
	if earliest, _, known := s.Client.LogTimeRange(); known {
		d.Time = earliest.UTC()
	}
	routes, suspended := s.routes(), s.Client.Progress().Suspended
	for _, bic := range slices.Sorted(maps.Keys(routes.Banks)) {
		account := routes.Banks[bic]
		d.Banks = append(d.Banks, api.Bank{BIC: bic, Account: account, Suspended: suspended.Has(account.Processor)})
	}
	d.SHA256 = routes.SHA256
	return &call.Answer[api.Directory]{Body: d}, nil
}

// misdirected reports whether a payment for a customer goes to an account that this processor does not declare for that now.
func (s *Service) misdirected(p *iso20022.Payment) bool {
	if !p.ThroughAgent() {
		return false
	}
	if right, decided := s.routes().Banks.Judge(p); decided {
		return !right
	}
	return !s.declares(p.To)
}

// mayGetARow reports whether a payment that is misdirected may be so only because the directory is unfinished. Ask it first, since that can end.
func (s *Service) mayGetARow(p *iso20022.Payment) bool {
	routes := s.routes()
	if !routes.Unfinished {
		return false
	}
	bic, _ := p.Details.Bank()
	return !routes.Banks.HasRow(bic)
}

func (s *Service) declares(a ledger.Account) bool {
	return slices.ContainsFunc(s.settlement, func(r api.AccountRange) bool { return r.First.Index <= a.Index && a.Index <= r.Last })
}

// paysCustomer reports whether a payment that is misdirected now, and that an event has paid, was for its customer all the same.
// A gateway judged it before it took a pacs.002, and that stands. Nothing in the log says how any other was judged, so it counts if its
// account is declared, wherever the directory has moved its bank since.
func (s *Service) paysCustomer(p *iso20022.Payment, paid *history.Event) bool {
	return s.declares(p.To) || s.wasAnswered(paid)
}

// wasAnswered reports whether a hold was accepted under a key that only a gateway can make. A plain one proves nothing, since a
// caller can give it too, and would pass a misdirected hold off as sound.
func (s *Service) wasAnswered(end *history.Event) bool {
	if end.Kind != ledger.Accept {
		return false
	}
	const mostAttempts = 256
	taggers, _, _ := s.escrow.Taggers()
	for attempt := uint64(1); attempt < mostAttempts; attempt++ {
		plain := s.plainAnswerKey(ledger.Accept, end.Resolves, attempt)
		if slices.ContainsFunc(taggers, func(t keys.Tagger) bool { return undated(t.Tag(plain[:])) == end.Key }) {
			return true
		}
	}
	return false
}

// hideUnpaidCustomer shows a payment as one to the account that got the money, unless it is or was sound. It returns the event that
// has ended a misdirected one, which is its own unless it is a hold, and is zero while that is open.
func (s *Service) hideUnpaidCustomer(ctx context.Context, p *iso20022.Payment) (hidden bool, end history.Event, err error) {
	if !s.misdirected(p) {
		return false, end, nil
	}
	if end = p.Logged; p.HoldUntil != 0 {
		end, _, err = s.End(ctx, p.Position, 0)
	}
	if hidden = end.Outcome != ledger.Posted || end.Position == 0 || !s.paysCustomer(p, &end); hidden {
		p.ShowOnlyTheLedgersAccount()
	}
	return hidden, end, err
}

// errUndecided says that nobody knows yet whether a hold will be delivered: another gateway may find it sound, or it may be accepted in JSON.
var errUndecided = errors.New("a misdirected hold is still open")

// screen reports whether a payment is delivered. A misdirected one is only once it is paid. While it is open, it is refused if the caller may pay.
func (s *Service) screen(ctx context.Context, p *iso20022.Payment) (delivered bool, err error) {
	seen, doubt := s.History.Position(), s.mayGetARow(p)
	hidden, end, err := s.hideUnpaidCustomer(ctx, p)
	if err != nil || !hidden || end.Position != 0 {
		return err == nil && (!hidden || end.Outcome == ledger.Posted), err
	}
	if !doubt {
		s.refuse(ctx, p, seen)
	}
	return false, errUndecided
}

// refuse submits the refusal of a misdirected hold that was open at a position, unless one is on its way. If the caller may not, the hold lapses.
func (s *Service) refuse(ctx context.Context, p *iso20022.Payment, openAt uint64) {
	reason := iso20022.Undeclared()
	for attempt := range uint64(2) { // the first one's key may be another entry's
		refusal := s.answerEntry(ledger.Refuse, p.Position, p.Processor, &reason, attempt)
		known, _ := s.Client.Known(ctx, refusal.Key)
		result, found := known[refusal.Key]
		if !found {
			_, _ = s.payments.CommitBy(ctx, time.Now(), []ledger.Entry{refusal})
		}
		if result.Position == 0 || result.Position > openAt {
			return
		}
	}
}
