package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxReads bounds the reads that wait.
	maxReads = 1024
	// A balance is found by taking back every entry after the height that was asked for. Votes wait meanwhile,
	// so reading then rests for about ten times as long.
	restPerEntry = 200 * time.Nanosecond
)

type read struct {
	from wire.Peer
	*wire.GetBalances
	expires time.Time
}

func (v *Validator) onRead(from wire.Peer, m *wire.GetBalances) {
	switch {
	case !v.rejoin.current || m.Height > v.state.Height()+v.params.Window:
		v.refuse(from, m, wire.Lagging, "this validator is catching up")
	case len(v.reads) >= maxReads || !v.afford(from, costOfRead):
		v.refuse(from, m, wire.Busy, "too many reads")
	default:
		v.reads = append(v.reads, read{from, m, v.now.Add(v.Timing.Seal)})
	}
}

// stepReads answers at exactly the height that was asked for, so that answers can be compared. The latest
// height goes first, being the cheapest.
func (v *Validator) stepReads() {
	height, ready := uint64(0), false
	v.reads = slices.DeleteFunc(v.reads, func(r read) bool {
		switch expired := v.reached(r.expires); {
		case expired && r.Height > v.state.Height():
			v.refuse(r.from, r.GetBalances, wire.Lagging, "that height is not sealed here")
		case r.Height > v.state.Height():
			return false
		case expired && v.now.Before(v.readsRest):
			v.refuse(r.from, r.GetBalances, wire.Busy, "too many reads")
		default:
			height, ready = max(height, r.Height), true
			return false
		}
		return true
	})
	if !ready {
		return
	}
	if entries := v.state.EntriesAfter(height); entries == 0 || v.reached(v.readsRest) {
		v.answerReads(height)
		v.readsRest = latest(v.readsRest, v.now.Add(v.stretched(time.Duration(entries)*restPerEntry)))
		v.wake(v.now)
	}
}

// answerReads answers all reads of one height together.
func (v *Validator) answerReads(height uint64) {
	var accounts []ledger.Account
	for _, r := range v.reads {
		if r.Height == height {
			accounts = append(accounts, r.Accounts...)
		}
	}
	amounts, ok := v.state.Balances(height, accounts)
	v.reads = slices.DeleteFunc(v.reads, func(r read) bool {
		if n := len(r.Accounts); r.Height == height && ok {
			v.reply(r.from, &wire.Balances{Request: r.Request, Amounts: amounts[:n:n]})
			amounts = amounts[n:]
		} else if r.Height == height {
			v.refuse(r.from, r.GetBalances, wire.Gone, "that height is too far back")
		}
		return r.Height == height
	})
}

func (v *Validator) refuse(to wire.Peer, m *wire.GetBalances, reason wire.Reason, detail string) {
	v.reply(to, &wire.Refusal{Request: m.Request, Reason: reason, Detail: detail})
}
