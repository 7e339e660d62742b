package history

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These tests are of the times when the history must not say that an event is absent.

func TestARebuiltHistoryAnswersOnlyOnceItHasAllThatItHad(t *testing.T) {
	f := newFixture(40, 1)
	for range 10 {
		f.seal(40, 200)
	}
	options := f.options(0)
	options.Pace.Records = 100
	s, err := Open(t.TempDir(), options)
	must(t, err)
	defer s.Close()
	f.feedPatiently(t, s)
	s.damaged[s.chain()[0]] = true
	if dropped, err := s.dropDamaged(); !dropped {
		t.Fatal(err)
	}
	for _, block := range f.sealer.Blocks {
		if _, found, err := s.Event(block.Header.Position); !errors.Is(err, ErrRebuilding) {
			t.Fatalf("before height %d, a search gives %v and %v", block.Header.Height, found, err)
		}
		must(t, s.Append(newsOf(block)))
	}
	f.check(t, s)
}

func TestTheEndsOfHoldsAndNoticesOutlastTheHorizonOrAreCalledUnknown(t *testing.T) {
	f := newFixture(100, 1)
	hold, notice, other := testnet.Transfer(0, "1:1", "0:1", 1), testnet.Transfer(1<<40, "1:1", "0:1", 0), testnet.Transfer(0, "1:2", "0:1", 0)
	hold.Key, hold.HoldUntil = ledger.DatedKey(testnet.Start, hold.Key), testnet.Start.Add(time.Hour).UnixNano()
	notice.Memo, notice.Reference, other.Reference = "why", "recall", "recall"
	held := f.sealer.Seal(f.writers[1].Bundle(hold)).Header.Position
	f.sealer.Seal(f.writers[1].Bundle(notice))
	ended := f.sealer.Seal(f.writers[0].Bundle(ledger.Entry{Kind: ledger.Refuse, Resolves: held})).Header.Position
	for range 200 {
		f.seal(100, 50)
	}
	options := f.options(0)
	options.Horizon, options.KeepUndated, options.Pace.Records = time.Second, true, 200
	s, err := Open(t.TempDir(), options)
	must(t, err)
	defer s.Close()
	f.feedPatiently(t, s)
	search := func() string {
		_, _, end := s.End(held, 0)
		return fmt.Sprintln(end, fmt.Sprint(s.HasNotice(&notice, held)), fmt.Sprint(s.HasNotice(&other, held)))
	}
	if got, want := search(), fmt.Sprintln(&Forgotten{ended}, "true <nil> false <nil>"); got != want {
		t.Errorf("the searches give %s", got)
	}

	// The gateway went back to e0575b3 for the stretch that has the notice.
	s.beginMerge(s.next.runs[:1], true, func(ctx context.Context, runs []*run, keep func(posting)) error {
		return keepUndated(ctx, runs, func(p posting) {
			if p.list == coveredList && uint64(p.balance) <= held && held < p.position {
				p.position = held
			}
			if p.list != noticeList(&notice) {
				keep(p)
			}
		})
	})
	<-s.merges[len(s.merges)-1].done
	must(t, s.endMerges())
	if found, err := s.HasNotice(&notice, held); !errors.Is(err, ErrNotIndexed) {
		t.Errorf("with a gap in the index, the search gives %v and %v", found, err)
	}

	// e0575b3 kept nothing of these three.
	s.beginMerge(s.next.runs[:1], true, func(context.Context, []*run, func(posting)) error { return nil })
	f.sealer.Seal()
	f.feedPatiently(t, s)
	f.sealer.Seal()
	f.feedPatiently(t, s)
	if got, want := search(), fmt.Sprintln(ErrNotIndexed, false, ErrNotIndexed, false, ErrNotIndexed); got != want {
		t.Errorf("in an older index, the searches give %s", got)
	}
}

func TestWhatAnOlderReleaseHasIndexedIsIndexedAgain(t *testing.T) {
	f, hold := newFixture(100, 1), testnet.Transfer(1<<40, "1:1", "0:1", 1)
	hold.HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
	held := f.sealer.Seal(f.writers[1].Bundle(hold)).Header.Position
	f.sealer.Seal(f.writers[0].Bundle(ledger.Entry{Kind: ledger.Accept, Resolves: held, Reference: "booked"}))
	for range 20 {
		f.seal(100, 50)
	}
	dir, options := t.TempDir(), f.options(0)
	options.Pace.Records = 200
	s, err := Open(dir, options)
	must(t, err)
	f.feedPatiently(t, s)
	s.beginMerge(s.next.runs[:1], false, func(ctx context.Context, runs []*run, keep func(posting)) error {
		return mergeRuns(ctx, runs, func(p posting) {
			if p.list != coveredList && p.list != referenceList("booked") {
				keep(p)
			}
		})
	})
	<-s.merges[len(s.merges)-1].done
	must(t, errors.Join(s.endMerges(), s.Close()))
	s, err = Open(dir, options)
	must(t, err)
	defer s.Close()
	f.sealer.Seal()
	f.feedPatiently(t, s)
	if page, err := s.WithReference("booked", 0, 10); len(page.Lines) != 1 {
		t.Errorf("the search gives %+v and %v", page, err)
	}
}

func TestAConsumerThatHasMissedNothingGoesOn(t *testing.T) {
	f := newFixture(100, 1)
	for i := range uint64(200) {
		f.seal(100, 50)
		f.sealer.Seal(f.writers[1].Bundle(testnet.Transfer(1<<40+i, "1:1", "1:2", 1))) // which is no event here
	}
	options := f.options(0)
	options.Horizon = time.Second
	dir := t.TempDir()
	s, err := Open(dir, options)
	must(t, err)
	defer func() { s.Close() }()
	s.pace.Records = 1 << 30
	for i, block := range f.sealer.Blocks {
		news := newsOf(block)
		news.Cursor.Time += int64(time.Hour) - f.sealer.Blocks[0].Header.Time // long ago, or a restart would keep nothing
		if must(t, errors.Join(s.Append(news), s.endSave(true))); (len(f.sealer.Blocks)-i)%40 == 1 {
			s.beginSave(true)
			must(t, s.endSave(true))
		}
	}
	if s.Floor() == 0 {
		t.Fatal("nothing is forgotten")
	}
	goesOnFrom := func(last uint64, when string) {
		t.Helper()
		if events, _, err := s.Events(last, 1); err != nil || len(events) != 1 || events[0].Position <= s.Floor() {
			t.Errorf("%s, it gets %v and %v", when, events, err)
		}
		if _, _, err := s.Events(last-1, 1); !errors.As(err, new(*BeyondHorizon)) {
			t.Errorf("%s, one that has missed an event gets %v", when, err)
		}
	}
	lastUpTo := func(floor uint64) (last uint64) {
		for _, block := range f.sealer.Blocks {
			if chunks := chunksOf(newsOf(block), 0, 0); len(chunks) > 0 && block.Header.Position <= floor {
				last = chunks[len(chunks)-1].last
			}
		}
		return last
	}
	pay := func(to string) *client.News {
		return newsOf(f.sealer.Seal(f.writers[1].Bundle(testnet.Transfer(1<<41+uint64(len(f.sealer.Blocks)), "1:1", to, 1))))
	}
	goesOnFrom(lastUpTo(s.Floor()), "at first")
	must(t, s.Close())
	s, err = Open(dir, options)
	must(t, err)
	must(t, s.Append(pay("0:1")))
	goesOnFrom(lastUpTo(s.Floor()), "after a restart")
	for _, to := range []string{"1:2", "0:2"} {
		skipped, next := pay(to), pay("0:1")
		next.Start = &skipped.Cursor
		must(t, s.Append(next))
		goesOnFrom(lastUpTo(s.Floor()), "after skipping a payment to "+to)
	}
}

// A new generation moves the processor's running hash, but is no event.
func TestAConsumerGoesOnAfterSkippedBlocksWithoutEvents(t *testing.T) {
	f := newFixture(100, 1)
	options := f.options(0)
	options.Horizon = time.Second
	s, err := Open(t.TempDir(), options)
	must(t, err)
	defer s.Close()
	last := f.sealer.Seal(f.writers[1].Bundle(testnet.Transfer(1<<40, "1:1", "0:1", 1))).Header.Position
	for _, block := range f.sealer.Blocks {
		must(t, s.Append(newsOf(block)))
	}
	skipped := newsOf(f.sealer.Seal(f.sealer.Network.Writer(0, 2).Swap))
	if len(chunksOf(skipped, 0, 0)) != 0 {
		t.Fatal("the skipped block has an event")
	}
	next := newsOf(f.sealer.Seal(f.writers[1].Bundle(testnet.Transfer(1<<41, "1:1", "0:1", 1))))
	next.Start = &skipped.Cursor
	must(t, s.Append(next))
	events, _, err := s.Events(last, 1)
	expected.Require(t, err == nil && len(events) == 1, "it gets %d events, and the error %v", len(events), err)
}
