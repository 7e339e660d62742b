package wire

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// nested returns the messages that hold other structures, with all their optional parts present.
func nested(t testing.TB) []Message {
	s := testnet.New(testnet.Shape{Committees: 1, EpochRounds: 4}).Sealer()
	b := s.Seal(s.Traffic(1).Mixed(2, 2)...)
	var manifest *chain.Manifest
	for manifest == nil {
		manifest = s.Commit(testnet.Content{}).Manifest
	}
	amendments := []*ledger.Amendment{{Validators: []ledger.Change{{ID: 1}}, Approvals: []ledger.Approval{{Operator: 1}}}}
	receipt, err := proof.NewProver(b).Receipt(b.Header.Position, amendments)
	if err != nil {
		t.Fatal(err)
	}
	batch, candidate := b.Slots[0].Batch, Candidate{Header: b.Header, Closings: b.Closings(), Parent: b.Parent, Endorsement: b.Endorsement}
	report := pbft.Vote{Certificate: b.Seal, Base: 3, Prepared: []*proof.Certificate{&b.Seal}}
	report.Phase = proof.Report
	draft, newView := &Draft{Candidate: candidate, Previous: &b.Seal}, &NewView{pbft.NewView{View: 2, Reports: []pbft.Vote{report}}}
	draft.Prepared, draft.Summons, draft.Lock = []Prepared{{Certificate: b.Seal, Lateness: 1}}, &b.Seal, b.Endorsement
	schedule := s.State.Epoch().Schedule
	schedule.Next = schedule.Plan
	return []Message{
		&Proposal{Fragment: &Fragment{Data: []byte{1, 2, 3}, Whole: 5, Hashes: make([]canon.Hash, 4)}},
		&Proposal{Batch: batch}, draft, &Vote{report}, newView, &Relay{Inner: draft}, &Relay{Inner: &Call{}}, &Relay{Inner: &Certified{b.Seal}},
		&Found{Batch: batch, Candidate: &candidate}, &Status{Head: &b.Sealed, Amendments: amendments, Prepared: &b.Seal},
		&Submit{Bundles: batch.Bundles}, &Blocks{Blocks: []*proof.Block{b}}, &Refusal{Detail: "why"},
		&Routes{Amendments: amendments, Schedule: schedule}, &Update{*proof.NewProver(b).Update(batch.Bundles[0].ID.Processor, true)},
		&Receipt{Receipt: receipt}, &Manifest{Manifest: manifest}, &Part{Part: manifest.Part(0)},
		&Page{Profiles: [][]byte{nil, {1}}}, &Holdings{Head: &b.Sealed, Amendments: amendments},
		&Shard{Data: []byte{1}}, &GetClaims{Lacks: []byte{3}}, &Claims{Claims: []Claim{{Beat: 1, Whole: true}}},
	}
}

// frames returns a good frame of every kind: the nested messages, and the zero value of the others.
func frames(t testing.TB) (all [][]byte) {
	messages := nested(t)
	for _, kind := range kinds {
		if kind != nil && !slices.ContainsFunc(messages, func(m Message) bool { return Name(m) == Name(kind) }) {
			messages = append(messages, reflect.New(reflect.TypeOf(kind).Elem()).Interface().(Message))
		}
	}
	for _, m := range messages {
		all = append(all, Append(nil, m))
	}
	return all
}

func check(t *testing.T, frame []byte) (decoded bool) {
	m, err := Decode(frame)
	if err == nil && !bytes.Equal(Append(nil, m), frame) {
		t.Fatalf("%s has two encodings:\n%x\n%x", Name(m), frame, Append(nil, m))
	} else if err == nil {
		ledger.CheckSignatures([32]byte{}, Bundles(m)[:min(1, len(Bundles(m)))])
	}
	return err == nil
}

func TestFramesAreCanonicalWhereverTheyAreDamaged(t *testing.T) {
	for _, frame := range frames(t) {
		if !check(t, frame) || check(t, append(slices.Clone(frame), 0)) {
			t.Fatalf("kind %d: refused a good frame, or took one with a byte left over", frame[1])
		}
		for at := range frame {
			if check(t, frame[:at]) {
				t.Fatalf("kind %d: took the first %d bytes", frame[1], at)
			}
			damaged := slices.Clone(frame)
			damaged[at] ^= 2
			check(t, damaged)
		}
	}
}

// Wherever a length may stand, a great one must cost no more than the bytes that follow it.
func TestLengthsBuyNoMemory(t *testing.T) {
	for _, frame := range frames(t) {
		for at := 2; at+4 <= len(frame); at++ {
			if binary.BigEndian.Uint32(frame[at:]) > 8 || frame[at+3] == 0 {
				continue
			}
			for _, length := range []uint32{1 << 10, 1 << 12, 1 << 20} {
				for _, padding := range []byte{0, 1} {
					hostile := append(binary.BigEndian.AppendUint32(slices.Clone(frame[:at]), length), bytes.Repeat([]byte{padding}, 1<<14)...)
					testnet.CheckMemory(t, hostile, func() { _, _ = Decode(hostile) })
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range frames(f) {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		testnet.CheckMemory(t, frame, func() { _, _ = Decode(frame) })
		check(t, frame)
	})
}

// Messages of version 1 carried headers of version 1.
func TestAnOldVersionIsRefusedByName(t *testing.T) {
	frame := Append(nil, &Behind{})
	frame[0] = 1
	if _, err := Decode(frame); err == nil || !strings.Contains(err.Error(), "version 1") {
		t.Errorf("the error is %v", err)
	}
}
