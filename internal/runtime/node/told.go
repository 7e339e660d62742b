package node

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An introduction holds only a few amendments. So a survivor tells a long history in pieces, and its peers put those together.

// someLatest returns the latest amendments or, about half the time, those up to a random earlier one. Recent ones are likelier to be lacking.
func someLatest(history []*ledger.Amendment, below func(int) int) []*ledger.Amendment {
	latest := lastOf(history)
	short := len(latest) == len(history) && len(canon.Encode(&wire.Status{Amendments: latest})) < mesh.IntroductionBytes*3/4
	if short || below(2) == 0 {
		return latest
	}
	reach := min(len(history), 4<<below(bits.Len(uint(len(history)))))
	return lastOf(history[:len(history)-below(reach)])
}

// lastOf returns the amendments that stay in a message, or the last alone if that is too long for one.
func lastOf(history []*ledger.Amendment) []*ledger.Amendment {
	return history[max(0, len(history)-max(1, len(wire.Latest(history)))):]
}

// retellAfter, for each amendment, keeps strangers from having a long history verified again and again.
const retellAfter = 200 * time.Millisecond

// told is what introductions have shown of the amendments that follow a validator's own. It is not safe for concurrent use.
type told struct {
	roster *ledger.Roster
	rested time.Time
}

// complete returns an introduction with all the amendments between a roster and its seal, if it has been told them by now.
func (t *told) complete(scheme keys.Scheme, own *ledger.Roster, m *wire.Status) *wire.Status {
	if t.roster == nil || !t.roster.DescendsFrom(own) {
		t.roster = own
	}
	for _, a := range m.Amendments {
		before := t.roster.Former(a.Previous)
		if before == nil || len(before.Amendments) < len(own.Amendments) ||
			before != t.roster && slices.Equal(canon.Encode(a), canon.Encode(t.roster.Amendments[len(before.Amendments)])) {
			continue
		}
		next, err := before.Amend(scheme, a)
		if err != nil {
			break
		}
		t.roster = next
	}
	sealer := t.roster.Former(m.Head.Header.Roster)
	follows := func(a *ledger.Amendment) bool { return a.Previous == own.Hash }
	if sealer == nil || len(sealer.Amendments) <= len(own.Amendments) || slices.ContainsFunc(m.Amendments, follows) || time.Now().Before(t.rested) {
		return m
	}
	between := sealer.Amendments[len(own.Amendments):]
	t.rested = time.Now().Add(time.Duration(len(between)) * retellAfter)
	return &wire.Status{Head: m.Head, Amendments: between}
}
