package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAdoptKeepsOnlyTheTrueBlock(t *testing.T) {
	testnet.UnderEachProtocol(t, adoptKeepsOnlyTheTrueBlock)
}

// An error for a block that passes Check would stop the validator.
func adoptKeepsOnlyTheTrueBlock(t *testing.T, protocol ledger.Protocol) {
	s := testnet.New(testnet.Shape{Protocol: protocol, Edit: func(g *ledger.Genesis) { g.Params.Wave = 2 }}).Sealer()
	w, bundles := s.Writer(0), make([]*ledger.Bundle, 4)
	for i := range bundles { // each committee has a true one, and then a forgery
		bundles[i] = w.Bundle(testnet.Transfer(uint64(1+i), "0:1", "1:1", 5))
		bundles[i].Signature[0] += byte(i / 2)
	}
	before := *s
	sealed := s.Commit(testnet.Content{Bundles: bundles, Fenced: []int{1}}).Block
	truth, forgery := canon.Encode(sealed), sealed.Slots[0].Bundles()[1]
	try := func(name string, data []byte) {
		b := new(proof.Block)
		if canon.Decode(data, b) != nil || !bytes.Equal(canon.Encode(&b.Sealed), canon.Encode(&sealed.Sealed)) {
			return // the caller verifies the header and its votes
		}
		state := follower(t, &before)
		done, err := state.Adopt(b)
		if err != nil {
			if open := state.Open(); b.Check() == nil || open != nil && open.Header != sealed.Header {
				t.Fatalf("%s: %v; Check says %v, and a block is left open: %t", name, err, b.Check(), open != nil)
			}
			done, err = state.Adopt(sealed)
		}
		if must(t, err); !bytes.Equal(canon.Encode(done.Block), truth) {
			t.Fatalf("%s: a false block is kept", name)
		}
		sameState(t, state, s.State)
	}
	for name, spoil := range map[string]func(*proof.Filled){
		"the truth":        func(*proof.Filled) {},
		"a missing batch":  func(f *proof.Filled) { f.Batch, f.Results = nil, nil },
		"a false skip":     func(f *proof.Filled) { f.Results[0] = ledger.Result{Skip: ledger.Forged} },
		"a logged forgery": func(f *proof.Filled) { f.Results[1], f.Batch.Bundles[1] = f.Results[0], forgery },
	} {
		var b proof.Block
		must(t, canon.Decode(truth, &b))
		spoil(&b.Slots[0])
		try(name, canon.Encode(&b))
	}
	for i := range truth {
		data := bytes.Clone(truth)
		data[i] ^= 1
		try("a flipped bit", data)
	}

	var b proof.Block
	must(t, canon.Decode(truth, &b))
	b.Slots[0].Members = b.Slots[1].Members
	if _, err := follower(t, &before).Adopt(&b); err == nil {
		t.Error("it keeps an endorsement that was verified against other members")
	}
}

func TestApproachExecutesInSlicesWhatExecuteThenKeeps(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 4, Edit: func(g *ledger.Genesis) { g.Params.Wave = 4 }}).Sealer()
	w, bundles := s.Writer(0), make([]*ledger.Bundle, 16)
	for i := range bundles {
		bundles[i] = w.Bundle(slices.Repeat([]ledger.Entry{testnet.Transfer(1, "0:1", "1:1", 1)}, ledger.MaxEntries)...)
	}
	state, block := follower(t, s), s.Seal(bundles...)
	var all []*ledger.Batch
	for _, slot := range block.Slots {
		all = append(all, slot.Batch)
	}
	state.Anticipate(all[1]) // a wrong guess
	gap := []*ledger.Batch{all[0], nil, all[2], all[3]}
	for i, step := range []struct {
		batches []*ledger.Batch
		applied int
		more    bool
	}{{gap, 1, false}, {gap, 1, false}, {all, 2, true}, {all, 3, true}, {all, 4, false}} {
		if more := state.Approach(step.batches, block.Header.Time); more != step.more || len(state.Applied()) != step.applied {
			t.Fatalf("after call %d, %d batches are executed, and there is more: %t", i, len(state.Applied()), more)
		}
	}
	first := &state.Applied()[0].Results[0]
	executed, err := state.Execute(block.Header, block.Closings(), all)
	if must(t, err); executed.Header != block.Header || &executed.Slots[0].Results[0] != first {
		t.Error("Execute gives another header, or does the work again")
	}
}

// A liar chooses at which bundle the execution of its block breaks off.
func TestAnExecutionThatBreaksOffLeavesNothingBehind(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s := testnet.New(testnet.Shape{Protocol: protocol}).Sealer()
		traffic := s.Traffic(1)
		state := follower(t, s)
		state.ExecuteOn(func(n int, do func(int)) {
			for i := range n {
				do(i)
			}
		})
		for range 4 {
			sealed := s.Seal(append(traffic.Payments(4, 100), traffic.Transfers(13, ledger.MaxEntries)...)...)
			for i, result := range sealed.Slots[0].Results {
				var b proof.Block
				must(t, canon.Decode(canon.Encode(sealed), &b))
				b.Slots[0].Results[i], b.Slots[0].Bundles()[i].Payload = ledger.Result{Skip: ledger.Repeated}, nil
				if result.Skip == ledger.NotSkipped {
					if _, err := state.Adopt(&b); err == nil {
						t.Fatal("a logged bundle passes for a skipped one")
					}
				}
			}
			_, err := state.Adopt(sealed)
			must(t, err)
		}
		sameState(t, state, s.State)
	})
}
