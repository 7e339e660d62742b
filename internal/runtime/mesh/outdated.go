package mesh

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A program that was down while the protocol was switched cannot read what its peers now send, not even their heads, and
// would take them all for liars. So each side of a connection shows the latest version that it knows, and a validator
// sends one that is too old the amendments that prove it.

// outdatedNotice returns what to tell the other end of a connection, or nil if it is new enough. The caller holds mu.
func (h *hub) outdatedNotice(c *conn) *wire.Outdated {
	amendments := h.roster.SwitchBeyond(c.knows)
	if !h.validates || amendments == nil {
		return nil
	}
	return &wire.Outdated{Amendments: amendments}
}

// onOutdated believes the operators' approvals, and not the sender. A switch that they have approved may not be in force
// yet, so all that a liar gains is to stop a little sooner a program that was about to stop.
func (h *hub) onOutdated(from wire.Peer, m *wire.Outdated) error {
	if from.Role != wire.Validator {
		return fmt.Errorf("%w: only a validator can tell of a new protocol", errAbuse)
	}
	h.mu.Lock()
	known := h.roster
	h.mu.Unlock()
	roster, err := known.Follow(keys.BLS, m.Amendments)
	if err != nil || roster.Protocol <= ledger.LatestProtocol {
		return fmt.Errorf("%w: it calls this program outdated, with no proof", errAbuse)
	}
	h.checkProtocol(roster)
	return nil
}

func (h *hub) checkProtocol(roster *ledger.Roster) {
	if err := roster.Protocol.Known(); err != nil {
		h.outdatedOnce.Do(func() {
			if h.log.Error("the network has switched its protocol", "error", err); h.outdated != nil {
				h.outdated(err)
			}
		})
	}
}
