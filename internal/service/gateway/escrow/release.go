package escrow

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	wrapperSize = len(keys.Wrapper{})
	// perNotice wrappers fit in a memo.
	perNotice = (ledger.MaxMemo - keys.MemoOverhead) / wrapperSize
	// lookEvery is how often a gateway looks for something to release or recover, and retryAfter its pause after a release has failed.
	lookEvery, retryAfter = 500 * time.Millisecond, 10 * time.Second
)

// Start releases wrappers if the gateway is the authority's, and otherwise recovers taggers, until the returned function is called.
func (s *Service) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *Service) run(ctx context.Context) {
	done := map[release]bool{}
	for pause := lookEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if pause = lookEvery; s.Processor != ledger.Authority {
			_ = s.Recover(ctx) // a message that needs a tagger gets the error
			if s.readAgain(ctx) != nil {
				pause = retryAfter
			}
		} else if err := s.releaseAll(ctx, done); err != nil && ctx.Err() == nil {
			s.Logger.Warn("a processor whose key was replaced may be waiting for its taggers", "error", err)
			pause = retryAfter
		}
	}
}

// releaseAll makes each release that is due and not done. The authority cannot see which processors have deposited anything.
func (s *Service) releaseAll(ctx context.Context, done map[release]bool) error {
	roster := s.Client.Roster()
	if s.IsLearning() || roster.Protocol < ledger.FirstPayingProtocol || s.Memos.CheckKey() != nil {
		return nil
	}
	own, err := s.Client.OwnMemoKeys()
	for p, given := range lastGiven(roster) {
		for _, key := range own {
			if r := (release{p, given, key.Public()}); !done[r] && p != ledger.Authority && !roster.Suspended(p) {
				failure := s.send(ctx, r, key)
				done[r], err = failure == nil, errors.Join(err, failure)
			}
		}
	}
	return err
}

// send logs the parts of a release that the history does not show. A part that is logged twice does no harm.
func (s *Service) send(ctx context.Context, r release, own *keys.MemoPrivate) error {
	if err := s.Client.AwaitPresentMemoKeys(ctx); err != nil {
		return err
	}
	if err := s.History.Await(ctx, s.Client.Progress().Position); err != nil {
		return err
	}
	var text []byte
	_, before := s.around(r)
	for _, wrapper := range s.wrappersOf(own, r.processor, before...) {
		text = append(text, wrapper[:]...)
	}
	for part, text := range slices.Collect(slices.Chunk(text, perNotice*wrapperSize)) {
		notice := r.notice(part)
		if sent, err := s.History.HasNotice(&notice, 0); sent {
			continue
		} else if err != nil && !errors.Is(err, history.ErrNotIndexed) {
			return err
		}
		if s.Client.Roster().Suspended(ledger.Authority) { // its key may be a thief's, who must not be able to forge a release
			return fmt.Errorf("nothing is released to processor %d while the authority is suspended", r.processor)
		}
		var random [16]byte
		_, _ = rand.Read(random[:]) // it never fails
		now, _ := s.Client.LogTime()
		notice.Key = ledger.DatedKey(now, random)
		s.Memos.Encrypt(&notice, r.processor, text, nil)
		results, err := s.Client.Commit(ctx, notice)
		if err != nil {
			return err
		}
		if outcome := results[0].Outcome; outcome != ledger.Posted && outcome != ledger.UnknownAccount { // one without accounts has paid nothing
			return fmt.Errorf("the notice to processor %d has the outcome %s", r.processor, outcome)
		}
	}
	return nil
}
