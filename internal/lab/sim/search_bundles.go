package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// accomplice is the processor that is with the liars. All of them can sign in its name.
const accomplice = 2

// press makes the accomplice's bundles.
type press struct {
	w      *world
	writer *testnet.Writer
	future *testnet.Writer // of a generation that never begins
	made   []*ledger.Bundle
	stock  map[string][]*ledger.Bundle // those that need be made only once
}

func bundleValues() []value {
	bundles := func(name string, weight int, make func(*author) []*ledger.Bundle) value {
		return given(name, weight, func(a *author) []*ledger.Bundle { return a.inLane(make(a)) })
	}
	return []value{
		bundles("new and small", 4, func(a *author) []*ledger.Bundle { return a.renewed(1, false) }),
		bundles("new, and a whole quota", 8, func(a *author) []*ledger.Bundle {
			return a.renewed(int(a.w.founding.Genesis.Quota.BatchWork)/ledger.MaxPayload-1, true)
		}),
		bundles("large, and numbered too far ahead", 6, func(a *author) []*ledger.Bundle { return a.press.unloggable("far", 1, 1<<40) }),
		bundles("large, and of a generation to come", 4, func(a *author) []*ledger.Bundle { return a.press.unloggable("future", 999, 1) }),
		given("as many bytes as a batch holds", 12, func(a *author) []*ledger.Bundle {
			one := a.inLane(a.press.unloggable("future", 999, 1))[:1]
			return append(slices.Repeat(one, (int(a.w.params().BatchBytes)-1024)/one[0].Size()), a.inLane(a.press.tokens())...)
		}),
		bundles("its earlier ones", 3, func(a *author) []*ledger.Bundle { return a.press.made[:min(len(a.press.made), 8)] }),
		bundles("an honest processor's", 3, func(a *author) []*ledger.Bundle {
			logged := a.w.sender.logged
			list := slices.Clone(logged[max(0, len(logged)-4):])
			for _, pending := range a.w.sender.pending {
				list = append(list, pending.bundle)
			}
			return list
		}),
		bundles("forged", 2, func(a *author) (list []*ledger.Bundle) {
			for _, b := range a.press.unloggable("future", 999, 1) {
				list = append(list, a.w.forge(b))
			}
			return list
		}),
	}
}

// inLane keeps the bundles that the message's committee may order, if it has one.
func (a *author) inLane(list []*ledger.Bundle) []*ledger.Bundle {
	if a.Processor || int(a.instance.Committee) >= a.w.shape.Committees {
		return list
	}
	return slices.DeleteFunc(slices.Clone(list), func(b *ledger.Bundle) bool { return !a.w.owns(a.instance, b.ID) })
}

// renewed returns so many new bundles for each lane, or the move's last ones if it is to use them again.
func (a *author) renewed(count int, large bool) []*ledger.Bundle {
	if turn := (a.times-1)/(1+a.Reuse) + 1; turn != a.bundlesTurn {
		a.bundlesTurn, a.bundles = turn, nil
		for range count * int(a.w.params().Wave) {
			a.bundles = append(a.bundles, a.press.sign(a.press.writer, large))
		}
		a.press.made = append(a.press.made, a.bundles...)
	}
	return a.bundles
}

// unloggable returns, for each lane, a large and genuine bundle that the merge will skip.
func (p *press) unloggable(name string, generation, number uint64) []*ledger.Bundle {
	if p.stock[name] == nil {
		writer := p.w.secrets.Writer(accomplice, generation)
		writer.Next = number
		for range p.w.params().Wave {
			p.stock[name] = append(p.stock[name], p.sign(writer, true))
		}
	}
	return p.stock[name]
}

// tokens returns a small bundle for each lane that is new, and so makes its batch another.
func (p *press) tokens() (list []*ledger.Bundle) {
	for range p.w.params().Wave {
		list = append(list, p.future.Bundle(p.w.randomTransfer(accomplice)))
	}
	return list
}

// halfBundle fills half a bundle, and costs the simulator little to execute.
var halfBundle = make(canon.Hex, ledger.MaxPayload/2-64)

func (p *press) sign(writer *testnet.Writer, large bool) *ledger.Bundle {
	if !large {
		return writer.Bundle(p.w.transfer(accomplice))
	}
	entries := make([]ledger.Entry, 2)
	for i := range entries {
		entries[i] = ledger.Entry{Kind: ledger.Amend, Key: ledger.KeyOf(p.w.random.Uint64()), Body: halfBundle}
		p.w.referee.model.offer(accomplice, entries[i])
	}
	return writer.Bundle(entries...)
}
