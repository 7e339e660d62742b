package sim

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A flood is a stream of messages that all differ and are properly signed, so that none gets its sender
// shunned. The fleet is stalled, so no seal clears anything away.
func TestFloodsHoldNoMoreMemoryForLastingLonger(t *testing.T) {
	type attack struct {
		*world
		liar, victim *machine
		instance     proof.Instance
		n            uint64
	}
	vote := func(a attack, s proof.Statement) wire.Message {
		if s.Instance = a.instance; s.Phase != proof.Complaint {
			a.fill(s.Digest[:])
		}
		return a.liar.sign(voteFor(s))
	}
	proposal := func(a attack, epoch, round uint64, view uint32) wire.Message {
		batch := &ledger.Batch{Epoch: epoch, Round: round, Nonces: make([]ledger.Nonce, 1)}
		a.fill(batch.Nonces[0][:])
		s := proof.Statement{Instance: proof.Instance{Term: epoch}, Phase: proof.Prepare, View: view, Sequence: round, Digest: batch.Digest()}
		return a.liar.propose(s, batch)
	}
	// The liar leads view 0 of the committee, and the victim leads view 1 and every fourth after it.
	fromValidator := map[string]func(attack) wire.Message{
		"prepares": func(a attack) wire.Message {
			return vote(a, proof.Statement{Phase: proof.Prepare, View: uint32(1 + 4*a.n), Sequence: 1})
		},
		"complaints": func(a attack) wire.Message {
			return vote(a, proof.Statement{Phase: proof.Complaint, View: uint32(1 + 4*a.n)})
		},
		"rival proposals": func(a attack) wire.Message { return proposal(a, 0, 1+a.n%4, 0) },
		"later views":     func(a attack) wire.Message { return proposal(a, 0, 1, uint32(4*a.n)) },
		"later rounds":    func(a attack) wire.Message { return proposal(a, 0, a.n, 0) },
		"later epochs":    func(a attack) wire.Message { return proposal(a, a.n, 1, 0) },
		"later heights": func(a attack) wire.Message {
			return a.liar.redraft(new(wire.Draft), func(d *wire.Draft) { d.Header = proof.Header{Version: ledger.LatestProtocol, Height: 1 + a.n} })
		},
		"calls": func(a attack) wire.Message {
			complaint := a.liar.ambition()
			complaint.View += uint32(a.n-1) * 4 * proof.SealViews
			return &wire.Relay{Inner: a.liar.call(complaint)}
		},
		"subscriptions": func(a attack) wire.Message {
			return &wire.Subscribe{Instance: proof.Instance{Term: a.n % 2 * a.n}, On: true}
		},
	}
	fromProcessor := map[string]func(attack) wire.Message{
		"bundles": func(a attack) wire.Message {
			return &wire.Submit{Bundles: []*ledger.Bundle{a.sender.writer.Bundle(ledger.Entry{Kind: ledger.Amend, Body: make([]byte, 2000)})}}
		},
		"nonces": func(a attack) wire.Message {
			var hello wire.Hello
			a.fill(hello.Nonce[:])
			return &hello
		},
	}
	flood := func(t *testing.T, processor bool, next func(attack) wire.Message) {
		w := newWorld(1, Shape{Committees: 1, Size: 4, Window: 16, EpochRounds: 1200}, rand.New(rand.NewPCG(1, 1)), Options{})
		leaders := w.referee.head().Epoch.Plan.Committees[0].Succession
		a := attack{world: w, liar: w.byID[leaders[0]], victim: w.byID[leaders[1]]}
		a.liar.faulty, w.closing, w.clients = true, true, nil
		w.begin()
		w.sever(func(_, _ *host, m wire.Message) bool { return statementOf(m) != nil })
		w.runFor(3 * time.Second)
		from := a.liar.host
		if processor {
			from = w.sender.host
		}
		sizeAfter := func(messages int) int {
			for range messages {
				a.n++
				w.arrive(from, a.victim.host, next(a))
				w.runFor(4 * ms)
			}
			return sizeOf(reflect.ValueOf(a.victim.core), map[uintptr]bool{})
		}
		// Any leak would take at least a pointer for each message.
		const messages = 1500
		if before, after := sizeAfter(messages/2), sizeAfter(messages); after-before >= 8*messages {
			t.Errorf("the victim grew from %d bytes to %d", before, after)
		}
		if !a.victim.core.Status().Voting || w.result.Events["peer_shunned"] > 0 {
			t.Error("the flood was not listened to")
		}
	}
	for name, next := range fromValidator {
		t.Run(name, func(t *testing.T) { flood(t, false, next) })
	}
	for name, next := range fromProcessor {
		t.Run(name, func(t *testing.T) { flood(t, true, next) })
	}
}

// sizeOf estimates the bytes that can be reached from a value. It takes in the validator's disk.
func sizeOf(v reflect.Value, seen map[uintptr]bool) (size int) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.IsNil() || v.Kind() == reflect.Pointer && seen[v.Pointer()] {
			return 0
		}
		if v.Kind() == reflect.Pointer {
			seen[v.Pointer()] = true
		}
		return int(v.Elem().Type().Size()) + sizeOf(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			size += sizeOf(v.Field(i), seen)
		}
	case reflect.Slice:
		for i := range v.Len() {
			size += int(v.Type().Elem().Size()) + sizeOf(v.Index(i), seen)
		}
	case reflect.Map:
		for _, value := range v.Seq2() {
			size += int(v.Type().Key().Size()+value.Type().Size()) + sizeOf(value, seen)
		}
	}
	return size
}
