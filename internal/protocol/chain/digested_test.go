package chain_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Each lie is told under a header that commits to it, as a lying fleet could seal.
func TestADigestedReplayAcceptsOnlyWhatExecutionGives(t *testing.T) {
	logged := func(b *proof.Block) *ledger.Result {
		for _, slot := range b.Slots {
			if i := slices.IndexFunc(slot.Results, func(r ledger.Result) bool { return r.Skip == ledger.NotSkipped }); i >= 0 {
				return &slot.Results[i]
			}
		}
		return new(ledger.Result)
	}
	lies := map[string]func(*proof.Block){
		"a root of leaves":  func(b *proof.Block) { logged(b).Entries[0]++ },
		"running credits":   func(b *proof.Block) { b.Tips[1].Credits[0]++ },
		"a root of credits": func(b *proof.Block) { b.Tips[1].Credited[0]++ },
		"running bundles":   func(b *proof.Block) { b.Tips[1].Bundles[0]++ },
		"no rejections":     func(b *proof.Block) { logged(b).Rejections = nil },
		"no resolutions":    func(b *proof.Block) { logged(b).Resolutions = nil },
		"no lapses":         func(b *proof.Block) { b.Lapses = nil },
		"nobody's lapse": func(b *proof.Block) {
			b.Lapses = append(b.Lapses, ledger.Hold{Position: 1, From: testnet.Account("900:0")})
		},
		"earlier headers": func(b *proof.Block) { clear(b.Ancestry) },
		"a committee": func(b *proof.Block) {
			for _, slot := range b.Slots {
				slices.Reverse(slot.Members)
			}
		},
	}
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s := testnet.New(testnet.Shape{Protocol: protocol, EpochRounds: 6}).Sealer()
		for traffic := s.Traffic(1); len(s.Blocks) < 80; {
			s.Seal(traffic.Payments(3, 20)...)
		}
		state, told := chain.New(s.Network.Roster, s.Network.Scheme), map[string]bool{}
		if s.Network.Roster.Protocol < ledger.Protocol4 {
			told["earlier headers"] = true // its headers do not commit to them
		}
		state.UseCores(func(n int, do func(int)) {
			for i := range n {
				do(n - 1 - i)
			}
		})
		for i, b := range s.Blocks {
			before := state.Books().Tips()
			for name, lie := range lies {
				other := new(proof.Block)
				if err := canon.Decode(canon.Encode(b), other); err != nil {
					t.Fatal(err)
				}
				lie(other)
				if other.Summarize(); other.Header == b.Header {
					continue
				}
				digested := chain.Digest(other, before)
				if _, err := state.ReplayDigested(digested); !errors.Is(err, chain.ErrRejected) {
					t.Fatalf("block %d with %s gave %v", i+1, name, err)
				}
				if told[name], *other = true, *b; name == "no lapses" {
					if _, err := state.ReplayDigested(digested); err == nil {
						t.Fatal("the digests are not used")
					}
				}
			}
			before[1].Credits[0] += byte(i % 2) // false tips cost only time
			if _, err := state.ReplayDigested(chain.Digest(b, before)); err != nil {
				t.Fatal(err)
			}
		}
		if len(told) != len(lies) || state.Head().Header.Checkpoint.Height == 0 {
			t.Errorf("the log has no checkpoint, or allowed only %v", told)
		}
	})
}
