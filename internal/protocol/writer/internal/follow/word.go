package follow

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// A fleet that has restarted asks whether it has lost a block. Any header that a client knows of can show that it has. Only a client that was
// watching when the log stopped can say that it has not. So blocks that are read afterwards, which may come from that very fleet, are no sighting.
// And a folder keeps a sighting only for the processor's writer: a standby that was stopped cannot know for how long the writer went on.

// SawLive notes that the head is as recent as any client's can be. Keep must follow.
func (w *Witness) SawLive(writing bool) {
	at := w.head.cursor
	w.seen = env.Sighting{Height: at.Height, Time: at.Time}
	if w.keeper == nil {
		return
	}
	kept := env.Sighting{Generation: w.keeper.LastSighting().Generation}
	if writing || kept.Generation == at.Tip.Generation {
		kept = env.Sighting{Height: at.Height, Time: at.Time, Generation: at.Tip.Generation}
	}
	w.keeper.NoteSighting(kept)
}

// word returns the header to name to a validator at some height.
func (w *Witness) word(height uint64) *wire.Observation {
	last, newest, since := w.highest(), w.head.newest, w.head.since
	switch order := newest.Order(); {
	case last.Height > height+1:
		word := &wire.Observation{Height: last.Height, Position: last.Position}
		if last.Height == w.seen.Height { // a time makes it a sighting, for when the validator has caught up
			word.Time = w.seen.Time
		}
		if w.seal != nil && w.place.Height == last.Height {
			word.Roster = w.seal.Header.Roster
		}
		return word
	case since.Height > height+1:
		return &wire.Observation{Height: since.Height, Position: since.Position, Roster: newest.Hash}
	case order.Height > 0 && order.Height == height:
		return &wire.Observation{Height: order.Height, Position: order.Position, Time: w.seen.Time, Roster: newest.Hash}
	}
	return &wire.Observation{Height: w.seen.Height, Time: w.seen.Time}
}
