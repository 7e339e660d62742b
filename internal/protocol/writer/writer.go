// Package writer is the pure logic of a processor's client: inputs and the time go in, and messages and
// answers come out. Package client runs it over sockets, and the simulator over its own network.
//
// # Following
//
// A Writer follows two validators at once (sources.go) and believes neither. Each block's update proves,
// against the sealed header, that it holds all of the processor's news (follow.go). The updates fill the
// index of keys, and give every answer (learn.go). A nonce that comes back sealed shows that the Writer
// has reached the present (fresh.go).
//
// # At most once
//
// Validators log a bundle's identity once; it is the Writer that logs a key once. It bundles only while
// it holds the processor's generation (generation.go), and it holds that only from seeing its own swap in
// the log. At that point every earlier bundle is either in the index or void for ever, and nobody else
// can add a key without first swapping, which voids this Writer's bundles in turn. So a key that is in
// neither the index nor the pending set is new (entries.go). Within a generation an entry goes into one
// bundle only, and a retry is the same bytes again (send.go). An entry that has been bundled cannot be
// called back, so a submission cannot be cancelled.
//
// With a horizon, the index forgets old keys, and the Writer refuses any key that it might have forgotten
// (horizon.go). It then need not learn the log from genesis (seek.go).
//
// # Steering
//
// A bundle's number decides its bucket, which has one slot in every round. The Writer learns from leaders' answers when
// a bundle must leave to make a slot, cuts it just then, and goes round committees that are stalled (routes.go).
//
// # Reads
//
// Lookups, balances and receipts (reads.go) are at or after the last verified header, which is at or
// after everything that the Writer has reported. None rests on a validator's word: balances come from a mirror
// of the processor's own accounts (mirror.go), and profiles are checked against that mirror's hashes.
package writer

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Writer acts for one processor. It is not safe for concurrent use.
type Writer struct {
	config Config
	params ledger.Params
	// unit measures all patience: a round, but not less than a wide-area network needs.
	unit    time.Duration
	secrets *rand.ChaCha8
	random  *rand.Rand

	now      time.Time
	deadline time.Time
	out      Effects
	spare    []Answer // the buffer of the last Effects, for the next but one

	log        learnt
	following  following
	fresh      freshness
	generation generation
	entries    entries
	outbox     outbox
	routes     routes
	reads      reads
	mirroring  mirroring
	pages      profilePages
	horizon    horizon

	// These outlast a restart of following.
	latestTime  int64 // the log's, when the Writer was last in the present; for a seek, it overrules the clock
	feedSkipped bool  // the next News must say so
}

// New starts a Writer, which begins by learning the log. Call Step next.
func New(now time.Time, config Config) *Writer {
	config.MaxPending = cmp.Or(config.MaxPending, DefaultMaxPending)
	w := &Writer{config: config, params: config.Founding.Genesis.Params, now: now, secrets: rand.NewChaCha8(config.Seed)}
	w.unit = max(w.params.Round, 200*time.Millisecond)
	w.random = rand.New(rand.NewChaCha8(w.secret()))
	w.generation.keys = []*keys.Private{config.Key}
	w.entries = entries{first: newFirstAskers(config.Seed), again: map[ledger.Key][]asker{}, parked: map[ledger.Key][]parked{}}
	w.routes = newRoutes(w.params)
	w.following.shunned = map[ledger.ValidatorID]time.Time{}
	w.log.indexed, w.log.newest = config.Index.Cursor(), config.Founding
	if config.Feed != nil {
		w.log.fed = *config.Feed
	}
	w.mirroring.wanted = config.Accounts
	w.horizon.length, w.latestTime = config.Horizon, math.MaxInt64
	w.resume()
	return w
}

// Receive handles a message from a validator.
func (w *Writer) Receive(now time.Time, from ledger.ValidatorID, m wire.Message) {
	w.now = now
	switch m := m.(type) {
	case *wire.Routes:
		w.onRoutes(from, m)
	case *wire.Booking:
		w.onBooking(from, m)
	case *wire.Update:
		w.onUpdate(from, &m.Update)
	case *wire.Manifest:
		w.onReadAnswer(from, m.Request, m)
	case *wire.Chunk:
		w.onReadAnswer(from, m.Request, m)
	case *wire.Updates:
		w.onReadAnswer(from, m.Request, m)
	case *wire.Page:
		w.onReadAnswer(from, m.Request, m)
	case *wire.Receipt:
		w.onReadAnswer(from, m.Request, m)
	case *wire.Refusal:
		if m.Request != 0 {
			w.onReadAnswer(from, m.Request, m)
		} else if s := w.source(from); s != nil {
			w.drop(s, m.Error())
		}
	}
}

// Link is a hint that the connection to a validator has just been made, or has broken or been refused.
func (w *Writer) Link(now time.Time, peer ledger.ValidatorID, up bool) {
	w.now = now
	if s := w.source(peer); s != nil && !up {
		w.drop(s, "the connection is down")
	} else if s != nil && (s.heard || w.routes.down[peer]) { // a new connection knows of no Follow
		w.follow(s)
	}
	if up && w.routes.down[peer] {
		delete(w.routes.down, peer)
	} else if !up && !w.routes.down[peer] {
		w.routes.down[peer], w.routes.changed = true, true
	}
	if !up {
		w.onReadsLinkDown(peer)
	}
}

// Step acts on the inputs so far and on the time. Call it after one or more inputs, and at the deadline
// that it last returned.
func (w *Writer) Step(now time.Time) (effects Effects, deadline time.Time) {
	w.now, w.deadline = now, now.Add(5*w.unit)
	w.entries.forgetTold()
	w.file()
	if w.log.seek != nil {
		w.log.seek.step()
	}
	w.stepRuns()
	for _, early := range w.horizon.release(&w.log) {
		w.accept(early.request, early.entries)
	}
	w.sift()
	w.stepReleased()
	w.stepMirror()
	w.stepReads()
	w.stepSources()
	w.stepNonces()
	w.stepResends()
	w.stepGeneration()
	w.stepBundles()
	w.stepNeighbours()
	if len(w.entries.told) > 0 { // the rest of a block's work, once its answers have left
		w.after(time.Millisecond)
	}

	effects = w.out
	w.out, w.spare = Effects{Answers: w.spare[:0]}, effects.Answers
	return effects, w.deadline
}

// Progress describes the Writer.
func (w *Writer) Progress() Progress {
	at := &w.log.cursor
	p := Progress{
		Height: at.Height, Position: at.Position, Epoch: w.log.epoch, Generation: at.Tip.Generation,
		Accounts: at.Tip.Accounts, Processors: len(w.log.newest.Processors), Pending: w.entries.askers + w.horizon.waiting,
		Key: at.Tip.Key,
	}
	if w.generation.held {
		p.State = Writing
	} else if w.log.current {
		p.State = Standby
	}
	return p
}

// due reports whether t has come, and otherwise asks for a Step then.
func (w *Writer) due(t time.Time) bool {
	if !w.now.Before(t) {
		return true
	}
	if t.Before(w.deadline) {
		w.deadline = t
	}
	return false
}

// after returns the time that is d from now, and asks for a Step then.
func (w *Writer) after(d time.Duration) time.Time {
	t := w.now.Add(d)
	w.due(t)
	return t
}

func (w *Writer) send(to ledger.ValidatorID, m wire.Message) {
	w.out.Send = append(w.out.Send, wire.Envelope{To: wire.ToValidator(to), Message: m})
}

func (w *Writer) event(kind, format string, args ...any) {
	w.out.Events = append(w.out.Events, Event{kind, fmt.Sprintf(format, args...)})
}

func (w *Writer) secret() (secret [32]byte) {
	_, _ = w.secrets.Read(secret[:]) // it cannot fail
	return secret
}

// pick returns a random validator other than those given. It tries for one that has not failed lately.
func (w *Writer) pick(except ...ledger.ValidatorID) ledger.ValidatorID {
	fleet := w.log.newest.Fleet
	var id ledger.ValidatorID
	for try := range 32 {
		id = fleet[w.random.IntN(len(fleet))]
		// A link is heard to be up again only once it is used, so the down are not passed over for ever.
		failed := w.now.Before(w.following.shunned[id]) || w.routes.down[id] && try == 0
		if !slices.Contains(except, id) && (!failed || try >= 16) {
			break
		}
	}
	return id
}
