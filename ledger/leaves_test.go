package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// mixedEntry returns an entry of any kind that notifies or has more in its leaf. Its chain may be broken.
func mixedEntry(r *rand.Rand, p ledger.ProcessorID, now int64, open []ledger.Hold) ledger.Entry {
	own, other := ledger.Account{Processor: p, Index: r.Uint32N(3)}, ledger.Account{Processor: processors[r.IntN(3)], Index: r.Uint32N(3)}
	switch kind := ledger.Kind(r.IntN(int(ledger.Claim) + 1)); {
	case kind == ledger.Claim:
		return ledger.Entry{Kind: kind, Linked: r.IntN(2) == 0}
	case kind.NamesAccount():
		return ledger.Entry{Kind: kind, From: own}
	case kind.Embargoes():
		return ledger.Entry{Kind: kind, To: other}
	case (kind == ledger.Accept || kind == ledger.Refuse) && len(open) > 0:
		return ledger.Entry{Kind: kind, Resolves: open[r.IntN(len(open))].Position}
	case kind == ledger.Issue || kind == ledger.Redeem:
		return ledger.Entry{Kind: kind, From: own, To: other, Amount: 9}
	}
	return ledger.Entry{
		From: own, To: other, Amount: r.Int64N(9), Linked: r.IntN(3) == 0,
		HoldUntil: r.Int64N(2) * (now + r.Int64N(4)), Memo: ledger.Memo(strings.Repeat("m", r.IntN(2)*r.IntN(200))),
	}
}

// Execution makes leaves and credits as it goes. Clients and provers make them from bundles and results.
func TestExecutionCommitsToWhatItsResultsSay(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		n, random := testnet.New(testnet.Shape{Protocol: protocol, Accounts: 3}), rand.New(rand.NewPCG(1, 2))
		s, writers := ledger.NewState(n.Roster, n.Scheme), map[ledger.ProcessorID]*testnet.Writer{}
		for _, p := range processors {
			writers[p] = n.Writer(p, 1)
			execute(t, s, false, writers[p].Swap)
			s.Commit()
		}
		outcomes := map[ledger.Outcome]bool{}
		for now := int64(1); now <= 200; now++ {
			var bundles []*ledger.Bundle
			for _, p := range processors {
				var payload []byte
				for range 1 + random.IntN(300) {
					e := mixedEntry(random, p, now, s.Holds())
					payload = e.Append(payload)
				}
				bundle, err := writers[p].Signer.Sign(uint64(now), payload)
				if err != nil {
					t.Fatal(err)
				}
				bundles = append(bundles, bundle)
			}
			compareCommitments(t, s, now, bundles, outcomes)
		}
		for _, outcome := range []ledger.Outcome{ledger.Posted, ledger.Held, ledger.Released, ledger.Lapsed, ledger.LinkedFailed} {
			if !outcomes[outcome] {
				t.Errorf("no entry was %s", outcome)
			}
		}
	})
}

func compareCommitments(t *testing.T, s *ledger.State, now int64, bundles []*ledger.Bundle, outcomes map[ledger.Outcome]bool) {
	tips, salted := s.Sealed.Tips(), s.Sealed.Roster.Protocol >= ledger.Protocol4
	credits, credited := make([][]byte, len(tips)), make([][]canon.Hash, len(tips))
	var leaves []canon.Hash
	add := func(l *ledger.Logged, salt []byte) {
		leaf := ledger.HashLeaf(l.AppendLeaf(nil, salt))
		leaves, outcomes[l.Outcome] = append(leaves, leaf), true
		l.Notifies(func(p ledger.ProcessorID) {
			credits[p.Book()], credited[p.Book()] = l.AppendCredit(credits[p.Book()]), append(credited[p.Book()], leaf)
		})
	}
	stepped := make(ledger.CreditsByBook, len(tips))
	for i := range stepped {
		stepped[i] = new(ledger.Credits)
	}
	s.Begin(now)
	for _, b := range bundles {
		result, err := s.Apply(b)
		leaves = nil
		if new(ledger.Leaves).OfBundle(b, &result, add); err != nil || salted && result.Entries != canon.NewWideTree(leaves).Root() {
			t.Fatalf("bundle %v has another root, or the error %v", b.ID, err)
		}
		stepped.AddBundle(b, &result, ledger.StepsOf(b, &result), new(ledger.Leaves))
	}
	for i := range stepped {
		if !bytes.Equal(stepped[i].Text, credits[i]) {
			t.Fatalf("steps give book %d other credits at time %d", i, now)
		}
	}
	books, lapsed := s.Finish()
	new(ledger.Leaves).OfLapses(lapsed, books.Position, ledger.Secret(books.Tips()), add)
	for i, tip := range tips {
		if salted {
			tip.AddCreditLeaves(credited[i])
		} else {
			tip.AddCredits(credits[i])
		}
		if tip.Credits != books.Books[i].Credits {
			t.Fatalf("book %d has other credits at time %d", i, now)
		}
	}
	s.Commit()
}
