package writer

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// inquire returns what the Writer answers validator 2, which is at a height. Either may be nil.
func (u *user) inquire(height uint64) (word *wire.Observation, shown *wire.Status) {
	u.step()
	u.sent = nil
	u.Receive(u.world.now, 2, &wire.Inquiry{Nonce: ledger.Nonce{7}, Height: height})
	u.step()
	for _, e := range u.sent {
		if m, ok := e.Message.(*wire.Observation); ok && m.Nonce == (ledger.Nonce{7}) {
			word = m
		} else if m, ok := e.Message.(*wire.Status); ok && word == nil {
			shown = m
		}
	}
	return word, shown
}

func TestAWriterInAStallSaysWhatItSawAndWhatTimeItIs(t *testing.T) {
	w, wall := backedUp(t), testnet.Start.Add(time.Hour)
	u := w.start(func(c *Config) { c.WallClock = func() time.Time { return wall } })
	w.run(10 * time.Second)
	w.stalled = true
	w.run(3 * time.Second)
	head := &w.State.Head().Header
	word, shown := u.inquire(head.Height - 2)
	if word == nil || word.Height != head.Height || word.Roster != head.Roster || word.Clock != wall.UnixNano() || shown == nil || shown.Head.Header != *head {
		t.Fatalf("it answers %+v, after showing %+v", word, shown)
	}
	if word, _ = u.inquire(0); word != nil {
		t.Error("a validator can have it answer as often as it likes")
	}
	w.run(time.Second)
	if word, shown = u.inquire(head.Height); word == nil || shown != nil {
		t.Errorf("a second later it answers %+v, after showing %+v", word, shown)
	}
}

// The folders of e0575b3 have no seal. Such a Writer cannot stop a fleet, but it does not consent to the loss of what it has followed.
func TestAWriterWithoutASealNamesItsCursor(t *testing.T) {
	for name, index := range map[string]*MemoryIndex{"an empty folder": NewMemoryIndex(1), "only a cursor": otherLog(t, 20)} {
		w := newWorld(t, testnet.Shape{})
		w.stalled, w.tamper = true, func(ledger.ValidatorID, wire.Message) wire.Message { return nil }
		u := w.start(withIndex(index))
		w.run(2 * time.Second)
		if word, _ := u.inquire(0); word == nil || word.Height != index.Cursor().Height {
			t.Errorf("%s: it has followed to height %d, and answers %+v", name, index.Cursor().Height, word)
		}
	}
}

// keptIndex keeps all that a gateway's folder does.
type keptIndex struct {
	*MemoryIndex
	seal *proof.Sealed
	seen Sighting
}

func (x *keptIndex) LastSeal() *proof.Sealed        { return x.seal }
func (x *keptIndex) KeepSeal(s *proof.Sealed) error { x.seal = s; return nil }
func (x *keptIndex) LastSighting() Sighting         { return x.seen }
func (x *keptIndex) NoteSighting(seen Sighting)     { x.seen = seen }

func TestAFolderVouchesOnlyForWhatItWatchedAsTheWriter(t *testing.T) {
	w, folders := newWorld(t, testnet.Shape{}), map[string]*keptIndex{}
	start := func(name string) *user {
		if folders[name] == nil {
			folders[name] = &keptIndex{MemoryIndex: NewMemoryIndex(1)}
		}
		return w.start(withIndex(folders[name]))
	}
	start("deposed").commit(pay(1, 1))
	first := start("writer")
	first.commit(pay(2, 1))
	first.fatal = errors.New("killed")
	start("writer").reach(Standby) // it has no work, and nobody has taken over
	running := start("standby")
	running.reach(Standby)
	w.run(5 * time.Second)
	w.stalled = true
	w.run(5 * time.Second)
	height := w.State.Height()
	if word, _ := running.inquire(height); word == nil || word.Time != 0 {
		t.Errorf("a standby, which may only have been cut off, answers %+v", word)
	}
	for _, name := range []string{"writer", "standby", "deposed", "empty", "empty"} { // the second time, it has what it has learnt
		u := start(name)
		w.run(5 * time.Second)
		for _, asker := range []uint64{height, height - 3} {
			if word, _ := u.inquire(asker); word == nil || u.head.Cursor().Height != height || (word.Time != 0) != (name == "writer") {
				t.Errorf("the folder of the %s, at height %d of %d, answers %+v", name, u.head.Cursor().Height, height, word)
			}
			w.run(time.Second)
		}
	}
}

func TestAWriterNamesItsAnchorToAValidatorThatLacksIt(t *testing.T) {
	first := backedUp(t)
	u, backup := first.start(), first.State.Height()
	moveOne(first)
	first.run(time.Second)
	first.stalled, first.tamper = true, func(ledger.ValidatorID, wire.Message) wire.Message { return nil }
	spare := first.start(knowing(u))
	first.run(2 * time.Second)
	if word, _ := spare.inquire(backup); word == nil || word.Height <= backup+1 {
		t.Errorf("a validator at height %d is told %+v", backup, word)
	}
}

// Old blocks that keep coming do not show that the log moves, and reading them all may take hours.
func TestAWriterSpeaksWhileItReadsALongLog(t *testing.T) {
	for name, asks := range map[string]bool{"validators that wait": true, "validators that vote": false} {
		w := newWorld(t, testnet.Shape{})
		w.run(30 * time.Second)
		fleet := w.State.Roster().Fleet
		w.stalled, w.interval = asks, map[ledger.ValidatorID]time.Duration{}
		for _, id := range fleet {
			w.interval[id] = 100 * time.Millisecond
		}
		u, told := w.start(), map[uint16]bool{}
		for end := w.now.Add(5 * time.Second); w.now.Before(end); w.tick() {
			for _, e := range u.sent {
				switch id := ledger.ValidatorID(e.To.ID); e.Message.(type) {
				case *wire.Status:
					if asks {
						w.post(id, u, &wire.Inquiry{Height: w.State.Height()})
					} else if !u.follows(id) {
						t.Errorf("%s: it knocked at %d, which is no source", name, id)
					}
				case *wire.Observation:
					told[e.To.ID] = true
				}
			}
			u.sent = nil
		}
		if at := u.head.Cursor().Height; at == 0 || at >= w.State.Height() {
			t.Fatalf("%s: it has read %d blocks of %d", name, at, w.State.Height())
		}
		if asks && len(told) != len(fleet) {
			t.Errorf("%s: it answered %d of %d", name, len(told), len(fleet))
		}
	}
}

func TestAShortStallIsShownToAllOfALargeFleetOnlyIfOneHasRestarted(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		w := newWorld(t, testnet.Shape{Committees: 4, Size: 30})
		u, shown := w.start(), map[ledger.ValidatorID]bool{}
		u.commit(pay(1, 1))
		shownWithin := func(d time.Duration) int {
			w.run(d)
			for _, e := range u.sent {
				if m, is := e.Message.(*wire.Status); is && m.Head != nil {
					shown[ledger.ValidatorID(e.To.ID)] = true
				}
			}
			return len(shown)
		}
		w.stalled, u.sent = true, nil
		if count := shownWithin(2 * time.Second); count != 32 {
			t.Fatalf("after 2 s, %d validators have been shown the seal", count)
		}
		rest := 4 * time.Second
		if restarted {
			u.Receive(w.now, slices.Min(slices.Collect(maps.Keys(shown))), &wire.Inquiry{Height: 1})
			u.wakeAt, rest = w.now, tick
		}
		if count := shownWithin(rest); count != 120 {
			t.Errorf("%v later, %d validators have been shown the seal; restarted is %v", rest, count, restarted)
		}
	}
}

func reclaiming(c *Config) { c.Reclaim = true }

// The standby pays once and is stopped. The main gateway watches the log for minutes, and has nothing to pay.
func TestAMainGatewayVouchesAgainOnceItsStandbyIsLongGone(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	folder := func() func(*Config) { return withIndex(&keptIndex{MemoryIndex: NewMemoryIndex(1)}) }
	main := w.start(folder(), reclaiming)
	main.commit(pay(1, 1))
	standby := w.start(folder())
	standby.commit(pay(2, 1))
	standby.fatal = errors.New("stopped")
	w.run(2 * time.Minute)
	w.stalled = true
	w.run(5 * time.Second)
	if word, _ := main.inquire(w.State.Height()); word == nil || word.Time == 0 {
		t.Errorf("after a blackout, the processor's only gateway answers %+v", word)
	}
}

func TestAStandbyThatIsInUseStaysTheWriter(t *testing.T) {
	w, random := newWorld(t, testnet.Shape{}), rand.New(rand.NewPCG(1143, 0))
	w.start(reclaiming).commit(pay(1, 1))
	standby := w.start()
	standby.commit(pay(2, 1))
	generation := standby.Progress().Generation
	for key := range uint64(6) {
		w.run(time.Duration(random.Int64N(int64(55 * time.Second))))
		standby.commit(pay(3+key, 1))
	}
	if now := standby.Progress().Generation; now != generation {
		t.Errorf("generation %d has followed its own, %d", now, generation)
	}
}

func TestTwoIdleMainGatewaysTakeTurnsEverMoreRarely(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.start(reclaiming).commit(pay(1, 1))
	second := w.start(reclaiming)
	second.commit(pay(2, 1))
	generation := second.Progress().Generation
	w.run(7 * time.Minute)
	if swaps := second.Progress().Generation - generation; swaps != 4 { // after 1, 2, 4 and 6 minutes
		t.Errorf("they have swapped %d times", swaps)
	}
}

// The log's time is true here, and the machine has the error. A drift moves both of its clocks.
func TestAWriterTellsTheTimeUnaskedOnlyToALogThatHasRunAhead(t *testing.T) {
	for name, c := range map[string]struct {
		slow, step, drift time.Duration
		objects           bool
	}{
		"none": {}, "a fast clock": {slow: -time.Hour}, "a slow clock": {slow: time.Hour}, "a step back": {step: 24 * time.Hour},
		"a drift of 14 s": {drift: 14 * time.Second}, "a drift of 18 s": {drift: 18 * time.Second, objects: true},
		"a drift that a step mends": {drift: 18 * time.Second, step: -18 * time.Second},
	} {
		w, slow := newWorld(t, testnet.Shape{Committees: 4, Size: 30}), c.slow
		u, told := w.start(func(c *Config) { c.WallClock = func() time.Time { return w.now.Add(w.clockError - slow) } }), map[uint16]int{}
		for w.run(4 * time.Second); w.clockError > -c.drift; w.tick() {
			w.clockError -= tick / 2
		}
		slow, u.sent = slow+c.step, nil
		w.run(6 * time.Second)
		for _, e := range u.sent {
			if m, is := e.Message.(*wire.Observation); is && *m == (wire.Observation{Clock: m.Clock}) {
				told[e.To.ID]++
			}
		}
		if c.objects && (len(told) != 120 || slices.Max(slices.Collect(maps.Values(told))) > 3) || !c.objects && len(told) > 0 {
			t.Errorf("with %s, it has told %v", name, told)
		}
	}
}

// A validator that lies must not give a processor a standby that will never be heard, or it could hold the log after every blackout.
func TestAWriterNamesOnlyTheStandbysThatRun(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	folders := []*keptIndex{{MemoryIndex: NewMemoryIndex(1)}, {MemoryIndex: NewMemoryIndex(1)}}
	writer := w.start(withIndex(folders[0]))
	writer.commit(pay(1, 1))
	standby := w.start(withIndex(folders[1]))
	w.start().reach(Standby) // it keeps nothing
	w.run(3 * time.Second)
	if named := folders[0].seen.Standbys; named != (wire.Standbys{folders[1].seen.Folder}) || named[0] == 0 {
		t.Fatalf("it names %v, and the standby has %+v", named, folders[1].seen)
	}
	var last *wire.Forward
	for _, e := range standby.sent {
		if m, is := e.Message.(*wire.Forward); is {
			last = m
		}
	}
	standby.fatal = errors.New("destroyed")
	for range 40 {
		redated, renamed := *last, *last
		redated.Number = uint64(w.State.Time())
		renamed.Sender[0]++
		for _, m := range []*wire.Forward{last, &redated, &renamed} {
			writer.Receive(w.now, 2, m)
		}
		if w.run(400 * time.Millisecond); folders[0].seen.Standbys[1] != 0 {
			t.Fatalf("it names %v", folders[0].seen.Standbys)
		}
	}
	if named := folders[0].seen.Standbys; named != (wire.Standbys{}) {
		t.Errorf("16 s after the standby's end, it names %v", named)
	}
}

// A validator must wait for each standby that runs, and for no other.
func TestAWriterNamesAllItsStandbysHoweverMany(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	writer := &keptIndex{MemoryIndex: NewMemoryIndex(1)}
	w.start(withIndex(writer)).commit(pay(1, 1))
	var folders []*keptIndex
	var running []*user
	check := func() {
		w.run(4 * time.Second)
		var all []wire.FolderID
		for _, f := range folders {
			all = append(all, f.seen.Folder)
		}
		named := writer.seen.Standbys
		for i := range all {
			if !named.Among(all) || named.Among(slices.Delete(slices.Clone(all), i, i+1)) {
				t.Fatalf("with the standbys %v, it names %v", all, named)
			}
		}
	}
	for range 6 {
		folders = append(folders, &keptIndex{MemoryIndex: NewMemoryIndex(1)})
		running = append(running, w.start(withIndex(folders[len(folders)-1])))
		check()
	}
	for _, u := range running[:3] {
		u.fatal, folders = errors.New("destroyed"), folders[1:]
		check()
	}
}

// A clone of the whole volume passes for the writer's own folder. It stops, and the writer goes on.
func TestAStandbyOnACloneOfTheWritersVolumeHasNoSighting(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	original := &keptIndex{MemoryIndex: NewMemoryIndex(1)}
	w.start(withIndex(original)).commit(pay(1, 1))
	w.run(2 * time.Second)
	clone := &keptIndex{MemoryIndex: NewMemoryIndex(1), seal: original.seal, seen: original.seen}
	w.start(withIndex(clone)).reach(Standby)
	w.run(3 * time.Second)
	if clone.seen.Time != 0 || original.seen.Time == 0 || original.seen.Standbys != (wire.Standbys{clone.seen.Folder}) || clone.seen.Folder == 0 {
		t.Errorf("the clone has %+v, and the writer %+v", clone.seen, original.seen)
	}
}

// Each has a sighting, since none has been deposed.
func TestClientsOfAProcessorThatHasNotWrittenNameEachOther(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	a, b := &keptIndex{MemoryIndex: NewMemoryIndex(1)}, &keptIndex{MemoryIndex: NewMemoryIndex(1)}
	w.start(withIndex(a))
	w.start(withIndex(b))
	w.run(4 * time.Second)
	if a.seen.Folder == 0 || a.seen.Standbys[0] != b.seen.Folder || b.seen.Standbys[0] != a.seen.Folder {
		t.Errorf("they have %+v and %+v", a.seen, b.seen)
	}
}

func TestAStandbyOnACloneOfAnothersVolumeIsNamedToo(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	writer, first := &keptIndex{MemoryIndex: NewMemoryIndex(1)}, &keptIndex{MemoryIndex: NewMemoryIndex(1)}
	w.start(withIndex(writer)).commit(pay(1, 1))
	w.start(withIndex(first))
	w.run(3 * time.Second)
	clone := &keptIndex{MemoryIndex: NewMemoryIndex(1), seal: first.seal, seen: Sighting{Folder: first.seen.Folder}}
	w.start(withIndex(clone))
	w.run(10 * time.Second)
	a, b, named := first.seen.Folder, clone.seen.Folder, writer.seen.Standbys
	if a == b || named != (wire.Standbys{a, b}) && named != (wire.Standbys{b, a}) {
		t.Errorf("the standbys are %d and %d, and the writer names %v", a, b, named)
	}
}

// A folder that has got its ID in this run is cloned, and any of them then writes.
func TestAWriterNamesEveryOtherFolderWhicheverIsAClone(t *testing.T) {
	for seed := range uint64(12) {
		random, w := rand.New(rand.NewPCG(seed, 1506)), newWorld(t, testnet.Shape{})
		folders := []*keptIndex{{MemoryIndex: NewMemoryIndex(1)}}
		users, writing := []*user{w.start(withIndex(folders[0]))}, 0
		users[0].commit(pay(1, 1))
		for key := range uint64(3) {
			w.run(3 * time.Second)
			original := folders[random.IntN(len(folders))]
			clone := &keptIndex{MemoryIndex: NewMemoryIndex(1), seal: original.seal, seen: original.seen}
			clone.seen.Run = 0 // which no disk keeps
			folders, users = append(folders, clone), append(users, w.start(withIndex(clone)))
			writing = []int{writing, len(users) - 1}[random.IntN(2)]
			users[writing].commit(pay(2+key, 1))
			w.run(10 * time.Second)
			for i, f := range folders {
				if named := folders[writing].seen.Standbys; i != writing && !slices.Contains(named[:], f.seen.Folder) || f.seen.Folder == 0 {
					t.Fatalf("seed %d: folder %d has the ID %d, and folder %d names %v", seed, i, f.seen.Folder, writing, named)
				}
			}
		}
	}
}

// No other client has written, but a validator passes over a sighting of an earlier generation than its log's.
func TestAWriterThatDiesInItsOwnTakeoverKeepsItsSay(t *testing.T) {
	w, folder := newWorld(t, testnet.Shape{}), &keptIndex{MemoryIndex: NewMemoryIndex(1)}
	first := w.start(withIndex(folder))
	first.commit(pay(1, 1))
	w.stop(first)
	generation := func() uint64 { return w.State.Books().Of(0).Generation }
	before := generation()
	w.start(withIndex(folder)).Acquire()
	w.until("its takeover is logged", func() bool { return generation() > before })
	expected.Require(t, folder.seen.Generation == generation(), "its folder has generation %d of %d", folder.seen.Generation, generation())
}
