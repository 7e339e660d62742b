package node

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// polls has each processor's latest Poll, whose pledges are still to be passed back. A client dials whoever it does not hear from.
type polls struct {
	mu          sync.Mutex
	byProcessor map[uint16]*poll
	passed      bucket // the polls that are passed on
}

type poll struct {
	nonce   ledger.Nonce
	client  wire.Peer
	awaited []ledger.ValidatorID
}

// onPoll runs on the sender's reader. The committee's members are connected anyway, so a Poll has nobody dialled.
func (n *node) onPoll(from wire.Peer, m *wire.Poll) {
	if !n.admitsPolling(from) {
		return
	}
	h := n.feed.latest()
	if roster := h.books.Roster; !h.current || roster.Hash != m.Roster || roster.Protocol < ledger.Protocol6 {
		return
	}
	out := []wire.Envelope{{To: from, Message: &wire.Pledge{Nonce: m.Nonce, Validator: n.setup.ID, Signature: n.setup.Secrets.Private().Sign(m.Digest())}}}
	if from.Role == wire.Processor && n.polls.passed.take(time.Now(), listingRate, passWork) == 0 {
		others := h.fellows(n.setup.ID)
		for _, id := range others {
			out = append(out, wire.Envelope{To: wire.ToValidator(id), Message: m})
		}
		n.polls.open(&poll{m.Nonce, from, others})
	}
	n.mesh.Send(out...)
}

// A client may send 16 polls at once and then two a second. A validator passes on 128 and 16 for all of them, and may send another
// four times as many polls and pledges. So no processor can have an honest validator's votes wait behind a breather.
const clientPollWork, passWork, validatorPollWork = 32 * listingWork, 4 * listingWork, listingWork

// admitsPolling charges a Poll or a Pledge to its sender.
func (n *node) admitsPolling(from wire.Peer) bool {
	work := clientPollWork
	if from.Role == wire.Validator {
		work = validatorPollWork
	}
	if n.quotas.of(from).polled.take(time.Now(), listingRate, work) > 0 {
		time.Sleep(breather)
		return false
	}
	return true
}

// fellows returns the other members of a validator's committee.
func (h *head) fellows(self ledger.ValidatorID) []ledger.ValidatorID {
	for _, c := range h.epoch.Plan.Committees {
		if i := slices.Index(c.Members, self); i >= 0 {
			return slices.Concat(c.Members[:i], c.Members[i+1:])
		}
	}
	return nil
}

// onPledge passes back one pledge from each member. Only the client checks it.
func (n *node) onPledge(from wire.Peer, m *wire.Pledge) {
	if !n.admitsPolling(from) || from != wire.ToValidator(m.Validator) {
		return
	}
	for _, back := range n.polls.hear(m) {
		n.mesh.Send(back)
	}
}

func (ps *polls) open(p *poll) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byProcessor == nil {
		ps.byProcessor = map[uint16]*poll{}
	}
	ps.byProcessor[p.client.ID] = p
}

// hear serves every poll with that nonce, or another processor could take a client's pledges by copying it.
func (ps *polls) hear(m *wire.Pledge) (out []wire.Envelope) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byProcessor {
		if i := slices.Index(p.awaited, m.Validator); p.nonce == m.Nonce && i >= 0 {
			p.awaited, out = slices.Delete(p.awaited, i, i+1), append(out, wire.Envelope{To: p.client, Message: m})
		}
	}
	return out
}
