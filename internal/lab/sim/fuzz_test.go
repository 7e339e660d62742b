package sim

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The fuzzer's network is always the same up to the moment of its message, so the messages that it starts
// from are nearly right: they are those of the same run, in which a batch is cut, leaders change and a disk is lost.
const fuzzStorm = 5 * time.Second

func fuzzScenario(plot func(w *world, liar *machine)) Scenario {
	return Scenario{
		Name: "fuzz",
		shape: func(*rand.Rand) Shape {
			return Shape{Committees: 2, Size: 4, Window: 16, EpochRounds: 24, BatchBytes: cutBytes, Storm: fuzzStorm}
		},
		plot: func(w *world) {
			plan := w.referee.head().Epoch.Plan
			liar := w.byID[plan.Succession[1]]
			liar.faulty = true
			first := w.byID[plan.Succession[0]]
			w.after(4500*ms, func() { w.sender.burst() })
			w.after(2500*ms, func() { first.kill(); first.disk = newDisk() })
			w.after(4*time.Second, first.start)
			plot(w, liar)
		},
	}
}

// recording is what the fuzzer's run holds when nothing is injected.
type recording struct {
	samples map[string]sample // one of each kind
	signed  []sample          // every signature, and when it was first on the network
}

type sample struct {
	at   time.Duration
	data []byte
}

func record() *recording {
	r := &recording{samples: map[string]sample{}}
	Run(1, fuzzScenario(func(w *world, _ *machine) {
		for _, m := range w.machines {
			m.ignore(func(message wire.Message) bool { r.add(w.now, message); return false })
			m.withhold(func(_ wire.Peer, message wire.Message) bool { r.add(w.now, message); return false })
		}
	}), Options{})
	return r
}

func (r *recording) add(now time.Duration, message wire.Message) {
	if now >= fuzzStorm {
		return
	}
	kind, signatures := wire.Name(message)+wire.Name(unwrapped(message)), [][]byte{}
	switch m := unwrapped(message).(type) {
	case *wire.Proposal:
		signatures = append(signatures, m.Signature[:])
	case *wire.Draft:
		signatures = append(signatures, m.Signature[:])
	case *wire.Vote:
		signatures = append(signatures, m.Signature[:])
	case *wire.Call:
		signatures = append(signatures, m.Signature[:])
	case *wire.NewView:
		signatures = append(signatures, m.Reports[0].Signature[:])
	case *wire.Certified:
		signatures = append(signatures, m.Signature[:])
	}
	for _, bundle := range wire.Bundles(message) {
		signatures = append(signatures, bundle.Signature[:])
	}
	for _, signature := range signatures {
		if !slices.ContainsFunc(r.signed, func(s sample) bool { return bytes.Equal(s.data, signature) }) {
			r.signed = append(r.signed, sample{now, signature})
		}
	}
	if s := statementOf(message); s != nil {
		kind += fmt.Sprint(s.Phase, s.Committee == proof.Fleet)
	}
	if p, dealt := shardIn(message); p != nil {
		kind += fmt.Sprint("shard", dealt)
	}
	if _, have := r.samples[kind]; !have || now < 3*time.Second {
		r.samples[kind] = sample{now, wire.Append(nil, message)}
	}
}

// earliest returns when a liar could first have made a frame. It cannot quote a signature from the future.
func (r *recording) earliest(frame []byte) (at time.Duration) {
	for _, s := range r.signed {
		if bytes.Contains(frame, s.data) {
			at = max(at, s.at+1)
		}
	}
	return at
}

// FuzzMessages has a validator or a processor send any frame that decodes to everyone, at any moment. No
// promise may break, nothing may panic, and the network must go on. Each input is a whole run, so pass
// -fuzzminimizetime=0, or shrinking takes all the time.
func FuzzMessages(f *testing.F) {
	r := record()
	if !slices.ContainsFunc(slices.Collect(maps.Keys(r.samples)), func(kind string) bool { return strings.Contains(kind, "shard") }) {
		f.Fatal("no batch was cut")
	}
	for _, kind := range slices.Sorted(maps.Keys(r.samples)) {
		s := r.samples[kind]
		f.Add(s.data, uint16(s.at/ms), false, true)
		f.Add(s.data, uint16(s.at/ms), true, false)
	}
	f.Fuzz(func(t *testing.T, frame []byte, at uint16, fromProcessor, signed bool) {
		message, err := wire.Decode(frame)
		if err != nil {
			return
		}
		result := Run(1, fuzzScenario(func(w *world, liar *machine) {
			w.after(max(time.Duration(at)*ms%fuzzStorm, r.earliest(frame)), func() {
				from := liar.host
				if fromProcessor {
					from = w.sender.host
				}
				if signed {
					message = liar.endorse(message)
				}
				for _, to := range w.hosts {
					if to.peer != from.peer && (to.peer.Role == wire.Validator || !fromProcessor) {
						w.carry(from, to, message)
					}
				}
			})
		}), Options{})
		if result.Failure != "" {
			t.Fatalf("after %s: %s", describe(message), result.Failure)
		}
	})
}

// endorse signs a message as the machine's own, which takes it past the checks that stop a fuzzer.
func (m *machine) endorse(message wire.Message) wire.Message {
	switch inner := unwrapped(message).(type) {
	case *wire.Proposal:
		if inner.Batch != nil {
			inner.Digest = inner.Batch.Digest()
		}
		signed := m.propose(inner.Statement, inner.Batch)
		signed.Fragment = inner.Fragment
		return signed
	case *wire.Draft:
		return rewrapped(message, m.redraft(inner, func(d *wire.Draft) { d.Header.Closings = d.Closings.Hash() }))
	case *wire.Call:
		return rewrapped(message, m.call(inner.Statement))
	case *wire.Vote:
		if vote := m.sign(inner.Vote); vote != nil {
			return vote
		}
	}
	return message
}
