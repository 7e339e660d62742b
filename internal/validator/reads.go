package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/wire"
)

// maxReads bounds the reads that wait for a height.
const maxReads = 1024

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

// stepReads answers at exactly the height that was asked for, so that answers can be compared.
func (v *Validator) stepReads() {
	v.reads = slices.DeleteFunc(v.reads, func(r read) bool {
		if r.Height > v.state.Height() {
			if !v.reached(r.expires) {
				return false
			}
			v.refuse(r.from, r.GetBalances, wire.Lagging, "that height is not sealed here")
		} else if amounts, ok := v.state.Balances(r.Height, r.Accounts); ok {
			v.reply(r.from, &wire.Balances{Request: r.Request, Amounts: amounts})
		} else {
			v.refuse(r.from, r.GetBalances, wire.Gone, "that height is too far back")
		}
		return true
	})
}

func (v *Validator) refuse(to wire.Peer, m *wire.GetBalances, reason wire.Reason, detail string) {
	v.reply(to, &wire.Refusal{Request: m.Request, Reason: reason, Detail: detail})
}
