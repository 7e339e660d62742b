package follow

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Witness holds the fleet to every header that the Writer knows of: the head, the stored cursors, the last seal and the anchor's.
// It ends the Writer on proof of a log that lacks one. Both were sealed, so only people can say which stands.
type Witness struct {
	env     *env.Env
	head    *Head
	fetcher *Fetcher
	stored  func() [2]env.Cursor // the index's and the feed's

	keeper  env.SealKeeper // nil if the index is none
	seal    *proof.Sealed  // the highest that has been verified, in this run or an earlier one; nil if there is none
	place   chain.Place    // of that seal
	movedAt time.Time      // when a block last came
	seen    env.Sighting   // if there is no keeper; see word.go

	recent  *proof.Header // see Recent
	started time.Time

	probes map[ledger.ValidatorID]*probe
	fellow fellow
	showing
	objecting
	watching
}

// probe is a question for a validator's own last header.
type probe struct {
	Request
	askedAt    time.Time
	amendments []*ledger.Amendment // as it showed them
}

// NewWitness begins with the seal that the index has kept.
func (f *Fetcher) NewWitness(stored func() [2]env.Cursor) *Witness {
	w := &Witness{env: f.env, head: f.peers.head, fetcher: f, stored: stored, probes: map[ledger.ValidatorID]*probe{}}
	w.shown, w.invited, w.started = map[ledger.ValidatorID]bool{}, map[ledger.ValidatorID]bool{}, f.env.Now
	w.abridged = map[ledger.ValidatorID]bool{}
	if w.keeper, _ = f.env.Config.Index.(env.SealKeeper); w.keeper != nil {
		if w.seal = w.keeper.LastSeal(); w.seal != nil {
			w.place = chain.PlaceOf(&w.seal.Header)
		}
	}
	return w
}

// Keep takes the last seal of some blocks that have been learnt, before anything is answered from them.
func (w *Witness) Keep(s *proof.Sealed, verified bool) {
	w.movedAt = w.env.Now
	if !verified || s.Header.Height <= w.place.Height {
		return
	}
	if w.stopsForFellow(s) {
		return
	}
	w.seal, w.place = s, chain.PlaceOf(&s.Header)
	clear(w.shown)
	if w.keeper != nil {
		w.env.Stop(w.keeper.KeepSeal(s)) // unless that is nil
	}
}

// followed returns the places that this Writer, or an earlier one, has reached by following a log. Some may be zero.
func (w *Witness) followed() (places [4]chain.Place) {
	stored := w.stored()
	for i, at := range [...]env.Cursor{stored[0], stored[1], w.head.cursor} {
		if w.env.Witnessed(at) {
			places[i] = chain.Place{Mark: at.Mark(), Time: at.Time}
		}
	}
	places[3] = w.place
	return places
}

func (w *Witness) held() []chain.Place {
	followed := w.followed()
	return append(followed[:], chain.Place{Mark: w.env.Config.KnownSince})
}

// highest returns the last place that has been followed to.
func (w *Witness) highest() (top chain.Place) {
	for _, p := range w.followed() {
		if p.Height > top.Height {
			top = p
		}
	}
	return top
}

// excluder returns a place that shows a header to be of another log.
func (w *Witness) excluder(h *proof.Header) (p chain.Place, found bool) {
	for _, p := range w.held() {
		if p.Excludes(h) {
			return p, true
		}
	}
	known, since := w.env.Config.Known, w.env.Config.KnownSince
	return chain.Place{Mark: since}, since.Height > 0 && h.Height > since.Height && h.Roster != known.Hash && known.Former(h.Roster) != nil
}

func (w *Witness) stop(p chain.Place, rival *proof.Sealed) {
	for ordered := range w.head.newest.Orders() { // a position tells even where no seal names a roster that the order knows
		if order := ordered.Order(); p.Time != 0 && p.Height > order.Height && p.Position < ordered.Skipped() {
			w.stopForOrder(order, w.highest())
			return
		}
	}
	holder, h := "this one", &rival.Header
	if p.Time == 0 {
		holder = "its anchor"
	}
	w.env.Stop(&chain.Fork{Held: p, Seal: w.seal, Rival: rival, Err: fmt.Errorf(
		"%w: %s has header %v at height %d and position %d, but they have sealed header %v at height %d and position %d, at %v, "+
			"so committed entries may be missing from it", env.ErrContradicted, holder, p.Header, p.Height, p.Position,
		h.Hash(), h.Height, h.Position, time.Unix(0, h.Time).UTC().Truncate(time.Second))})
}

// Review ends the Writer if the newest roster has a restart order that gives up the last seal.
func (w *Witness) Review() {
	if w.seal == nil {
		return
	}
	if order, found := w.seal.Header.GivenUp(w.head.newest); found {
		w.stopForOrder(order, w.place)
	}
}

func (w *Witness) stopForOrder(order ledger.Restart, reached chain.Place) {
	w.env.Stop(fmt.Errorf("%w: operators have restarted the log after position %d, at height %d, and this client had come to position %d, "+
		"at height %d, so what was committed between those is lost", env.ErrContradicted, order.Position, order.Height, reached.Position, reached.Height))
}

// OnBlock judges the block that the head has moved to. If it holds a nonce of this Writer's, nothing that is held can be above it.
func (w *Witness) OnBlock(s *proof.Sealed, present bool) {
	if p, found := w.excluder(&s.Header); found {
		w.stop(p, s)
	} else if !w.stopsForFellow(s) && present {
		for _, p := range w.held() {
			if p.Height > s.Header.Height {
				w.stop(p, s)
			}
		}
	}
}

// OnHearsay judges a header that nothing vouches for but its seal, which is not checked yet. It returns false if that is a forgery.
func (w *Witness) OnHearsay(s *proof.Sealed) (honest bool) {
	p, found := w.excluder(&s.Header)
	if found && !w.proves(s) {
		return false
	} else if found {
		w.stop(p, s)
	}
	return true
}

// proves reports whether a seal would make a receipt good. Retired keys cannot make such a one, or their thief could stop everyone.
func (w *Witness) proves(s *proof.Sealed) bool {
	sealer, trust := w.head.former(s.Header.Roster), proof.Trust{Roster: w.head.newest, AsOf: w.env.Now}
	return sealer != nil && trust.Confirms(s, sealer, w.env.Now) == nil && s.Verify(w.env.Config.Scheme, sealer) == nil
}

func (w *Witness) silent() bool { return w.env.Now.Sub(w.movedAt) >= w.env.LongestSilence() }

// OnRoutes asks a validator for its last header if the trust needs one, or if it seems to be behind while no block comes. A shorter
// log sends no update.
func (w *Witness) OnRoutes(from ledger.ValidatorID, m *wire.Routes) {
	behind := w.silent() && (m.Height < w.highest().Height || len(m.Amendments) < len(w.head.newest.Amendments))
	if m.Height == 0 || !behind && (m.Height <= w.head.cursor.Height || !w.trustAges()) {
		return
	}
	if last := w.probes[from]; last != nil && w.env.Now.Sub(last.askedAt) < w.env.LongestSilence() {
		return
	}
	p := &probe{askedAt: w.env.Now, amendments: m.Amendments}
	w.probes[from] = p
	w.fetcher.Open(&p.Request)
	w.fetcher.Ask(&p.Request, from, w.question(m.Height)(p.Number()))
}

func (w *Witness) question(height uint64) func(request uint64) wire.Message {
	return func(request uint64) wire.Message {
		return &wire.GetUpdates{Request: request, Processor: w.env.Config.Processor, From: height, Count: 1}
	}
}

// OnUpdates takes the answer to such a question, and ignores any other.
func (w *Witness) OnUpdates(from ledger.ValidatorID, m *wire.Updates) {
	if p := w.probes[from]; p != nil && p.Number() == m.Request && p.Awaits(from) && len(m.Updates) > 0 {
		p.Hear(from, nil)
		if s := &m.Updates[0].Sealed; w.OnHearsay(s) && w.trustAges() && w.renews(s, p.amendments) {
			w.recent = new(s.Header)
		}
		p.amendments = nil
	}
}

// Recent returns a header beyond the head which shows that the newest roster's keys were still in force, or nil. Old blocks
// renew no trust, and reading them may take longer than the trust period.
func (w *Witness) Recent() *proof.Header { return w.recent }

// trustAges reports whether such a header is wanted. A liar's old one does not put off the next.
func (w *Witness) trustAges() bool {
	latest := w.head.cursor.Time
	if w.recent != nil {
		latest = max(latest, w.recent.Time)
	}
	return min(w.env.Now.Sub(w.started), w.env.Now.Sub(time.Unix(0, latest))) > proof.Trust{Roster: w.head.newest}.SaveEvery()
}

func (w *Witness) renews(s *proof.Sealed, amendments []*ledger.Amendment) bool {
	if w.recent != nil && s.Header.Time <= w.recent.Time {
		return false
	}
	newest, scheme := w.head.newest, w.env.Config.Scheme
	shown, err := newest.Follow(scheme, amendments)
	if err != nil {
		return false
	}
	sealer := chain.RosterOf(shown, &s.Header)
	return sealer.DescendsFrom(newest) && sealer.Upholds(newest) && sameOperators(sealer, newest) && s.Verify(scheme, sealer) == nil
}
