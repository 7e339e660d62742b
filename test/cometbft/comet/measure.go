package comet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Measure puts load on a started network, with the generator, clock and checks of `tidewater bench`.
func (n *Network) Measure(ctx context.Context, profile load.Profile, drain time.Duration) (s *result.Summary, blocks int64, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c, err := n.Dial(ctx, fail)
	if err != nil {
		return nil, 0, err
	}
	secrets := n.ledger()
	target := &bench.Target{Genesis: secrets.Genesis}
	if target.Senders, err = c.acquire(ctx, secrets); err != nil {
		return nil, 0, err
	}
	source, err := target.Generate(profile)
	if err != nil {
		return nil, 0, err
	}
	first := c.Height()
	outcome, err := bench.Run(ctx, bench.Config{Source: source, Senders: target.Senders, Duration: profile.Duration, Drain: drain})
	return outcome.Summarize(result.Span{}), c.Height() - first, err
}

// acquire starts a generation for every processor, once the network is making blocks.
func (c *Client) acquire(ctx context.Context, secrets *testnet.Network) (senders []bench.Sender, err error) {
	const settled = 3 // blocks; until then validators may still be leaving block sync
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("the network did not start"))
	defer cancel()
	for c.Height() < settled && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	begun := make(chan ledger.Result, len(secrets.Processors))
	for p := range secrets.Processors {
		w := secrets.Writer(ledger.ProcessorID(p), 1)
		s := &sender{client: c, writer: w}
		if senders = append(senders, s); c.indexes {
			s.index = writer.NewMemoryIndex(uint64(p))
		}
		c.submit(w.Swap, func(r ledger.Result) { begun <- r })
	}
	for range senders {
		select {
		case <-begun:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return senders, nil
}

// sender cuts one processor's bundles by the rule of Tidewater's client: a full one at once, and
// otherwise at most one in each round of the default length.
type sender struct {
	client *Client
	writer *testnet.Writer

	mu      sync.Mutex
	index   *writer.MemoryIndex // or nil
	payload []byte
	askers  []asker
	cooling bool
}

type asker struct {
	answer func(int, client.Result)
	index  int
}

func (s *sender) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range entries {
		if s.index != nil {
			if _, found, _ := s.index.Get(entries[i].Key); found {
				return client.ErrInvalid // generated keys are never repeated
			}
		}
		s.payload, s.askers = entries[i].Append(s.payload), append(s.askers, asker{answer, i})
		if len(s.askers) == ledger.MaxEntries {
			s.cut()
		}
	}
	if !s.cooling {
		s.cutAndCool()
	}
	return nil
}

func (s *sender) cutAndCool() {
	if s.cooling = len(s.askers) > 0; s.cooling {
		s.cut()
		time.AfterFunc(ledger.DefaultRound, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.cutAndCool()
		})
	}
}

// cut signs and sends in the background, since the caller is the one that keeps everybody's schedule.
func (s *sender) cut() {
	number, payload, askers := s.writer.Next, s.payload, s.askers
	s.writer.Next, s.payload, s.askers = number+1, make([]byte, 0, len(payload)), make([]asker, 0, len(askers))
	go func() {
		bundle, err := s.writer.Signer.Sign(number, payload)
		if err != nil {
			s.client.fail(fmt.Errorf("cutting a bundle: %w", err))
			return
		}
		s.client.submit(bundle, func(r ledger.Result) {
			defer s.record(bundle, &r)
			r.Each(bundle, func(l *ledger.Logged) { // none, if it was skipped: then they stay unanswered
				a := askers[l.Position-r.First]
				a.answer(a.index, client.Result{Key: l.Key, Position: l.Position, Status: client.Committed, Outcome: l.Outcome})
			})
		})
	}()
}

// record keeps the keys of a bundle, after its answers have been given, as Tidewater's client does.
func (s *sender) record(bundle *ledger.Bundle, r *ledger.Result) {
	if s.index == nil {
		return
	}
	records := make([]writer.Record, 0, bundle.Count)
	r.Each(bundle, func(l *ledger.Logged) {
		records = append(records, writer.Record{Key: l.Key, Position: l.Position, Outcome: l.Outcome})
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.index.Put(records, writer.Cursor{}) // memory does not fail
}
