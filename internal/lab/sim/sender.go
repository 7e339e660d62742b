package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sender is a processor without the client library. It reads the referee's log, so its waits measure
// the validators alone, and it does what the library never would: it sends rival bundles under one
// identity, forgeries, and bundles that were logged long ago.
type sender struct {
	*host
	w       *world
	writer  *testnet.Writer
	pending []*awaited
	logged  []*ledger.Bundle
	// A frugal sender keeps to the library's rules, which matter when bytes are scarce: it has each bundle in one slot
	// at a time, within its quota, and tells a whole committee only of the oldest.
	frugal  bool
	perjure perjury // nil if it is honest about what it has seen
}

// awaited is a bundle that is resent until it is sealed.
type awaited struct {
	bundle *ledger.Bundle
	round  uint64 // for which it is booked
	sent   time.Duration
	epoch  uint64 // in which it was last sent
	// The log had this height, at this time, when the bundle was first sent or the calm began.
	height uint64
	since  time.Duration
}

func newSender(w *world, p ledger.ProcessorID) *sender {
	s := &sender{w: w, writer: w.secrets.Writer(p, 1)}
	s.host = w.addHost("sender", wire.Peer{Role: wire.Processor, ID: uint16(p), Connection: 1}, w.random.IntN(len(oneWay)))
	s.host.inquired = s.observe
	s.knock()
	s.await(s.writer.Swap)
	w.every(beat/4, s.resend)
	w.every(pick(w.random, beat, 2*beat, 10*beat), s.offer)
	return s
}

// ready reports whether its generation has begun.
func (s *sender) ready() bool { return len(s.logged) > 0 }

func (s *sender) offer() bool {
	w := s.w
	if w.closing || !s.ready() {
		return !w.closing
	}
	bundle := s.sign()
	s.await(bundle)
	switch w.random.IntN(12) {
	case 0:
		s.writer.Next--
		s.stray(s.sign())
	case 1:
		s.stray(pick(w.random, s.logged...))
	case 2:
		s.stray(w.forge(bundle))
	}
	return true
}

func (s *sender) sign() *ledger.Bundle {
	if s.writer.Processor == ledger.Authority {
		var entries []ledger.Entry
		if s.w.orders != nil {
			entries = s.w.orders()
		}
		return s.writer.Bundle(append(entries, s.w.order())...)
	}
	entries := make([]ledger.Entry, 1+s.w.random.IntN(3))
	for i := range entries {
		entries[i] = s.w.transfer(s.writer.Processor)
	}
	return s.writer.Bundle(entries...)
}

// forge returns a bundle with the identity of another, and an entry that its processor never offered.
func (w *world) forge(original *ledger.Bundle) *ledger.Bundle {
	theft := ledger.Entry{Key: ledger.KeyOf(w.random.Uint64()), To: ledger.Account{Processor: 1, Index: 7}, Amount: 1}
	forged := &ledger.Bundle{Label: original.Label, Payload: theft.Append(nil)}
	forged.ID.Number = max(1, forged.ID.Number)
	forged.Count, forged.Root = 1, ledger.RunTree([][]byte{forged.Payload}).Root()
	return forged
}

// stray sends a bundle once: to the leader of some slot that could take it, or to anyone.
func (s *sender) stray(bundle *ledger.Bundle) {
	w := s.w
	round, _, leader := s.nextSlot(bundle.ID, uint64(w.random.IntN(3)))
	if w.chance(0.3) {
		round, leader = pick(w.random, 0, round), pick(w.random, w.referee.head().Books.Roster.Fleet...)
	}
	s.submit(bundle, round, leader)
}

// submit books a bundle for a round or, with round 0, asks that it be watched.
func (s *sender) submit(bundle *ledger.Bundle, round uint64, to ...ledger.ValidatorID) {
	message := &wire.Submit{Round: round, Bundles: []*ledger.Bundle{bundle}}
	for _, id := range to {
		s.w.send(s.host, wire.Envelope{To: wire.ToValidator(id), Message: message})
	}
}

// nextSlot returns the first slot that a bundle can reach, or so many rounds later.
func (s *sender) nextSlot(id ledger.BundleID, later uint64) (round uint64, committee *proof.Committee, leader ledger.ValidatorID) {
	// The last header took about a beat to be sealed, which with the way to the leader is allowed for.
	head, params := s.w.referee.head(), s.w.params()
	at := head.Epoch
	round = at.Round + 1 + later + uint64((s.w.now-head.at+beat+beat/2)/params.Round)
	plan := cmp.Or(at.PlanAt(round), at.Plan)
	c := params.CommitteeAt(round, params.LaneOf(id, plan.Epoch))
	return round, &plan.Committees[c], at.Leader(plan, c)
}

func (s *sender) await(bundle *ledger.Bundle) {
	r := s.w.referee
	a := &awaited{bundle: bundle, sent: s.w.now, epoch: r.head().Epoch.Plan.Epoch, height: r.height(), since: s.w.now}
	s.pending = append(s.pending, a)
	s.book(a, 0)
}

// book sends a bundle to the leader of a slot, so many rounds after the first that it can reach.
func (s *sender) book(a *awaited, later uint64) *proof.Committee {
	round, committee, leader := s.nextSlot(a.bundle.ID, later)
	for s.frugal && !s.fits(a, round) {
		later++
		round, committee, leader = s.nextSlot(a.bundle.ID, later)
	}
	a.round = round
	s.submit(a.bundle, round, leader)
	return committee
}

// fits reports whether the processor's quota leaves room for a bundle in a round.
func (s *sender) fits(a *awaited, round uint64) bool {
	work, params := a.bundle.Work(), s.w.params()
	for _, other := range s.pending {
		if other != a && other.round == round && params.LaneOf(other.bundle.ID, 0) == params.LaneOf(a.bundle.ID, 0) {
			work += other.bundle.Work()
		}
	}
	return work <= int(s.w.founding.Genesis.Quota.BatchWork)
}

// resend books each overdue bundle again, and tells the whole committee of it.
func (s *sender) resend() bool {
	w, at := s.w, s.w.referee.head().Epoch
	s.pending = slices.DeleteFunc(s.pending, func(a *awaited) bool {
		if w.calm {
			w.checkCensorship(a)
		}
		_, logged := w.referee.model.bundles[a.bundle.ID]
		if logged {
			s.logged = append(s.logged, a.bundle)
		}
		return logged
	})
	for i, a := range s.pending {
		overdue := a.epoch != at.Plan.Epoch || w.now-a.sent > 3*beat
		switch {
		case overdue && (!s.frugal || i == 0):
			a.epoch, a.sent = at.Plan.Epoch, w.now
			s.submit(a.bundle, 0, s.book(a, uint64(w.random.IntN(int(w.params().Cycle())))).Members...)
		case s.frugal && a.round <= at.Round:
			s.book(a, 0)
		}
	}
	return true
}

// owns reports whether a committee is among those that own a bundle's bucket in an epoch.
func (w *world) owns(instance proof.Instance, id ledger.BundleID) bool {
	return w.params().LaneOf(id, instance.Term) == w.params().Lane(int(instance.Committee))
}

// awaited returns the bundles that the senders are waiting for.
func (w *world) awaited() []*awaited {
	if w.authority == nil {
		return w.sender.pending
	}
	return slices.Concat(w.sender.pending, w.authority.pending)
}
