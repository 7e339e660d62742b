package liar

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// dealer lets lies see whole batches where the core has cut them, and cuts what they make of them.
type dealer struct {
	plan   *proof.Plan
	wholes map[proof.Statement]*wire.Proposal
	parts  map[proof.Statement][]*wire.Proposal // of the false ones, by seat
}

// newDealer rebuilds the batches that the core is dealing. All the shards of one leave together.
func (l *Liar) newDealer(honest []wire.Envelope) *dealer {
	d := &dealer{plan: l.plan, wholes: map[proof.Statement]*wire.Proposal{}, parts: map[proof.Statement][]*wire.Proposal{}}
	shards := map[proof.Statement][][]byte{}
	for _, e := range honest {
		p, ok := e.Message.(*wire.Proposal)
		if !ok || p.Fragment == nil || !l.leads(&p.Statement) || d.wholes[p.Statement] != nil {
			continue
		}
		if shards[p.Statement] == nil {
			shards[p.Statement] = make([][]byte, len(p.Fragment.Hashes))
		}
		shards[p.Statement][d.seat(p, e.To)] = p.Fragment.Data
		d.wholes[p.Statement], _ = erasure.Rebuild(p, shards[p.Statement]) // nil until there are enough
	}
	return d
}

func (d *dealer) seat(p *wire.Proposal, of wire.Peer) int {
	return slices.Index(d.plan.Committees[p.Committee].Members, ledger.ValidatorID(of.ID))
}

// whole returns the proposal that a message is a part of, or else the message.
func (d *dealer) whole(m wire.Message) wire.Message {
	if p, ok := m.(*wire.Proposal); ok && p.Fragment != nil && d.wholes[p.Statement] != nil {
		return d.wholes[p.Statement]
	}
	return m
}

// part returns what is to be sent when lies have made one message of another's whole.
func (d *dealer) part(to wire.Peer, truth, told wire.Message) wire.Message {
	whole := d.whole(truth)
	if told == whole {
		return truth
	}
	p, ok := told.(*wire.Proposal)
	if !ok || whole == truth {
		return told
	}
	if d.parts[p.Statement] == nil {
		parts, err := erasure.Cut(p, len(d.plan.Committees[p.Committee].Members))
		if err != nil {
			return told
		}
		d.parts[p.Statement] = parts
	}
	return d.parts[p.Statement][d.seat(p, to)]
}
