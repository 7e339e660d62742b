package mesh

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestEachKeyGetsItsRole(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	for key, want := range map[*keys.Private]wire.Peer{
		f.Processors[1]: {Role: wire.Processor, ID: 1},
		f.Authority:     {Role: wire.Processor, ID: uint16(ledger.Authority)},
		f.Auditor:       {Role: wire.Auditor},
	} {
		p, client := f.pool(f.Roster, key, nil)
		p.Send(note(1), 0)
		from := heard.expect(1)
		if from.Role != want.Role || from.ID != want.ID || from.Connection == 0 {
			t.Errorf("%v was taken for %+v", want, from)
		}
		m.Send(wire.Envelope{To: from, Message: note(2)})
		client.expect(2)
		p.Close()
		heard.awaitLink(from, false)
	}
}

func TestCrossedDialsLoseNothingAndLeaveOneConnection(t *testing.T) {
	f := newFixture(t)
	const validators, notes = 8, 200
	meshes, heard := make([]*Mesh, validators), make([]*ears, validators)
	for id := range ledger.ValidatorID(validators) {
		meshes[id], heard[id] = f.start(id)
	}
	for n := range uint64(notes) {
		for from, m := range meshes {
			for id := range ledger.ValidatorID(validators) {
				if int(id) != from {
					m.Send(to(id, note(n)))
				}
			}
		}
		time.Sleep(100 * time.Microsecond) // so that sending spans the handshakes
	}
	for id, e := range heard {
		seen := map[[2]uint64]bool{}
		for range (validators - 1) * notes {
			d := e.next()
			seen[[2]uint64{uint64(d.from.ID), d.message.(*wire.Subscribe).Term}] = true
		}
		if len(seen) != (validators-1)*notes {
			t.Errorf("validator %d heard some note twice", id)
		}
	}
	for _, m := range meshes {
		eventually(t, "one connection to each peer", func() bool { return m.Stats().Connections[wire.Validator] == validators-1 })
	}
}

func TestNeighbourGoesAndReturns(t *testing.T) {
	f := newFixture(t)
	a, heard := f.start(0)
	b, _ := f.start(1)
	a.SetNeighbours([]ledger.ValidatorID{0, 1})
	heard.awaitLink(wire.ToValidator(1), true)
	b.Close()
	heard.awaitLink(wire.ToValidator(1), false)

	f.listeners[1] = listen(t, f.Roster.Validators[1].Address)
	_, returned := f.start(1)
	heard.awaitLink(wire.ToValidator(1), true)
	a.Send(to(1, note(7)))
	returned.expect(7)
}

func TestIdleConnectionClosesQuietly(t *testing.T) {
	f := newFixture(t)
	f.idle = 50 * time.Millisecond
	a, heardA := f.start(0)
	_, heardB := f.start(1)
	f.start(2)
	a.SetNeighbours([]ledger.ValidatorID{2})
	for n := range uint64(2) {
		a.Send(to(1, note(n)))
		heardB.expect(n)
		eventually(t, "only the neighbour is connected", func() bool { return a.Stats().Connections[wire.Validator] == 1 })
	}
	for _, e := range []*ears{heardA, heardB} {
		for len(e.links) > 0 {
			if news := <-e.links; !news.up {
				t.Errorf("%v was reported down", news.peer)
			}
		}
	}
}

func TestVotesOvertakeBulk(t *testing.T) {
	f := newFixture(t)
	a, heardA := f.start(0)
	b, heardB := f.start(1)
	const answers = maxOwed // far more bytes than the kernel buffers
	for range answers {
		b.Send(to(0, &wire.GetPage{}))
		heardA.next()
	}
	heardB.gate.Lock()
	for n := range uint64(answers) {
		go func() { _ = a.Stream(context.Background(), wire.ToValidator(1), large(n)) }()
	}
	eventually(t, "all answers are queued", func() bool { return a.Stats().Traffic[Flow{"Page", Out}].Messages == answers })
	a.Send(to(1, note(1)))
	heardB.gate.Unlock()
	var kinds []string
	for range answers + 1 {
		kinds = append(kinds, wire.Name(heardB.next().message))
	}
	if i := slices.Index(kinds, "Subscribe"); i < 0 || i > answers/2 {
		t.Errorf("the prompt message came after %d of %d bulk ones", i, answers)
	}
}

func TestSlowReaderHoldsUpNobody(t *testing.T) {
	f := newFixture(t)
	a, _ := f.start(0)
	_, slow := f.start(1)
	_, quick := f.start(2)
	slow.gate.Lock()
	const sent = 64
	for n := range uint64(sent) {
		a.Send(to(1, large(n)), to(2, note(n)))
		quick.expect(n)
		if queued := a.Stats().QueuedBytes; queued > int64(a.queueBytes) {
			t.Fatalf("%d bytes are queued, over the limit of %d", queued, a.queueBytes)
		}
	}
	if a.Stats().Dropped == 0 {
		t.Error("nothing was dropped")
	}
	a.Send(to(1, note(sent)))
	slow.gate.Unlock()
	for wire.Name(slow.next().message) == "Page" { // until the newest, which must have been kept
	}
}

func TestStreamGivesUpOnAClientThatDoesNotRead(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	must(t, f.raw(f.Auditor).write([]queued{{frame: encode(note(1))}}, nil))
	client := heard.expect(1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	for m.Stream(ctx, client, large(0)) == nil {
	}
	heard.awaitLink(client, false)
}

func TestEachPieceOfABulkMessageIsReported(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	p, _ := f.pool(f.Roster, f.Auditor, nil)
	p.Send(note(1), 0)
	moves := 0
	must(t, m.StreamWatched(t.Context(), heard.expect(1), large(0), func() { moves++ }))
	if pieces := (len(encode(large(0))) + pieceBytes - 1) / pieceBytes; pieces < 2 || moves != 1+pieces {
		t.Errorf("%d moves were reported of its encoding and %d pieces", moves, pieces)
	}
}

func TestChangedKeysAreDropped(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	old, client := f.pool(f.Roster, f.Processors[0], nil)
	old.Send(note(1), 0)
	processor := heard.expect(1)
	peer, _ := f.start(1)
	peer.Send(to(0, note(2)))
	heard.expect(2)

	roster, next := *f.Roster, keys.Generate()
	roster.Hash[0]++
	roster.Validators = slices.Clone(roster.Validators)
	roster.Validators[1].Identity = keys.Generate().Public()
	books := ledger.NewBooks(&roster)
	books.Of(0).Key = next.Public()
	m.SetBooks(books)
	client.awaitLink(wire.ToValidator(0), false)
	eventually(t, "both are dropped", func() bool { return m.Stats().Connections == [3]int{} })
	if _, err := old.dial(wire.ToValidator(0)); err == nil {
		t.Error("the old key got in again")
	}
	rotated, _ := f.pool(f.Roster, next, nil)
	rotated.Send(note(3), 0)
	if from := heard.expect(3); from.ID != processor.ID || from.Role != wire.Processor {
		t.Errorf("the new key was taken for %v", from)
	}
}

// BenchmarkBroadcast reports the processor time, at both ends, of a message to each of seven peers. It
// pauses between broadcasts, as a validator does, since waking up is much of the cost.
func BenchmarkBroadcast(b *testing.B) {
	for _, size := range []int{200, 40_000, 250_000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			f, message := newFixture(b), &wire.Chunk{Data: make([]byte, size)}
			m, _ := f.start(0)
			var heard []*ears
			var envelopes []wire.Envelope
			for id := ledger.ValidatorID(1); id < 8; id++ {
				_, e := f.start(id)
				m.Send(to(id, note(0)))
				e.expect(0)
				heard, envelopes = append(heard, e), append(envelopes, to(id, message))
			}
			before := processorTime(b)
			for b.Loop() {
				m.Send(envelopes...)
				for _, e := range heard {
					<-e.inbox
				}
				time.Sleep(2 * time.Millisecond)
			}
			b.ReportMetric(float64((processorTime(b)-before).Microseconds())/float64(b.N*len(heard)), "cpu-µs/message")
		})
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// batch returns a message with about a megabyte of payload.
func batch(f *fixture) wire.Message {
	return &wire.Submit{Bundles: f.Sealer().Traffic(1).Transfers(20, ledger.MaxEntries)}
}

func TestVotesOvertakeQueuedBatches(t *testing.T) {
	f := newFixture(t)
	sender, _ := f.start(0)
	_, receiver := f.start(1)
	sender.Send(to(1, note(1)))
	receiver.expect(1)
	sender.Send(to(1, batch(f)), to(1, note(2)), to(1, note(3)))
	receiver.expect(2)
	receiver.expect(3)
	if _, ok := receiver.next().message.(*wire.Submit); !ok {
		t.Error("the batch did not follow")
	}
}

// With one thread, a goroutine that the sender starts cannot run before Send has returned.
func TestVotesLeaveBeforeAnyBatchOfTheSameStep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	f := newFixture(t)
	sender, _ := f.start(0)
	_, first := f.start(1)
	_, second := f.start(2)
	sender.Send(to(1, note(1)), to(2, note(1)))
	first.expect(1)
	second.expect(1)
	voted := sender.linkTo(wire.ToValidator(2))
	eventually(t, "the link is quiet", func() bool {
		voted.mu.Lock()
		defer voted.mu.Unlock()
		return !voted.writing
	})
	sender.Send(to(1, batch(f)), to(2, note(2)))
	voted.mu.Lock()
	waiting := voted.queue.len()
	voted.mu.Unlock()
	if waiting > 0 {
		t.Error("the vote was left for a goroutine")
	}
	second.expect(2)
}

// Small frames fill the socket until one is cut off in the middle. Its rest must come before the next.
func TestSmallFramesForASlowReaderNeverBlockOrBreak(t *testing.T) {
	f := newFixture(t)
	sender, _ := f.start(0)
	_, receiver := f.start(1)
	sender.Send(to(1, note(1)))
	receiver.expect(1)
	receiver.gate.Lock()
	sent := uint64(0)
	for ; sender.Stats().QueuedBytes < 1<<20; sent++ {
		sender.Send(to(1, &wire.Chunk{Request: sent, Data: make([]byte, offerBytes/2)}))
	}
	receiver.gate.Unlock()
	for want := range sent {
		if got := receiver.next().message.(*wire.Chunk).Request; got != want {
			t.Fatalf("got frame %d, want %d", got, want)
		}
	}
}
