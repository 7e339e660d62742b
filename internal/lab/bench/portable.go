package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sampleEvery is how often one of each processor's receipts is verified. That takes a few milliseconds.
const sampleEvery = 500 * time.Millisecond

// outsider verifies a sample of receipts as a third party would: from their JSON, with only genesis and an anchor.
type outsider struct {
	trust    proof.Trust
	warnings io.Writer
	verified atomic.Uint64
}

// picker chooses one processor's samples: the first transfer that it sends after each sampleEvery.
type picker struct {
	*outsider
	next time.Time
}

// due returns a copy of the first entry, if that is to be verified. Call taken once the submission is accepted.
func (s *picker) due(entries []ledger.Entry) *ledger.Entry {
	if s.outsider == nil || time.Now().Before(s.next) {
		return nil
	}
	return new(entries[0])
}

func (s *picker) taken() { s.next = time.Now().Add(sampleEvery) }

// confirm leaves out the position of a result that the receipts do not prove, so that it is counted as wrong.
func (o *outsider) confirm(shared *proof.Shared, sent *ledger.Entry, result client.Result) client.Result {
	if err := o.verify(shared, sent, result); err != nil {
		fmt.Fprintf(o.warnings, "the receipt of position %d does not verify: %v\n", result.Position, err)
		result.Position = 0
		return result
	}
	o.verified.Add(1)
	return result
}

func (o *outsider) verify(shared *proof.Shared, sent *ledger.Entry, result client.Result) error {
	cut, err := shared.Receipt(result.Position)
	if err != nil {
		return err
	}
	text, err := json.Marshal(cut)
	if err != nil {
		return err
	}
	var r proof.Receipt
	if err := json.Unmarshal(text, &r); err != nil {
		return err
	}
	if !r.Entry.Equal(sent) || r.Position != result.Position || r.Outcome != result.Outcome {
		return errors.New("it is of another transfer or outcome")
	}
	return o.trust.Verify(keys.BLS, &r, time.Now())
}

// portableSender is a Sender that keeps each answer back until its receipt is in hand.
type portableSender struct {
	Sender
	prover *prover
	picker picker
}

// Submit implements Sender. It is not safe for concurrent use.
func (s *portableSender) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	sample := s.picker.due(entries)
	err := s.Sender.Submit(entries, func(i int, result client.Result) {
		switch {
		case result.Status != client.Committed:
			answer(i, result)
		case i == 0:
			s.prover.add(unproved{waiter{answer, i, result}, result.Position, sample})
		default:
			s.prover.add(unproved{waiter{answer, i, result}, result.Position, nil})
		}
	})
	if err == nil && sample != nil {
		s.picker.taken()
	}
	return err
}

// receiptSource returns the receipts of all the positions, or an error.
type receiptSource func(context.Context, []uint64) (*proof.Shared, error)

func receiptsFrom(c *client.Client) receiptSource {
	return func(ctx context.Context, positions []uint64) (*proof.Shared, error) {
		receipts, err := c.ReceiptsAt(ctx, positions...)
		return proof.Share(receipts), err
	}
}

// prover gives answers once it has their receipts, in the shared form.
type prover struct {
	outsider *outsider
	source   receiptSource

	mu      sync.Mutex
	waiting []unproved // at most one for each row that is in flight
	wake    chan struct{}
}

type unproved struct {
	waiter
	position uint64
	sample   *ledger.Entry // if the receipt is to be verified
}

func startProver(ctx context.Context, o *outsider, source receiptSource) *prover {
	p := &prover{outsider: o, source: source, wake: make(chan struct{}, 1)}
	go p.run(ctx)
	return p
}

func (p *prover) add(u unproved) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting = append(p.waiting, u); len(p.wake) == 0 {
		p.wake <- struct{}{}
	}
}

func (p *prover) run(ctx context.Context) {
	for batch := []unproved(nil); ; clear(batch) {
		select {
		case <-p.wake:
		case <-ctx.Done():
			return
		}
		p.mu.Lock()
		batch, p.waiting = p.waiting, batch[:0]
		p.mu.Unlock()
		p.prove(ctx, batch)
	}
}

func (p *prover) prove(ctx context.Context, batch []unproved) {
	positions := make([]uint64, len(batch))
	for i := range batch {
		positions[i] = batch[i].position
	}
	shared, err := p.source(ctx, positions)
	for ; err != nil; shared, err = p.source(ctx, positions) {
		if ctx.Err() != nil || errors.Is(err, client.ErrClosed) {
			return // they stay unanswered
		}
		time.Sleep(retryPause)
	}
	for i := range batch {
		if u := &batch[i]; u.sample == nil {
			u.answer(u.index, u.result)
		} else {
			go func(u unproved) { u.answer(u.index, p.outsider.confirm(shared, u.sample, u.result)) }(*u)
		}
	}
}
