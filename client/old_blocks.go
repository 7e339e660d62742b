package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file gets the receipts that are not at hand. The first of a block is asked for by itself, which also tells its height.
// Once a second is wanted, by any caller, the processor's update for that block is fetched, and the rest are cut from it.

const (
	// A caller waits so long, and so many times, for a question that may bring its block. Then it asks by itself.
	questionPatience, maxWaits = time.Second, 3
	// updatePatience is how long an update is awaited. Without it, receipts still come one at a time.
	updatePatience = 5 * time.Second
	// firstReach is the guess at a block's length before any has been asked for.
	firstReach = 1 << 16
	// maxAskedOnce bounds the blocks that are remembered for having given one receipt.
	maxAskedOnce = 1024
)

// questions is the receipts that validators are being asked for.
type questions struct {
	mu        sync.Mutex
	open      []*question
	askedOnce []uint64 // heights
	updates   sync.Map // has the height and the line of each that is being fetched
	// reach is how far apart two positions of one block have lately been, if answered is set.
	reach    uint64
	answered bool
}

type question struct {
	position uint64
	line     ReceiptLine // nobody waits behind another's line
	last     uint64      // of its block, once that is known
	awaited  uint64      // the lowest position of those who wait for it, or 0
	done     chan struct{}
}

// begin returns a question that may bring a position's block, if the caller may wait, and otherwise the caller's own.
func (qs *questions) begin(position uint64, line ReceiptLine, mayWait bool) (q *question, own bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	reach := qs.reach
	if !qs.answered {
		reach = firstReach
	}
	for _, q := range qs.open {
		near := max(q.position, position)-min(q.position, position) < reach && (q.last == 0 || position <= q.last)
		if mayWait && near && q.line == line {
			if q.awaited == 0 || position < q.awaited {
				q.awaited = position
			}
			return q, false
		}
	}
	q = &question{position: position, line: line, done: make(chan struct{})}
	qs.open = append(qs.open, q)
	return q, true
}

// wantsUpdate notes a question's answer, and reports whether more is wanted of its block. Next is the caller's next position, or 0.
func (qs *questions) wantsUpdate(q *question, h *proof.Header, next uint64, inUpdate bool) bool {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q.last, qs.answered = h.Position, true; !inUpdate {
		qs.reach = 0
		return false
	}
	qs.reach = max(qs.reach/2, 2*(h.Position-q.position))
	if i := slices.Index(qs.askedOnce, h.Height); i >= 0 {
		qs.askedOnce = slices.Delete(qs.askedOnce, i, i+1)
		return true
	}
	if next != 0 && next <= h.Position || q.awaited != 0 && q.awaited <= h.Position {
		return true
	}
	qs.askedOnce = append(qs.askedOnce[max(0, len(qs.askedOnce)+1-maxAskedOnce):], h.Height)
	return false
}

// noteGone has nobody wait for another's question until one has brought a block again.
func (qs *questions) noteGone() {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.answered, qs.reach = true, 0
}

func (qs *questions) end(q *question) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.open = slices.DeleteFunc(qs.open, func(other *question) bool { return other == q })
	close(q.done)
}

// fetchReceipt returns a cutter that has a position, or else its receipt. Next is the caller's next position, or 0.
func (c *Archive) fetchReceipt(ctx context.Context, position, next uint64) (*proof.Receipt, *proof.Cutter, error) {
	line, _ := ctx.Value(lineKey{}).(ReceiptLine)
	for waits := 0; ; waits++ {
		cutter := c.blocks.find(position)
		if _, found := cutter.Cut(position); found {
			return nil, cutter, nil
		}
		if c.past.foreign.has(position) {
			return nil, nil, ErrForeignEntry
		} else if c.past.isWithheld(position) {
			return nil, nil, ErrSendersReceipt
		}
		q, own := c.questions.begin(position, line, waits < maxWaits)
		if own {
			return c.ask(ctx, q, next)
		}
		select {
		case <-q.done:
		case <-time.After(questionPatience):
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

func (c *Archive) ask(ctx context.Context, q *question, next uint64) (*proof.Receipt, *proof.Cutter, error) {
	defer c.questions.end(q)
	reply, err := c.readInLine(ctx, q.line, func(w *writer.Writer, request uint64) { w.ReceiptInLine(request, q.position, q.line) })
	if errors.Is(err, ErrForeignEntry) {
		c.past.foreign.add(reply.Foreign)
	} else if errors.Is(err, ErrSendersReceipt) {
		c.past.keepWithheld(reply.Update, c.options.Processor, q.position)
	} else if errors.Is(err, ErrGone) {
		c.questions.noteGone()
	}
	if err != nil {
		return nil, nil, err
	}
	r, p := reply.Receipt, c.options.Processor
	inUpdate := r.Proof.Leaf != nil && r.Concerns(p) || r.Proof.Run != nil && r.Processor() == p
	if !c.questions.wantsUpdate(q, &r.Proof.Header, next, inUpdate) {
		return r, nil, nil
	}
	cutter := c.blocks.find(q.position)
	if _, found := cutter.Cut(q.position); found { // another caller was quicker
		return nil, cutter, nil
	}
	fetched, header, later := make(chan *proof.Cutter, 1), r.Proof.Header.Mark(), r.Proof.Later
	go func() { fetched <- c.fetchUpdate(header, later, q.line) }()
	select {
	case cutter = <-fetched:
		if _, found := cutter.Cut(q.position); found {
			return nil, cutter, nil
		}
	case <-time.After(updatePatience):
	case <-ctx.Done():
	}
	return r, nil, nil
}

// fetchUpdate outlasts its caller's patience, since a narrow link may need longer. It returns nil if the line is fetching that
// update already, or if none comes.
func (c *Archive) fetchUpdate(header proof.Mark, later *proof.Later, line ReceiptLine) *proof.Cutter {
	key := [2]any{header.Height, line}
	if _, already := c.questions.updates.LoadOrStore(key, nil); already {
		return nil
	}
	defer c.questions.updates.Delete(key)
	ctx, cancel := context.WithTimeout(c.running, linePatience)
	defer cancel()
	reply, _ := c.readInLine(ctx, line, func(w *writer.Writer, request uint64) { w.UpdateInLine(request, header, line) })
	if reply.Update == nil {
		return nil
	}
	return c.blocks.add(reply.Update, later, c.Roster())
}
