package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file submits entries whose memos must be encrypted. A retry is encrypted to the same bytes, so the writer knows it
// again. But keys change, and the first copy may have been logged raw. So a conflict stands only once the texts have been compared.

// ErrMemoUnread says that an entry's key is logged, and that the logged memo could not be fetched or decrypted to tell a retry from
// a conflict. The result is Pending, and the entry is not logged again. Lookup gives the first result.
var ErrMemoUnread = errors.New("a key is logged with a memo that this client cannot read; see Options.MemoKeys")

const (
	// askEvery is how often a submission that cannot be encrypted yet tries again.
	askEvery = 50 * time.Millisecond
	// comparePatience bounds the fetching of one submission's first copies.
	comparePatience = 2 * time.Minute
)

// blankMemo stands in for a memo that has not been encrypted yet. The whole of it is too long for an entry.
var blankMemo = ledger.Memo(make([]byte, ledger.MaxMemo+MemoOverhead))

// letters is one submission with memos.
type letters struct {
	*Client
	given  []ledger.Entry // with their texts
	answer func(index int, result Result)

	// Only the loop uses these, until nothing is left.
	left      int // without a result from the writer
	conflicts []conflict
}

type conflict struct {
	index int
	Result
}

func (c *Client) submitWithMemos(of *Backlog, by *commitment, entries []ledger.Entry, answer func(int, Result)) error {
	if _, err := c.OwnMemoKeys(); err != nil {
		return err
	}
	s := &letters{Client: c, answer: answer, left: len(entries)}
	sent := slices.Clone(entries)
	for i := range sent {
		if sent[i].Body = bytes.Clone(sent[i].Body); hasText(&sent[i]) {
			sent[i].Memo = blankMemo[:min(len(sent[i].Memo)+MemoOverhead, len(blankMemo))]
		}
	}
	if err := writer.CheckEntries(c.options.Processor, sent); err != nil {
		return fmt.Errorf("%w, counting the %d that encryption adds to each", err, MemoOverhead)
	}
	return c.inbox.putPrepared(c.clock.now(), of, by, sent, s.hear, func() bool {
		s.given = slices.Clone(entries)
		return s.encryptAll(atOnce(), sent) == nil
	}, func() bool { return s.encryptLater(sent) })
}

// atOnce returns a context under which a read gives only what is at hand.
func atOnce() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// hasNoReader reports whether an entry's other party is known to be on the roster without a memo key.
func (c *Client) hasNoReader(e *ledger.Entry) bool {
	other, err := c.otherParty(atOnce(), e)
	return err == nil && slices.Equal(c.MemoKeys(other), []keys.MemoPublic{{}})
}

// encryptLater tries until it succeeds or the client stops.
func (s *letters) encryptLater(sent []ledger.Entry) bool {
	for pause := askEvery; s.encryptAll(s.running, sent) != nil; pause = min(2*pause, time.Second) {
		select {
		case <-time.After(pause):
		case <-s.running.Done():
			s.later(func() {
				for i := range s.given {
					s.answer(i, Result{Key: s.given[i].Key})
				}
			})
			return false
		}
	}
	return true
}

// encryptAll gives each entry its memo, for the other party's present key: a former one may have been stolen. If that party
// has no sound key, or is not on the roster, the memo is for this processor alone. A refusal would let a payee turn answers into errors.
func (s *letters) encryptAll(ctx context.Context, sent []ledger.Entry) error {
	if s.Progress().State == Learning { // its roster may be an old one
		return ErrPending
	}
	if err := s.awaitKeys(ctx); err != nil {
		return err
	}
	own, err := s.OwnMemoKeys()
	if err != nil {
		return err
	}
	for i := range s.given {
		if !hasText(&s.given[i]) {
			continue
		}
		memo, err := s.memoFor(ctx, &s.given[i], own[0], s.Roster().Protocol)
		if err != nil {
			return err
		}
		sent[i].Memo = memo
	}
	return nil
}

func (c *Client) memoFor(ctx context.Context, e *ledger.Entry, own *keys.MemoPrivate, protocol ledger.Protocol) (ledger.Memo, error) {
	other, err := c.otherParty(ctx, e)
	if err != nil {
		return "", err
	}
	if memo, err := c.encrypt(e, own, append(c.MemoKeys(other), own.Public())[0], protocol); err == nil {
		return memo, nil
	}
	return c.encrypt(e, own, own.Public(), protocol)
}

// awaitKeys waits for the present memo keys, unless every memo is a retry under a logged key. Those are not sent again, so they
// get their first results even while the log is stalled.
func (s *letters) awaitKeys(ctx context.Context) error {
	if err := s.AwaitPresentMemoKeys(atOnce()); err == nil || ctx.Err() != nil {
		return err
	}
	var withText []ledger.Key
	for i := range s.given {
		if hasText(&s.given[i]) {
			withText = append(withText, s.given[i].Key)
		}
	}
	known, _ := s.Known(ctx, withText...) // after an error, none is
	if slices.ContainsFunc(withText, func(key ledger.Key) bool { return known[key].Status != Committed }) {
		return s.AwaitPresentMemoKeys(ctx)
	}
	return nil
}

// otherParty returns a transfer's payee, or the payer of the hold that an entry answers. If there is no such hold, it is this processor.
func (c *Client) otherParty(ctx context.Context, e *ledger.Entry) (ledger.ProcessorID, error) {
	if !e.Kind.Resolves() {
		return e.To.Processor, nil
	}
	hold, err := c.eventAt(ctx, e.Resolves)
	if errors.Is(err, ErrUnavailable) { // a hold can outlast its block
		var open Holds
		if open, err = c.Holds(ctx, 0, e.Resolves-1, 1); len(open.Holds) > 0 && open.Holds[0].Position == e.Resolves {
			return open.Holds[0].From.Processor, nil
		}
	}
	if hold.Outcome != ledger.Held {
		return c.options.Processor, err
	}
	return hold.From.Processor, nil
}

// hear takes a result from the writer.
func (s *letters) hear(i int, result Result) {
	if result.Status == Conflict && result.Position != 0 && hasText(&s.given[i]) {
		s.conflicts = append(s.conflicts, conflict{i, result})
	} else {
		s.answer(i, result)
	}
	if s.left--; s.left == 0 && len(s.conflicts) > 0 {
		s.inbox.asides.Go(s.compareAll)
	}
}

func (s *letters) compareAll() {
	ctx, cancel := context.WithTimeout(s.running, comparePatience)
	defer cancel()
	positions := make([]uint64, len(s.conflicts))
	for n := range s.conflicts {
		positions[n] = s.conflicts[n].Position
	}
	for n := range s.conflicts {
		c := &s.conflicts[n]
		if s.isLoggedUntagged(ctx, s.given[c.index]) {
			c.Status = Committed
			continue
		}
		first, _ := s.loggedAt(ctx, c.Position, positions[n+1:]...) // it is zero after an error
		_ = s.AwaitMemoKeys(ctx, c.Position)                        // without them it stays unread
		if s.OpenMemo(&first); first.RawMemo && isMarked(first.Memo) && s.recognises(first.Memo, &s.given[c.index]) {
			first.Memo, first.RawMemo = s.given[c.index].Memo, false
		}
		c.Status = statusOfCopy(s.given[c.index], &first)
	}
	s.later(func() {
		for _, c := range s.conflicts {
			s.answer(c.index, c.Result)
		}
	})
}

// isLoggedUntagged reports whether the index has an entry with the memo that it would have got before protocol 5. That needs no old block.
func (c *Client) isLoggedUntagged(ctx context.Context, e ledger.Entry) bool {
	own, err := c.OwnMemoKeys()
	if r := c.Roster(); err != nil || r.Protocol < ledger.Protocol5 || r.Genesis.Protocol >= ledger.Protocol5 {
		return false
	}
	answer := make(chan bool, 1)
	if e.Memo, err = c.memoFor(atOnce(), &e, own[0], ledger.Protocol4); err != nil || c.post(ctx, func(l *loop) { answer <- l.writer.IsLogged(&e) }) != nil {
		return false
	}
	logged, _ := await(ctx, c.session, answer) // after an error, the first copy is fetched
	return logged
}

// statusOfCopy compares an entry with the one that has its key, whose memo has been opened.
func statusOfCopy(e ledger.Entry, first *ledger.Logged) Status {
	if first.Position == 0 {
		return Pending
	}
	if e.Equal(&first.Entry) {
		return Committed
	}
	unread := first.RawMemo && isMarked(first.Memo) && len(first.Memo) == len(e.Memo)+MemoOverhead
	if e.Memo = first.Memo; unread && e.Equal(&first.Entry) {
		return Pending
	}
	return Conflict
}

// later has the client's own goroutine give some answers, even if it is stopping.
func (c *Client) later(answer func()) {
	c.undo(func(*loop) { answer() })
	c.tell(func(*loop) {}) // to wake it
}

// finish answers for all that a stopped client had accepted, wherever it is.
func (l *loop) finish() {
	l.inbox.close()
	l.inbox.asides.Wait() // for those that put mail
	l.abandon()
	l.inbox.asides.Wait() // for those that its answers have begun
	l.mu.Lock()
	undos := l.undos
	l.mu.Unlock()
	for _, undo := range undos {
		undo(l)
	}
}
