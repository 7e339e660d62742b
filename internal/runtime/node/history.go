package node

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxRequests is how many of a connection's requests may wait. More are refused as Busy.
	maxRequests = 256
	// maxAnswers is how many answers, of up to some megabytes each, may be in memory at once.
	maxAnswers = 12
	// An answer that has been leaving for this long gives way, with its connection, if others are waiting.
	answerPatience = 2 * time.Second
	// An answer is also given up, with its connection, after this long.
	answerTimeout = time.Minute
	// On a single thread, reading rests for restFactor times as long as it has worked: encoding and sending the
	// answer cost as much again. Only so much of one read counts, since a long one has waited for the disk.
	restFactor, maxCounted = 2, 25 * time.Millisecond
)

// historyServer answers requests for the past. It serves each connection's requests one at a time, and the
// connections in turn.
type historyServer struct {
	*node
	work    chan struct{} // a token for each goroutine that is reading the disk or building proofs
	answers chan struct{} // a token for each answer in memory

	// With one thread there is one token of work, whose holder alone uses these.
	oneThread     bool
	began, rested time.Time

	mu      sync.Mutex
	queues  map[wire.Peer][]request // present while a goroutine serves the peer
	leaving []*departure            // oldest first
}

type request struct {
	number  uint64
	message wire.Message
}

type departure struct {
	since   time.Time
	abandon context.CancelFunc
}

// served reports whether the history server answers m, and if so its request number.
func served(m wire.Message) (uint64, bool) {
	if m, ok := m.(*wire.GetReceipt); ok {
		return m.Request, true
	}
	return catchup.Serves(m)
}

func (s *historyServer) start(n *node) {
	s.node, s.queues, s.oneThread = n, map[wire.Peer][]request{}, runtime.GOMAXPROCS(0) == 1
	s.work, s.answers = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), make(chan struct{}, maxAnswers)
}

func (s *historyServer) queue(from wire.Peer, number uint64, m wire.Message) {
	if !s.add(from, request{number, m}) {
		s.refuse(from, number, wire.Busy, "too many requests at once")
	}
}

func (s *historyServer) add(from wire.Peer, r request) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting, active := s.queues[from]
	if len(waiting) >= maxRequests {
		return false
	}
	s.queues[from] = append(waiting, r)
	if !active {
		go s.attend(from)
	}
	return true
}

func (s *historyServer) attend(peer wire.Peer) {
	var err error
	for {
		s.mu.Lock()
		waiting := s.queues[peer]
		if len(waiting) == 0 || err != nil { // after an error, the connection that asked is gone
			delete(s.queues, peer)
			s.mu.Unlock()
			return
		}
		r := shift(&waiting)
		s.queues[peer] = waiting
		s.mu.Unlock()
		err = s.serve(peer, r)
	}
}

func (s *historyServer) serve(to wire.Peer, r request) error {
	// Validators are answered even so: after a blackout nobody is current, and they check all they get.
	if to.Role != wire.Validator && s.feed.awaitCurrent(s.ctx) == nil {
		return s.answer(s.ctx, to, refusal(r.number, errNotCurrent))
	}
	if err := s.beginAnswer(); err != nil {
		return err
	}
	defer func() { <-s.answers }()
	if err := s.beginWork(s.ctx); err != nil {
		return err
	}
	answer := s.read(to, r)
	s.endWork()

	ctx, cancel := context.WithTimeout(s.ctx, answerTimeout)
	d := &departure{time.Now(), cancel}
	s.mu.Lock()
	s.leaving = append(s.leaving, d)
	s.mu.Unlock()
	defer s.depart(d)
	return s.answer(ctx, to, answer)
}

func (s *historyServer) depart(d *departure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d.abandon()
	s.leaving = slices.DeleteFunc(s.leaving, func(other *departure) bool { return other == d })
}

// beginAnswer waits for room. Peers that ask and do not read cannot keep it from others for long.
func (s *historyServer) beginAnswer() error {
	select {
	case s.answers <- struct{}{}:
		return nil
	default:
	}
	waiting, cancel := context.WithCancel(s.ctx)
	defer cancel()
	go func() { // apart from the wait below, which would otherwise lose its place in line
		for ticks := time.Tick(answerPatience / 4); waiting.Err() == nil; <-ticks {
			s.mu.Lock()
			if len(s.leaving) > 0 && time.Since(s.leaving[0].since) > answerPatience {
				shift(&s.leaving).abandon()
			}
			s.mu.Unlock()
		}
	}()
	select {
	case s.answers <- struct{}{}:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// beginWork takes one of the few places for heavy work, and then gives way for a moment if the loop or
// the WAL writer is behind, or has to share its thread with that work.
func (s *historyServer) beginWork(ctx context.Context) error {
	select {
	case s.work <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.inbox.size() > senderMessages || s.wal.size() > maxBacklog/4 {
		time.Sleep(maxTurn)
	}
	if s.oneThread {
		if owed := time.Until(s.rested); owed > breather { // short rests add up until one is worth a timer
			time.Sleep(owed)
		}
		if s.began = time.Now(); s.rested.Before(s.began) {
			s.rested = s.began
		}
	}
	return nil
}

func (s *historyServer) endWork() {
	if s.oneThread {
		s.rested = s.rested.Add((1 + restFactor) * min(time.Since(s.began), maxCounted))
	}
	<-s.work
}

func (s *historyServer) read(from wire.Peer, r request) wire.Message {
	h := s.feed.latest()
	m, ok := r.message.(*wire.GetReceipt)
	if !ok {
		return catchup.Serve(overlay{s.store, h}, from, r.message)
	}
	receipt, err := s.receipt(h, m.Position)
	if err != nil {
		return refusal(r.number, err)
	}
	return &wire.Receipt{Request: r.number, Receipt: receipt}
}

func (s *historyServer) receipt(h *head, position uint64) (*proof.Receipt, error) {
	if position > h.books.Position {
		return nil, catchup.ErrFuture
	}
	history := h.books.Roster.Amendments
	if i := slices.IndexFunc(h.recent, func(r recent) bool { return r.block.Header.Position >= position }); i >= 0 {
		// The oldest block in memory may begin after the position, which the disk then has.
		if receipt, err := h.recent[i].prover().Receipt(position, history); err == nil {
			return receipt, nil
		}
	}
	height, err := s.store.HeightOf(position)
	if err != nil {
		return nil, err
	}
	block, err := s.store.Block(height)
	if err != nil {
		return nil, err
	}
	return proof.NewProver(block).Receipt(position, history)
}
