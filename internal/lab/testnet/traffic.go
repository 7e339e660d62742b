package testnet

import (
	"math/rand/v2"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Traffic makes random bundles for every founding processor and the authority.
type Traffic struct {
	sealer  *Sealer
	random  *rand.Rand
	writers []*Writer
	keys    uint64
	last    *ledger.Bundle
	holds   map[ledger.ProcessorID][]uint64 // by payee: those of the blocks up to height
	height  uint64

	held      map[uint64]ledger.Hold // the same holds, by position
	embargoed ledger.Account         // the last
}

// Traffic starts a generation for everyone, in one block.
func (s *Sealer) Traffic(seed uint64) *Traffic {
	t := &Traffic{sealer: s, random: rand.New(rand.NewPCG(seed, 0)), holds: map[ledger.ProcessorID][]uint64{}, held: map[uint64]ledger.Hold{}}
	var swaps []*ledger.Bundle
	for book := range len(s.Network.Processors) + 1 {
		p := ledger.BookOwner(book)
		w := s.Network.Writer(p, s.State.Books().Of(p).Generation+1)
		t.writers, swaps = append(t.writers, w), append(swaps, w.Swap)
	}
	s.Seal(swaps...)
	return t
}

// Writer returns the writer that the traffic uses for a processor.
func (t *Traffic) Writer(p ledger.ProcessorID) *Writer { return t.writers[p.Book()] }

// Key returns a key that has not been used.
func (t *Traffic) Key() ledger.Key {
	t.keys++
	return ledger.KeyOf(t.keys * 0x9e3779b97f4a7c15)
}

// account returns one of a book's accounts or, if slack is positive, maybe one that does not exist yet.
func (t *Traffic) account(book int, slack uint32) ledger.Account {
	return ledger.Account{
		Processor: ledger.BookOwner(book), Index: t.random.Uint32N(t.sealer.State.Books().Books[book].Accounts + slack),
	}
}

// Transfers returns bundles of small transfers between accounts chosen evenly from all processors'.
func (t *Traffic) Transfers(bundles, each int) (all []*ledger.Bundle) {
	entries := make([]ledger.Entry, each)
	for range bundles {
		payer := 1 + t.random.IntN(len(t.writers)-1)
		for i := range entries {
			payee := t.account(1+t.random.IntN(len(t.writers)-1), 0)
			entries[i] = ledger.Entry{Key: t.Key(), From: t.account(payer, 0), To: payee, Amount: 1 + t.random.Int64N(10)}
		}
		all = append(all, t.writers[payer].Bundle(entries...))
	}
	return all
}

// Mixed returns bundles of up to the given length, with transfers that may fail, new accounts, issues
// and redemptions. Now and then it adds an earlier bundle again.
func (t *Traffic) Mixed(bundles, most int) []*ledger.Bundle { return t.bundles(bundles, most, false) }

// Payments is Mixed with holds, answers to them, deadlines, linked transfers, freezes and attestations too. Its
// holds go on lapsing in later blocks. From protocol 6 on, two more bundles have its closures, permits and refusals by the authority.
func (t *Traffic) Payments(bundles, most int) []*ledger.Bundle {
	if bundles == 0 {
		return t.bundles(bundles, most, true)
	}
	return append(t.bundles(bundles, most, true), t.controls()...)
}

func (t *Traffic) bundles(bundles, most int, varied bool) (all []*ledger.Bundle) {
	if t.last != nil && t.random.IntN(4) == 0 {
		all = append(all, t.last)
	}
	for range bundles {
		book := t.random.IntN(len(t.writers))
		entries := make([]ledger.Entry, 1+t.random.IntN(most))
		for i := range entries {
			entries[i] = t.entry(book)
			if varied && entries[i].Kind == ledger.Transfer && t.random.IntN(3) > 0 {
				t.vary(&entries[i])
			}
		}
		t.last = t.writers[book].Bundle(entries...)
		all = append(all, t.last)
	}
	return all
}

func (t *Traffic) entry(book int) ledger.Entry {
	e := ledger.Entry{
		Key: t.Key(), From: t.account(book, 0), To: t.account(t.random.IntN(len(t.writers)), 1),
		Amount: 1 + t.random.Int64N(t.sealer.Network.Genesis.Processors[0].OpeningBalance),
	}
	switch dice := t.random.IntN(10); {
	case book == ledger.Authority.Book() && dice < 4:
		e.Kind = ledger.Issue
	case book == ledger.Authority.Book() && dice < 8:
		e.Kind, e.To = ledger.Redeem, e.From
	case book != ledger.Authority.Book() && dice == 0:
		e = ledger.Entry{Kind: ledger.Open, Key: e.Key, Body: e.Key[:t.random.IntN(3)]}
	}
	return e
}

// vary gives a transfer optional fields, or puts an answer to a hold, a freeze or an attestation in its place.
// Times fall on and around those of the next few headers.
func (t *Traffic) vary(e *ledger.Entry) {
	state := t.sealer.State
	soon := func(rounds int64) int64 {
		return state.Time() + t.random.Int64N(rounds)*int64(state.Params().Round) + t.random.Int64N(3) - 1
	}
	switch dice := t.random.IntN(12); {
	case dice < 5:
		e.HoldUntil, e.Amount, e.Linked = soon(12), 1+e.Amount/16, dice == 0
	case dice < 8:
		*e = ledger.Entry{Kind: ledger.Accept + ledger.Kind(dice%2), Key: e.Key, Resolves: t.someHold(e.From.Processor)}
	case dice == 8:
		*e = ledger.Entry{Kind: ledger.Freeze + ledger.Kind(t.random.IntN(3)), Key: e.Key, From: e.From}
	case dice == 9:
		e.Linked = true
	default:
		e.Deadline, e.Returns, e.Reference = soon(4), t.random.Uint64N(3), e.Key.String()
	}
}

// someHold returns the position of a hold that is payable to p, and may have ended, or else 0.
func (t *Traffic) someHold(p ledger.ProcessorID) uint64 {
	for _, b := range t.sealer.State.Recent() {
		if b.Header.Height <= t.height {
			continue
		}
		t.height = b.Header.Height
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Outcome == ledger.Held {
				t.holds[l.To.Processor] = append(t.holds[l.To.Processor], l.Position)
				t.held[l.Position] = l.Hold
			}
		})
	}
	holds := t.holds[p]
	if len(holds) == 0 {
		return 0
	}
	return holds[len(holds)-1-t.random.IntN(min(len(holds), 8))]
}
