package follow

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// A fleet that has restarted asks whether it has lost a block. Any header that a client knows of can show that it has. Only a client that was
// watching when the log stopped can say that it has not. So blocks that are read afterwards, which may come from that very fleet, are no sighting.
// And only the processor's writer has one: a standby that was stopped or cut off cannot know for how long the writer went on.

// sighting is shared by all the clients of one folder.
func (w *Witness) sighting() env.Sighting {
	if w.keeper != nil {
		return w.keeper.LastSighting()
	}
	return w.seen
}

func (w *Witness) note(seen env.Sighting) {
	if w.seen = seen; w.keeper != nil {
		w.keeper.NoteSighting(seen)
	}
}

// Saw follows new blocks. They are live if the head is as recent as any client's can be. Keep must follow.
func (w *Witness) Saw(live, writing bool) {
	if !live && !writing {
		return
	}
	at, seen := &w.head.cursor, w.sighting()
	if writing {
		seen.Generation = at.Tip.Generation
	}
	if live {
		w.compareClock()
		w.addCompany(&seen)
		if seen.Height, seen.Time = at.Height, at.Time; seen.Generation != at.Tip.Generation {
			seen = env.Sighting{Generation: seen.Generation, Folder: seen.Folder, Run: seen.Run}
		}
	}
	w.note(seen)
}

// OnGenerationEnded takes the end of a generation by a restart order or a new key. No other client has become the writer.
func (w *Witness) OnGenerationEnded(ended, next uint64) {
	if seen := w.sighting(); seen.Generation == ended {
		seen.Generation = next
		w.note(seen)
	}
}

// word returns the header to name to a validator at some height.
func (w *Witness) word(height uint64) *wire.Observation {
	last, seen, newest, since := w.highest(), w.sighting(), w.head.newest, w.head.since
	company := wire.Company{Generation: seen.Generation, Self: seen.Folder, Standbys: seen.Standbys}
	switch order := newest.Order(); {
	case last.Height > height+1:
		word := &wire.Observation{Height: last.Height, Position: last.Position}
		if last.Height == seen.Height { // a time makes it a sighting, for when the validator has caught up
			word.Time = seen.Time
		}
		if word.Time != 0 && seen.Standbys != (wire.Standbys{}) { // its position shows too whether an order has given it up
			word.SetCompany(company)
		} else if w.seal != nil && w.place.Height == last.Height {
			word.Roster = w.seal.Header.Roster
		}
		return word
	case since.Height > height+1:
		return &wire.Observation{Height: since.Height, Position: since.Position, Roster: newest.Hash}
	case order.Height > 0 && order.Height == height:
		return &wire.Observation{Height: order.Height, Position: order.Position, Time: seen.Time, Roster: newest.Hash}
	}
	word := &wire.Observation{Height: seen.Height, Time: seen.Time}
	word.SetCompany(company)
	return word
}
