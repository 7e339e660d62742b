package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The fuzzer's network is always the same up to the moment of its message, so the messages that it starts
// from are nearly right: they are those of the same run, in which leaders change and a disk is lost.
const fuzzStorm = 5 * time.Second

func fuzzScenario(plot func(w *world, liar *machine)) Scenario {
	return Scenario{
		Name: "fuzz",
		shape: func(*rand.Rand) Shape {
			return Shape{Committees: 2, Size: 4, Window: 4, EpochRounds: 6, Storm: fuzzStorm}
		},
		plot: func(w *world) {
			plan := w.referee.head().Epoch.Plan
			liar := w.byID[plan.Succession[1]]
			liar.faulty = true
			first := w.byID[plan.Succession[0]]
			w.after(2500*ms, func() { first.kill(); first.disk = newDisk() })
			w.after(4*time.Second, first.start)
			plot(w, liar)
		},
	}
}

// FuzzMessages has a validator or a processor send any frame that decodes to everyone, at any moment. No
// promise may break, nothing may panic, and the network must go on.
func FuzzMessages(f *testing.F) {
	type sample struct {
		at    uint16
		frame []byte
	}
	samples := map[string]sample{}
	Run(1, fuzzScenario(func(w *world, _ *machine) {
		for _, m := range w.machines {
			m.ignore(func(message wire.Message) bool {
				kind := wire.Name(message) + wire.Name(unwrapped(message))
				if s := statementOf(message); s != nil {
					kind += string([]byte{byte(s.Phase), byte(s.Committee >> 8)})
				}
				if _, have := samples[kind]; w.stormy && (!have || w.now < 3*time.Second) {
					samples[kind] = sample{uint16(w.now/ms) - 20, wire.Append(nil, message)}
				}
				if c, ok := message.(*wire.Certified); ok && c.Committee != proof.Fleet && w.now < 3*time.Second {
					// Two committees are too few to make one of these.
					samples["preview"] = sample{uint16(w.now/ms) - 20, wire.Append(nil, &wire.Preview{Certificates: proof.Certificates{&c.Certificate}})}
				}
				return false
			})
		}
	}), Options{})
	for _, kind := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[kind].frame, samples[kind].at, false, true)
		f.Add(samples[kind].frame, samples[kind].at, true, false)
	}
	f.Fuzz(func(t *testing.T, frame []byte, at uint16, fromProcessor, signed bool) {
		message, err := wire.Decode(frame)
		if err != nil {
			return
		}
		result := Run(1, fuzzScenario(func(w *world, liar *machine) {
			w.after(time.Duration(at)*ms%fuzzStorm, func() {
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
		return m.propose(inner.Statement, inner.Batch)
	case *wire.Draft:
		inner.Header.Certificates = inner.Certificates.Hash()
		return rewrapped(message, m.draft(inner.Candidate, inner.View, inner.Previous))
	case *wire.Vote:
		if vote := m.sign(inner.Vote); vote != nil {
			return vote
		}
	}
	return message
}
