package send

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These are counted in Units.
const (
	// probeTime is how long an unanswered probe keeps back the next.
	probeTime = 3
	// lostTime is when a copy that has had no answer is taken to have left the way.
	lostTime = 25
)

// way keeps the Writer from flooding its own connections. They may carry less than leaders would take. A queue on them
// makes every bundle miss its slot, and sending those again would keep the queue full for ever.
//
// It goes by how long answers take, on the Writer's own clock. Each committee has a room: the bytes that may be on their way
// to its leader, unanswered. That has no limit until a bundle is both slow and too late there. So a lying leader can narrow
// only its own committee's room.
//
// Many committees may share a link that has room for only a few bundles, so a room can be less than one. Beyond the rooms,
// one bundle at a time may go as a probe, which is how such a room grows again. Committees take turns at that, or liars could
// have every probe.
type way struct {
	env *env.Env

	unanswered map[ledger.ValidatorID]*copies
	rooms      map[int]int // by committee; one that is absent has no limit

	probes  []*copied // the recent ones that are unanswered
	probing time.Time // when there last were any
	turn    int       // the committee that has the first claim to the next
}

// copies is what has been sent to one leader, oldest first.
type copies struct {
	list  []*copied
	bytes int
}

// copied is one sending of a bundle. It takes up the way even after its slot has been sealed.
type copied struct {
	number, round uint64
	committee     int
	size          int
	through       int // its size, and that of the copies that were ahead of it
	sentAt        time.Time
	gone          bool // answered, or lost
}

func newWay(e *env.Env) *way {
	return &way{env: e, unanswered: map[ledger.ValidatorID]*copies{}, rooms: map[int]int{}}
}

// carrying returns the bytes that are on their way to a validator.
func (w *way) carrying(to ledger.ValidatorID) int {
	if c := w.unanswered[to]; c != nil {
		return c.bytes
	}
	return 0
}

// admits reports whether a bundle of some size may be sent for a slot.
func (w *way) admits(s Slot, size int) bool { return w.fits(s, size) || w.mayProbe(s.Committee, size) }

func (w *way) fits(s Slot, size int) bool {
	room, narrow := w.rooms[s.Committee]
	return !narrow || w.carrying(s.Leader)+size <= room
}

// mayProbe reports whether a bundle may go beyond a committee's room. Small ones can flood nothing, and go several at a time.
func (w *way) mayProbe(committee, size int) bool {
	const small = UsualPayload / 2
	bytes := 0
	for _, p := range w.probes {
		bytes += p.size
	}
	if bytes >= small {
		w.env.Await(w.probes[0].sentAt.Add(probeTime * w.env.Unit))
		return false
	}
	return size < small || committee == w.turn || w.env.Await(w.probing.Add(w.env.Unit/4))
}

// passTurn gives the first claim to the next committee whose room may be too small for a bundle.
func (w *way) passTurn() {
	for range w.env.Params.Committees {
		w.turn = (w.turn + 1) % int(w.env.Params.Committees)
		if room, narrow := w.rooms[w.turn]; narrow && room <= ledger.MaxPayload {
			return
		}
	}
}

// lead returns how much sooner than usual a bundle must leave for a slot, because it may have to queue.
func (w *way) lead(s Slot) time.Duration {
	if _, narrow := w.rooms[s.Committee]; !narrow {
		return 0
	}
	bytes := 0
	for _, c := range w.unanswered {
		bytes += c.bytes
	}
	return w.env.Unit * time.Duration(min(bytes/UsualPayload, 2)) / 2
}

// send notes that a bundle leaves for a slot.
func (w *way) send(s Slot, b *ledger.Bundle) *copied {
	sent := &copied{
		number: b.ID.Number, round: s.Round, committee: s.Committee,
		size: b.Size(), through: w.carrying(s.Leader) + b.Size(), sentAt: w.env.Now,
	}
	if !w.fits(s, sent.size) {
		w.probes = append(w.probes, sent)
		w.passTurn()
	}
	if w.unanswered[s.Leader] == nil {
		w.unanswered[s.Leader] = new(copies)
	}
	c := w.unanswered[s.Leader]
	c.list, c.bytes = append(c.list, sent), sent.through
	return sent
}

// onAnswer takes a leader's answer to a copy, which may be one that has been given up.
func (w *way) onAnswer(from ledger.ValidatorID, number, round uint64, late bool) {
	c := w.unanswered[from]
	if c == nil {
		return
	}
	i := slices.IndexFunc(c.list, func(sent *copied) bool { return sent.number == number && sent.round == round })
	if i < 0 {
		return
	}
	sent := c.list[i]
	w.drop(from, i+1) // a connection keeps its order
	took, unit := w.env.Now.Sub(sent.sentAt), w.env.Unit
	room, narrow := w.rooms[sent.committee]
	switch {
	case took > unit && late:
		shown := int(int64(sent.through) * int64(unit) / int64(took))
		if !narrow || shown < room {
			w.rooms[sent.committee] = shown
		}
	case !narrow:
	case took <= unit:
		w.rooms[sent.committee] = max(room+sent.size/2, sent.through)
	case took <= 2*unit:
		w.rooms[sent.committee] = room + sent.size/8
	}
}

// onMiss notes that a copy's slot has been sealed without it.
func (w *way) onMiss(sent *copied) {
	if !sent.gone && w.env.Now.Sub(sent.sentAt) > w.env.Unit {
		w.rooms[sent.committee] = 0
	}
}

// drop forgets the oldest copies to a validator.
func (w *way) drop(to ledger.ValidatorID, count int) {
	c := w.unanswered[to]
	for _, sent := range c.list[:count] {
		sent.gone, c.bytes = true, c.bytes-sent.size
	}
	if c.list = c.list[count:]; len(c.list) == 0 {
		delete(w.unanswered, to)
	}
}

// expire forgets what is too old to matter.
func (w *way) expire() {
	for to, c := range w.unanswered {
		old := 0
		for old < len(c.list) && w.env.Now.Sub(c.list[old].sentAt) > lostTime*w.env.Unit {
			old++
		}
		w.drop(to, old)
	}
	if len(w.probes) > 0 {
		w.probing = w.env.Now
	}
	w.probes = slices.DeleteFunc(w.probes, func(p *copied) bool { return p.gone || w.env.Now.Sub(p.sentAt) >= probeTime*w.env.Unit })
}
