package messages

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file keeps a bank from crediting a customer for money that has gone to somebody else. The payer chooses CdtrAgtAcct,
// and only the payee's processor knows which of its accounts are its own.

// Routes is a directory, with the hash of its file. It never changes.
type Routes struct {
	Banks  iso20022.Directory
	SHA256 string
}

// routed returns the scheme with the present directory. One message is read by one directory.
func (s *Service) routed() *iso20022.Scheme {
	scheme := s.scheme
	scheme.Directory = s.routes().Banks
	return &scheme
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

// misdirected reports whether a payment for a customer goes to an account that this processor has not declared for that.
func (s *Service) misdirected(p *iso20022.Payment) bool {
	if !p.ThroughAgent() {
		return false
	}
	if right, decided := s.routes().Banks.Judge(p); decided {
		return !right
	}
	return !slices.ContainsFunc(s.settlement, func(r api.AccountRange) bool {
		return r.First.Index <= p.To.Index && p.To.Index <= r.Last
	})
}

// screen reports whether a misdirected payment is delivered. One that is paid already is, as what it is: a payment to the account
// that got the money. So is a hold that this processor has accepted. Any other is not. It is refused if it is still open, and the
// caller may pay.
func (s *Service) screen(ctx context.Context, p *iso20022.Payment) (delivered bool, err error) {
	if p.ShowOnlyTheLedgersAccount(); p.HoldUntil == 0 {
		return true, nil
	}
	end, _, err := s.End(ctx, p.Position, 0)
	if err != nil || end.Position != 0 {
		return err == nil && end.Kind == ledger.Accept, err
	}
	reason := iso20022.Undeclared()
	for attempt := range uint64(2) { // the first one's key may be another entry's
		refusal := s.answerEntry(ledger.Refuse, p.Position, p.Processor, &reason, attempt)
		results, _ := s.payments.CommitBy(ctx, time.Now(), []ledger.Entry{refusal}) // or else the hold lapses
		if len(results) == 0 || results[0].Position == 0 || results[0].Status == client.Committed && results[0].Outcome.Succeeded() {
			break
		}
	}
	return false, nil
}
