package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A log opens accounts, and is cut back to a drawn height, again and again. Some orders know nothing of those before them. No log
// may give out an account's number, a position or a generation that an earlier one gave to something else.
func TestNothingNewPassesForSomethingLost(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 806))
		s := sealerOfFour(ledger.Protocol6 + ledger.Protocol(random.IntN(2)))
		given, date, lastOrder := map[string]int{}, int64(ledger.FirstOrderDate), uint64(0)
		give := func(life int, what string, number any) {
			name := fmt.Sprint(what, " ", number)
			if before, used := given[name]; used && before != life {
				t.Fatalf("seed %d: logs %d and %d both give out %s", seed, before, life, name)
			}
			given[name] = life
		}
		for life, forgets := 0, random.IntN(2) == 0; life < 3; life++ {
			first := s.State.Height()
			for range 2 + random.IntN(4) {
				p := ledger.ProcessorID(random.IntN(2))
				w := s.Writer(p)
				give(life, fmt.Sprint("generation of ", p), s.State.Books().Of(p).Generation)
				s.Seal(w.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(random.Uint64())})).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
					if give(life, "position", l.Position); l.Kind == ledger.Open && (!forgets || life < 2) { // only a known order's gap can be passed
						give(life, "account", ledger.Account{Processor: p, Index: l.Opened})
					}
				})
			}
			kept, known := first+1+random.Uint64N(s.State.Height()-first), s.State.Books().Pending
			if life == 1 && (forgets || random.IntN(2) == 0) { // the first order's whole log is lost
				if kept = 1 + random.Uint64N(lastOrder); forgets {
					known = known.After(0)
				}
			}
			s, lastOrder, date = s.Backup(kept), kept, date+1+random.Int64N(3600)
			a := *s.Network.Order(known, &s.State.Head().Header).Roster.Amendments[len(known.Amendments)]
			a.LeftOut.Date, a.LeftOut.Accounts, a.Approvals = date, 15, nil // no log opens more
			if err := s.State.Obey(s.Network.Amended(known, a)); err != nil {
				t.Fatal(err)
			}
			s.Seal()
			if err := audited(t, s).CheckAll(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

func TestAPaymentToALeftOutAccountIsRejectedUntilThatIsReopened(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	first.Seal()
	lost := ledger.Account{Processor: 1, Index: first.State.Books().Of(1).Accounts}
	s, _ := first.Restarted(first.State.Height())
	payer, payee := s.Writer(0), s.Writer(1)
	var outcomes []ledger.Outcome
	for _, b := range []*ledger.Bundle{
		payer.Bundle(testnet.Transfer(1, "0:1", lost.String(), 5)),
		payee.Bundle(ledger.Entry{Kind: ledger.Reopen, Key: ledger.KeyOf(1), From: lost}),
		payer.Bundle(testnet.Transfer(2, "0:1", lost.String(), 5)),
	} {
		s.Seal(b).Each(func(_ *ledger.Bundle, l *ledger.Logged) { outcomes = append(outcomes, l.Outcome) })
	}
	if want := []ledger.Outcome{ledger.AccountClosed, ledger.Posted, ledger.Posted}; !slices.Equal(outcomes, want) {
		t.Errorf("the outcomes are %v", outcomes)
	}
}

// No entry records the accounts that an order closes. Orders come at drawn heights, in and between scans.
func TestCheckpointsAndBookmarksHaveTheAccountsThatAnOrderLeftOut(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := testnet.New(testnet.Shape{
			Seed: seed, Processors: 3, Accounts: 2*chain.ChunkAccounts - 3*uint32(seed), EpochRounds: 9,
			Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 + seed%2 },
		}).Sealer()
		s.Seal()
		var chunks []chain.Chunk
		var orderedAt uint64
		for checkpoints := 0; checkpoints < 4; {
			if random.IntN(16) == 0 {
				orderedAt = s.State.Height()
				must(t, s.State.Obey(s.Network.Order(s.State.Books().Pending, &s.State.Head().Header).Roster))
			}
			done := s.Commit(testnet.Content{})
			if b := done.Bookmark; b != nil && orderedAt != 0 && b.Checkpoint().Height <= orderedAt {
				t.Fatalf("seed %d: the bookmark at height %d would be rebuilt across the order at %d", seed, b.Height(), orderedAt)
			}
			if chunks = append(chunks, done.Chunks...); done.Manifest != nil {
				chunks = slices.DeleteFunc(chunks, func(c chain.Chunk) bool { return c.From != done.Manifest.From })
				sameState(t, restore(t, s, random, done.Manifest, chunks), s.State)
				checkpoints++
			}
		}
	}
}

// The first order's whole log is lost, and the second is made from the same block.
func TestAnOrderThatForgetsAnEarlierOneGivesNoAccountAway(t *testing.T) {
	first := sealerOfFour(ledger.LatestProtocol)
	first.Seal()
	openAfterAnOrder := func(day int64) (opened ledger.Account) {
		s := first.Backup(first.State.Height())
		known := s.State.Books().Pending
		a := *s.Network.Order(known, &s.State.Head().Header).Roster.Amendments[0]
		a.LeftOut.Date, a.LeftOut.Accounts, a.Approvals = ledger.FirstOrderDate+day*24*3600, 15, nil
		must(t, s.State.Obey(s.Network.Amended(known, a)))
		s.Seal()
		s.Seal(s.Writer(0).Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(uint64(day))})).Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Kind == ledger.Open && l.Outcome == ledger.Posted {
				opened.Index = l.Opened
			}
		})
		if opened.Index == 0 {
			t.Fatal("no account is opened")
		}
		return opened
	}
	lost, later := openAfterAnOrder(1), openAfterAnOrder(30)
	expected.Require(t, later != lost, "the lost log opened %v, and the new one opens %v for another customer", lost, later)
}
