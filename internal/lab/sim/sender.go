package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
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
}

// awaited is a bundle that is resent until it is sealed.
type awaited struct {
	bundle *ledger.Bundle
	sent   time.Duration
	epoch  uint64 // in which it was last sent
	since  uint64 // the height of the log when it was first sent, or the calm began
}

func newSender(w *world, p ledger.ProcessorID) *sender {
	s := &sender{w: w, writer: w.secrets.Writer(p, 1)}
	s.host = w.addHost("sender", wire.Peer{Role: wire.Processor, ID: uint16(p), Connection: 1}, w.random.IntN(len(oneWay)))
	s.await(s.writer.Swap)
	w.every(round/4, s.resend)
	w.every(pick(w.random, round, 2*round, 10*round), s.offer)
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
		s.submit(s.sign(), s.anyone())
	case 1:
		s.submit(pick(w.random, s.logged...), s.anyone())
	case 2:
		s.submit(w.forge(bundle), s.anyone())
	}
	return true
}

func (s *sender) sign() *ledger.Bundle {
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

func (s *sender) anyone() ledger.ValidatorID {
	return pick(s.w.random, s.w.referee.head().Books.Roster.Fleet...)
}

func (s *sender) submit(bundle *ledger.Bundle, to ...ledger.ValidatorID) {
	message := &wire.Submit{Bundles: []*ledger.Bundle{bundle}}
	for _, id := range to {
		s.w.send(s.host, wire.Envelope{To: wire.ToValidator(id), Message: message})
	}
}

func (s *sender) await(bundle *ledger.Bundle) {
	at := s.w.referee.head().Epoch
	s.pending = append(s.pending, &awaited{bundle, s.w.now, at.Plan.Epoch, s.w.referee.height()})
	owner := s.w.ownerOf(bundle.ID, at.Plan.Epoch)
	s.submit(bundle, at.Plan.Committees[owner].Leader(at.Views[owner]))
}

func (s *sender) resend() bool {
	plan := s.w.referee.head().Epoch.Plan
	s.pending = slices.DeleteFunc(s.pending, func(a *awaited) bool {
		height, logged := s.w.referee.model.bundles[a.bundle.ID]
		if logged {
			s.logged = append(s.logged, a.bundle)
		} else {
			height = s.w.referee.height()
		}
		if s.w.calm && height > a.since {
			s.w.checkCensorship(a.bundle.ID, a.since, height)
		}
		if !logged && (a.epoch != plan.Epoch || s.w.now-a.sent > 3*round) {
			a.epoch, a.sent = plan.Epoch, s.w.now
			s.submit(a.bundle, plan.Committees[s.w.ownerOf(a.bundle.ID, plan.Epoch)].Members...)
		}
		return logged
	})
	return true
}

// ownerOf returns the first of the committees that own a bundle's bucket in an epoch.
func (w *world) ownerOf(id ledger.BundleID, epoch uint64) int {
	return w.founding.Genesis.Params.LaneOf(id, epoch)
}
