package audit

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestSuspensionsAndEmbargoesAreThoseOfTheReportsPosition(t *testing.T) {
	s := testnet.New(testnet.Shape{Accounts: 10}).Sealer()
	authority, w := s.Writer(ledger.Authority), s.Writer(0)
	type standing struct {
		suspended []ledger.ProcessorID
		embargoed int
	}
	first, keys := s.State.Books().Position, uint64(0)
	want := []standing{{}} // by position, from first
	key := func() ledger.Key { keys++; return ledger.KeyOf(keys) }
	embargo := func(kind ledger.Kind, index uint32, then int) ledger.Entry {
		want = append(want, standing{want[len(want)-1].suspended, then})
		return ledger.Entry{Kind: kind, Key: key(), To: ledger.Account{Index: index}}
	}
	amend := func(a *ledger.Amendment, then ...ledger.ProcessorID) ledger.Entry {
		want = append(want, standing{then, want[len(want)-1].embargoed})
		return s.Network.Approve(s.State.Books().Pending, key(), a)
	}
	// An embargo that was there already, one of an unknown account, and a lift of none all change nothing.
	s.Seal(authority.Bundle(embargo(ledger.Embargo, 1, 1), embargo(ledger.Embargo, 1, 1), embargo(ledger.Embargo, 99, 1),
		embargo(ledger.Lift, 5, 1), embargo(ledger.Embargo, 2, 2), embargo(ledger.Embargo, 3, 3)))
	s.Seal(authority.Bundle(embargo(ledger.Embargo, 3, 3), embargo(ledger.Lift, 1, 2), embargo(ledger.Lift, 2, 1), embargo(ledger.Embargo, 1, 2)))
	// A suspension of nobody is refused, and so is an embargo by a processor.
	s.Seal(w.Bundle(amend(&ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 99, Suspended: true}}}),
		amend(&ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}}, 1), embargo(ledger.Embargo, 7, 2)))
	s.Seal(w.Bundle(embargo(ledger.Lift, 1, 2), amend(&ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1}}}), embargo(ledger.Lift, 1, 2)))

	for _, state := range []string{"", t.TempDir()} {
		for i, at := range want {
			o, position := options(s), first+uint64(i)
			o.Until, o.State = &position, state
			if r := run(t, o); !slices.Equal(r.Suspended, at.suspended) || r.Embargoed != at.embargoed {
				t.Errorf("at position %d, %v are suspended and %d embargoed, want %+v", position, r.Suspended, r.Embargoed, at)
			}
		}
	}
}
