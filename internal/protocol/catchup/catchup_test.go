package catchup_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestRestoreThenBackfill(t *testing.T) {
	collected := 0
	w := newWorld(t, 0, catchup.Config{Collect: func() { collected++ }})
	first := w.core()
	vote := &wal.Entered{Statement: proof.Statement{Instance: proof.Instance{Term: 99}, View: 3}}
	first.out.Save = []wal.Record{&wal.Floor{Height: 5}, vote}
	w.restore(w.top(), time.Second)

	next, height := w.core(), w.head(w.top()).Header.Checkpoint.Height
	if next.config.Nonce == first.config.Nonce || collected != 1 {
		t.Errorf("the nonce went from %x to %x, with %d collections", first.config.Nonce, next.config.Nonce, collected)
	}
	if live := next.live; live.Floor.Height != 5 || live.Height != height || !slices.Contains(live.Records, wal.Record(vote)) {
		t.Errorf("the next validator got the write-ahead log %+v", live)
	}
	if count[*wire.GetPage](w.asked) > 0 {
		t.Error("profiles came before voting")
	}
	local, sources := 0, map[wire.Peer]bool{}
	for _, e := range w.asked {
		if sources[e.To] = true; w.local(ledger.ValidatorID(e.To.ID)) {
			local++
		}
	}
	if len(sources) < 4 || local < len(w.asked)*9/10 {
		t.Errorf("%d sources; %d of %d requests stayed in the region", len(sources), local, len(w.asked))
	}
	w.complete(10 * time.Second)
	if _, ok := catchup.Serve(w.disk, wire.Peer{}, &wire.GetManifest{Height: height}).(*wire.Manifest); !ok {
		t.Error("it does not serve the checkpoint that it fetched")
	}
}

func TestSameInputsGiveSameRequests(t *testing.T) {
	sealed()
	var runs [2]string
	for i := range runs {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 0, catchup.Config{})
			synctest.Wait() // the store's scrub, which would change what the disk lacks, rests from here on
			w.restore(w.top(), time.Second)
			w.complete(10 * time.Second)
			for _, e := range w.asked {
				runs[i] += fmt.Sprint(e.To, e.Message)
			}
		})
	}
	if runs[0] != runs[1] {
		t.Fatal("two runs differ")
	}
}

// falsify makes the smallest change that still decodes.
func falsify(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
	switch m := answer.(type) {
	case *wire.Manifest:
		m.Manifest.Position++
	case *wire.Chunk:
		m.Data[7]++
	case *wire.Page:
		m.Profiles[0] = []byte{1}
	case *wire.Holdings:
		m.Head.Header.Checkpoint.Height += 100
	case *wire.Blocks:
		if last := m.Blocks[len(m.Blocks)-1]; m.Request%2 == 0 {
			last.Tips[0].Accounts++
		} else {
			last.Seal.Signature[0]++
		}
	}
	return answer, time.Millisecond
}

func requestOf(m wire.Message) uint64 {
	if m, ok := m.(*wire.GetHoldings); ok {
		return m.Request
	}
	request, _ := catchup.Serves(m)
	return request
}

func refuse(_ ledger.ValidatorID, request, _ wire.Message) (wire.Message, time.Duration) {
	return &wire.Refusal{Request: requestOf(request), Reason: wire.Gone}, time.Millisecond
}

func after(delay time.Duration) conduct {
	return func(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) { return answer, delay }
}

// The whole of the replica's own region misbehaves, and half of the rest.
func TestBadSources(t *testing.T) {
	for name, bad := range map[string]conduct{
		"lie": falsify, "refuse": refuse, "crawl": after(20 * time.Second), "just in time": after(900 * time.Millisecond),
		"silent": func(ledger.ValidatorID, wire.Message, wire.Message) (wire.Message, time.Duration) { return nil, 0 },
		"empty": func(_ ledger.ValidatorID, request, _ wire.Message) (wire.Message, time.Duration) {
			return &wire.Blocks{Request: requestOf(request)}, time.Millisecond
		},
		"other blocks": func(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			if m, ok := answer.(*wire.Blocks); ok {
				m.Blocks = []*proof.Block{sealed().committed[1+m.Request%sealed().top()].Block}
			}
			return answer, time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0, catchup.Config{})
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				if w.local(peer) || peer%2 == 0 {
					return bad(peer, request, answer)
				}
				return answer, 3 * prompt
			}
			restored := w.restore(w.top(), 15*time.Second)
			w.complete(20 * time.Second)
			t.Logf("restored in %v; %d requests in all; events %v", restored, len(w.asked), w.events)
		})
	}
}

// FuzzAnswers has most peers garble what they send.
func FuzzAnswers(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed, uint16(10<<seed), byte(1<<seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, reach uint16, flip byte) {
		w, random := newWorld(t, 0, catchup.Config{}), rand.New(rand.NewPCG(seed, 0))
		w.conduct = func(peer ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			if peer%3 == 1 {
				return answer, prompt
			}
			frame := wire.Append(nil, answer)
			frame[random.IntN(min(int(reach)+1, len(frame)))] ^= flip
			garbled, _ := wire.Decode(frame)
			return garbled, time.Millisecond
		}
		w.restore(w.top(), time.Minute)
		w.complete(time.Minute)
	})
}

func TestOwnLinkIsSlow(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.conduct = after(7 * time.Second)
	w.restore(w.top(), 3*time.Minute)
}

func TestDiscardedCheckpoint(t *testing.T) {
	for _, served := range []int{0, 10} { // requests before the peers move on
		w := newWorld(t, 0, catchup.Config{})
		later := w.peers
		w.peers, _ = w.past.disk(t, 26)
		w.conduct = func(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			if len(w.asked) >= served {
				w.peers = later
			}
			return answer, prompt
		}
		if served == 0 {
			w.peers = later
		}
		w.restore(26, 10*time.Second)
		if got := w.core().state.Height(); got != w.head(w.top()).Header.Checkpoint.Height || w.events["restore_abandoned"] != 1 {
			t.Errorf("restored height %d, with events %v", got, w.events)
		}
	}
}

func TestValidatorRunsOnWithoutAManifest(t *testing.T) {
	w := newWorld(t, 10, catchup.Config{})
	w.conduct, w.core().out.Ahead = refuse, w.verified(w.top())
	if w.pass(time.Minute); !w.replica.Status().Current || len(w.asked) > 500 {
		t.Fatalf("%+v after %d requests", w.replica.Status(), len(w.asked))
	}
	w.core().out.Committed = w.committed[11:]
	if w.step(); w.replica.Status().Restoring != 0 {
		t.Fatal("it still wants a checkpoint that its validator has passed")
	}
}

func TestResumeAfterACrash(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.core().out.Ahead = w.verified(w.top())
	w.until("most chunks", time.Second, func() bool { return w.events["restore_begun"] > 0 && w.replica.Status().MissingChunks <= 5 })
	missing := w.replica.Status().MissingChunks
	w.asked = nil
	w.start(catchup.Config{}, chain.New(w.Roster, w.Scheme))
	if w.restore(w.top(), time.Second); count[*wire.GetPackedChunk](w.asked) != missing {
		t.Fatalf("%d chunks were missing, and it asked for %d", missing, count[*wire.GetPackedChunk](w.asked))
	}
}

func TestNothingIsAskedThatCannotBeWritten(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{})
	w.backlog, w.core().out.Ahead = 1<<30, w.verified(w.top())
	if w.pass(5 * time.Second); len(w.asked) > 0 {
		t.Fatalf("%d requests", len(w.asked))
	}
	w.backlog = 0
	w.restore(w.top(), time.Second)
}

// Each pace allows one small block a second. A seal that no header names must be checked, and so costs more.
func TestBackfillYields(t *testing.T) {
	t.Run("named seals", func(t *testing.T) { newWorld(t, 0, catchup.Config{MaxPace: 512 << 10}).yields() })
	t.Run("protocol 3", func(t *testing.T) { sealedOfOld().world(t, 0, catchup.Config{MaxPace: 4 << 20}).yields() })
}

func (w *world) yields() {
	t := w.t
	w.restore(w.top(), time.Second)
	w.asked, w.core().status.KnownHeight = nil, 1000
	if w.pass(5 * time.Second); len(w.asked) > 0 {
		t.Fatalf("%d requests while the validator lags", len(w.asked))
	}
	w.core().status.KnownHeight = 0
	if w.pass(5 * time.Second); count[*wire.GetBlocks](w.asked) != 2 {
		t.Fatalf("%d requests for blocks at a pace of one block a second", count[*wire.GetBlocks](w.asked))
	}
	w.complete(2 * time.Minute)
}

// Only the first window of requests, whose cost is not known yet, leaves at once.
func TestSlowFetchingIsEven(t *testing.T) {
	w := newWorld(t, 0, catchup.Config{MaxPace: 64 << 10})
	w.restore(w.top(), time.Minute)
	w.until("first pages", time.Second, func() bool { return count[*wire.GetPage](w.asked) > 0 })
	var last time.Time
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, isPage := request.(*wire.GetPage); isPage {
			if w.now.Equal(last) {
				t.Fatal("two pages were asked for at once")
			}
			last = w.now
		}
		return honest(peer, request, answer)
	}
	if w.until("profiles", 10*time.Minute, func() bool { return w.replica.Status().MissingPages == 0 }); last.IsZero() {
		t.Fatal("the first window held all the pages")
	}
}

func TestPrunesOnlyWhatArchivesShow(t *testing.T) {
	claim := func(height uint64) conduct {
		return func(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			if m, ok := answer.(*wire.Holdings); ok {
				m.Archived = height
			}
			return answer, prompt
		}
	}
	boast := func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, ok := answer.(*wire.Blocks); ok {
			return refuse(peer, request, answer)
		}
		return answer, prompt
	}
	const needed = 37 // where the older of the two checkpoints begins
	for name, c := range map[string]struct {
		archives [3]conduct
		keep     time.Duration
		below    uint64
	}{
		"all hold it":          {archives: [3]conduct{honest, honest, honest}, below: needed},
		"two are enough":       {archives: [3]conduct{honest, refuse, honest}, below: needed},
		"one is not":           {archives: [3]conduct{honest, refuse, claim(0)}},
		"the second best":      {archives: [3]conduct{honest, claim(20), claim(10)}, below: 21},
		"claims are tested":    {archives: [3]conduct{honest, boast, falsify}},
		"recent blocks remain": {archives: [3]conduct{honest, honest, honest}, keep: 10 * time.Second, below: sealed().top() - 50},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			retention := catchup.Retention{Archives: []ledger.ValidatorID{1, 2, 3}, Keep: c.keep, AcceptRiskOfLoss: true}
			w := newWorld(t, sealed().top(), catchup.Config{Retention: retention})
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				return c.archives[peer-1](peer, request, answer)
			}
			w.pass(time.Minute)
			if w.pruneBelow != c.below || (len(w.disk.Holes()) > 0) != (c.below > 0) || !w.replica.Status().Complete {
				t.Fatalf("pruned below %d, not %d; holes %v, checkpoints %v", w.pruneBelow, c.below, w.disk.Holes(), w.disk.Checkpoints())
			}
		})
	}
}

func TestOnlyAWholeKeeperClaimsToArchive(t *testing.T) {
	archived := func(w *world) uint64 {
		w.replica.Receive(w.now, wire.ToValidator(1), &wire.GetHoldings{})
		effects, _ := w.replica.Step(w.now)
		i := slices.IndexFunc(effects.Send, func(e wire.Envelope) bool { return wire.Name(e.Message) == "Holdings" })
		return effects.Send[i].Message.(*wire.Holdings).Archived
	}
	pruner := newWorld(t, sealed().top(), catchup.Config{Retention: catchup.Retention{Archives: []ledger.ValidatorID{1, 2}}})
	w := newWorld(t, 0, catchup.Config{})
	if w.restore(w.top(), time.Second); archived(w) != 0 || archived(pruner) != 0 {
		t.Fatal("a validator that has holes, or prunes, claims to be an archive")
	}
	if w.complete(10 * time.Second); archived(w) != w.core().state.Height() {
		t.Fatalf("a whole one claims %d", archived(w))
	}
}
