package sim

import (
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// mutator also sends messages that are nearly right: for a neighbouring view, round, term or committee
// and properly signed, or with a byte changed.
func mutator(m *machine) {
	say, rate := m.say, pick(m.w.random, 0.02, 0.2)
	m.say = func(e wire.Envelope) {
		if m.w.chance(rate) {
			if mutant := m.mutate(e.Message); mutant != nil {
				say(wire.Envelope{To: e.To, Message: mutant})
			}
			if m.w.chance(0.5) {
				return
			}
		}
		say(e)
	}
}

func (m *machine) mutate(message wire.Message) wire.Message {
	if m.w.chance(0.4) {
		return m.w.garble(message)
	}
	switch inner := unwrapped(message).(type) {
	case *wire.Proposal:
		s := m.w.nudge(inner.Statement)
		if inner.Batch == nil || m.w.chance(0.2) {
			s.Digest = canon.Hash{}
			return m.propose(s, nil)
		}
		batch := *inner.Batch
		batch.Epoch, batch.Round, batch.Committee = s.Term, s.Sequence, s.Committee
		s.Digest = batch.Digest()
		return m.propose(s, &batch)
	case *wire.Draft:
		return rewrapped(message, m.redraft(inner, func(d *wire.Draft) { d.View = m.w.nudge(proof.Statement{View: d.View}).View }))
	case *wire.Call:
		return rewrapped(message, m.call(m.w.nudge(inner.Statement)))
	case *wire.Vote:
		vote := inner.Vote
		vote.Statement = m.w.nudge(vote.Statement)
		return m.sign(vote)
	}
	return m.w.garble(message)
}

func (w *world) nudge(s proof.Statement) proof.Statement {
	by := pick(w.random, -1, 1, 1, 2, w.shape.Size, 1<<31)
	switch w.random.IntN(6) {
	case 0, 1:
		s.View += uint32(by)
	case 2:
		s.Sequence += uint64(by)
	case 3:
		s.Term += uint64(by)
	case 4:
		s.Committee += uint16(by)
	default:
		s.Phase += proof.Phase(by)
	}
	return s
}

// garble changes a byte of a message, and returns nil if it then does not decode.
func (w *world) garble(message wire.Message) wire.Message {
	frame := wire.Append(nil, message)
	at := 2 + w.random.IntN(min(len(frame)-2, pick(w.random, 32, 256, len(frame))))
	frame[at] += pick[byte](w.random, 1, 1, 255, 128)
	garbled, _ := wire.Decode(frame)
	return garbled
}

// falseSource answers those who catch up with altered data, false heights or nothing much, or crawls.
func falseSource(m *machine) {
	crawl := pick(m.w.random, 0, 0, beat, 10*beat)
	isAnswer := func(message wire.Message) bool {
		switch message.(type) {
		case *wire.Blocks, *wire.Chunk, *wire.Manifest, *wire.Holdings, *wire.Status, *wire.Found:
			return true
		}
		return false
	}
	m.delay(func(message wire.Message) time.Duration {
		if isAnswer(message) {
			return crawl
		}
		return 0
	})
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		if !isAnswer(message) || m.w.chance(0.2) {
			return message
		}
		if m.w.chance(0.5) {
			return m.w.garble(message)
		}
		return m.understate(message)
	})
}

// understate answers with what is true but old, or too little.
func (m *machine) understate(message wire.Message) wire.Message {
	var old *proof.Sealed
	if block := pick(m.w.random, m.w.referee.log...).Block; block != nil {
		old = &block.Sealed
	}
	switch message := message.(type) {
	case *wire.Blocks:
		return &wire.Blocks{
			Request: message.Request, Height: pick(m.w.random, 0, message.Height, 1<<50),
			Blocks: message.Blocks[:min(len(message.Blocks), m.w.random.IntN(2))],
		}
	case *wire.Status:
		return &wire.Status{Nonce: message.Nonce, Head: old}
	case *wire.Holdings:
		return &wire.Holdings{Request: message.Request, Head: old, Archived: 1 << 50}
	}
	return nil
}
