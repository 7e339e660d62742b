package follow

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/proof"
)

// stopIfForked ends the Writer if the newest fleet has sealed the next height on top of another header than the cursor's.
func (h *Head) stopIfForked(s *proof.Sealed) {
	forks := s.Header.Height == h.cursor.Height+1 && s.Header.Previous != h.cursor.Header && s.Header.Roster == h.newest.Hash
	if forks && h.env.Witnessed(h.cursor) && s.Verify(h.env.Config.Scheme, h.newest) == nil {
		h.env.Stop(h.cursor.Contradicted(fmt.Sprint("theirs has ", s.Header.Previous, " there")))
	}
}
