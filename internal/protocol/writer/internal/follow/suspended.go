package follow

import "github.com/tidewater-ledger/tidewater/ledger"

// Suspended returns who is suspended at the head. Before protocol 6 only the roster tells, which follows up to two epochs later.
func (h *Head) Suspended() ledger.ProcessorSet {
	if h.Header().Version >= ledger.Protocol6 {
		return h.cursor.Tip.Standing.Suspended
	}
	return h.roster.AllSuspended()
}
