package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestReceiptsTakeQuestionsByTheBlock(t *testing.T) {
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=3", "--accounts=300", "--gateways=0")
	payer, payee, stranger := newProcessor(t, n, 0), newProcessor(t, n, 1), newProcessor(t, n, 2)
	entries := payer.payments(1, 3000)
	for i := range entries {
		entries[i].To.Processor = payee.id
	}
	verifier, blocks := n.Dir.Trust(n.Genesis).Verifier(keys.BLS), map[uint64]bool{}
	check := func(p proof.Proved, want *ledger.Entry) {
		t.Helper()
		r, err := p.Receipt()
		payer.must(err)
		payer.must(verifier.Verify(r, time.Now()))
		if blocks[r.Proof.Header.Height] = true; !r.Entry.Equal(want) || r.Outcome != ledger.Posted {
			t.Fatalf("the receipt of %+v shows %+v, %v", want, r.Entry, r.Outcome)
		}
	}
	// A busy machine can miss the wait for an update, which then takes further questions.
	fewQuestions := func(who string, c *client.Client, perBlock int) {
		if asked := c.Questions(); asked > uint64(perBlock*len(blocks)) {
			t.Errorf("%s asked %d questions for %d blocks", who, asked, len(blocks))
		}
		payer.must(c.Close())
	}
	positions := make([]uint64, len(entries))
	for life, who := range []string{"the payer", "its successor"} {
		c := payer.open(client.Options{})
		results, err := c.CommitWithReceipts(payer.ctx, entries...)
		payer.must(err)
		for i, r := range results {
			positions[i] = r.Position
			check(r.Proved, &entries[i])
		}
		fewQuestions(who, c, 10*life)
	}

	c := payee.open(client.Options{})
	receipts, err := c.ReceiptsAt(payee.ctx, positions...)
	payee.must(err)
	for i, p := range receipts {
		check(p, &entries[i])
	}
	fewQuestions("the payee", c, 10)

	const callers = 8
	c = payee.open(client.Options{})
	var asking sync.WaitGroup
	for first := range callers {
		asking.Go(func() {
			for i := first; i < len(entries); i += callers {
				if r, err := c.ReceiptAt(payee.ctx, positions[i]); err != nil || r.Entry.Key != entries[i].Key {
					t.Errorf("position %d: %v", positions[i], err)
					return
				}
			}
		})
	}
	asking.Wait()
	fewQuestions("a payee that wants one at a time", c, 5*callers)

	if _, err := stranger.open(client.Options{}).ReceiptsAt(stranger.ctx, positions...); !errors.Is(err, client.ErrForeignEntry) {
		t.Errorf("a stranger got the error %v", err)
	}
}
