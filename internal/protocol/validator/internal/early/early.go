// Package early keeps messages that came before their height, epoch or view.
package early

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Over one of these bounds, the oldest message goes of those whose senders hold at least an even share. It is
// fetched again if it is needed.
const (
	maxMessages = 4096
	maxBytes    = 32 << 20
	maxPerPeer  = 32
)

// Message is one that was kept.
type Message struct {
	From    ledger.ValidatorID
	Message wire.Message
	size    int
}

// Queue is the kept messages, oldest first. The zero value is empty.
type Queue struct {
	messages []Message
	size     int
	held     map[ledger.ValidatorID]holding
}

type holding struct{ count, size int }

// Add keeps a message.
func (q *Queue) Add(from ledger.ValidatorID, m wire.Message) {
	if q.held == nil {
		q.held = map[ledger.ValidatorID]holding{}
	}
	kept := Message{from, m, weight(m)}
	q.messages = append(q.messages, kept)
	q.account(kept, 1)
	if q.held[from].count > maxPerPeer {
		q.dropOldest(func(m Message) bool { return m.From == from })
	}
	for len(q.messages) > maxMessages {
		q.dropOldest(func(m Message) bool { return q.held[m.From].count*len(q.held) >= len(q.messages) })
	}
	for q.size > maxBytes {
		q.dropOldest(func(m Message) bool { return q.held[m.From].size*len(q.held) >= q.size })
	}
}

// Take empties the queue.
func (q *Queue) Take() []Message {
	messages := q.messages
	*q = Queue{}
	return messages
}

// CheckInvariants reports a bound that does not hold.
func (q *Queue) CheckInvariants() error {
	if len(q.messages) > maxMessages || q.size > maxBytes || q.size < 0 {
		return fmt.Errorf("%d early messages hold %d bytes", len(q.messages), q.size)
	}
	return nil
}

func (q *Queue) dropOldest(match func(Message) bool) {
	i := slices.IndexFunc(q.messages, match)
	q.account(q.messages[i], -1)
	q.messages = slices.Delete(q.messages, i, i+1)
}

func (q *Queue) account(m Message, sign int) {
	h := q.held[m.From]
	h.count += sign
	h.size += sign * m.size
	q.size += sign * m.size
	q.held[m.From] = h
	if h.count == 0 {
		delete(q.held, m.From)
	}
}

// weight estimates the memory that a message holds.
func weight(m wire.Message) int {
	const certificate = 768
	switch m := m.(type) {
	case *wire.Proposal:
		return 2*certificate + m.Size()
	case *wire.Draft:
		return certificate * (1 + len(m.Closings) + len(m.Prepared))
	case *wire.Vote:
		return certificate * (1 + len(m.Prepared))
	case *wire.NewView:
		size := certificate
		for i := range m.Reports {
			size += certificate * (1 + len(m.Reports[i].Prepared))
		}
		return size
	case *wire.Relay:
		return weight(m.Inner)
	}
	return certificate
}
