package follow

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/proof"
)

// stopIfForked ends the Writer if the newest fleet has sealed the next height on top of another header than the cursor's.
func (h *Head) stopIfForked(s *proof.Sealed) {
	forks := s.Header.Height == h.cursor.Height+1 && s.Header.Previous != h.cursor.Header && s.Header.Roster == h.newest.Hash
	if forks && h.env.Witnessed(h.cursor) && s.Verify(h.env.Config.Scheme, h.newest) == nil {
		h.env.Stop(h.cursor.Contradicted(fmt.Sprint("theirs has ", s.Header.Previous, " there")))
	}
}

// comparePatience is for how many units a Seek waits for the header at a stored cursor. Validators may all have pruned it.
const comparePatience = 10

// compareWith returns a question for the log's header at a stored cursor, which following is about to pass over. The Writer ends
// if that is another, under a seal that proves it.
func (h *Head) compareWith(stored env.Cursor) *Fetch {
	question := func(request uint64) wire.Message {
		return &wire.GetUpdates{Request: request, Processor: h.env.Config.Processor, From: stored.Height, Count: 1}
	}
	accept := Expect(func(answer *wire.Updates) error {
		if len(answer.Updates) != 1 || answer.Updates[0].Header.Height != stored.Height {
			return ErrWrongAnswer
		}
		s := &answer.Updates[0].Sealed
		if theirs := s.Header.Hash(); theirs != stored.Header {
			if !h.Vouches(s) || s.Verify(h.env.Config.Scheme, h.former(s.Header.Roster)) != nil {
				return ErrWrongAnswer
			}
			h.env.Stop(stored.Contradicted(fmt.Sprint("theirs has ", theirs, " there")))
		}
		return nil
	})
	return &Fetch{Question: question, Accept: accept, Patience: 2 * h.env.Unit}
}
