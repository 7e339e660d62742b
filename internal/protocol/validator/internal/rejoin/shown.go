package rejoin

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// If a quorum of whole machines were set back to snapshots, only a header from outside can show it: the anchor's, or one that a client
// has seen sealed. Those who sealed height S had synced block S-1, so after a blackout a quorum has that block. A validator therefore
// does not resume below S-1, and that never holds up a fleet whose disks are whole.
//
// A client's seal counts for nothing against an operator's word, a sealed nonce, or a disk that is of another log already. Otherwise
// one processor could stop, for ever, a log that the scheme has accepted in place of a lost one.

// keptSeals is how many of the first seals after a resumption are kept. The first two may complete what was voted on before.
const keptSeals = 4

// outside is what the validator has been told of the log by others than its peers.
type outside struct {
	anchor proof.Mark
	shown  *chain.Head // the highest that a client has shown; nil if there is none
	// Once it has resumed, from is where it did so, and since has the first seals after that.
	resumed bool
	from    chain.Place
	since   []*proof.Sealed
}

// lost reports whether a header that someone has seen is of blocks that this validator's log should have, and lacks.
// Every use of a client's seal or word asks this.
func (r *Rejoiner) lost(h *proof.Header) bool {
	from := r.from
	if !r.resumed {
		from = r.place()
	}
	return !r.trusted && h.Height > from.Height && !from.Excludes(h)
}

// gone reports whether a header shows more to be lost than a blackout can take.
func (r *Rejoiner) gone(h *proof.Header) bool { return h.Height > r.env.Log.Height()+1 && r.lost(h) }

// behindOutside reports whether a later block is known to have been on a quorum's disks.
func (r *Rejoiner) behindOutside() bool {
	height, by, override := r.anchor.Height, "its anchor", "move its anchors aside"
	if s := r.shownSeal(); s != nil && s.Header.Height > height && r.lost(&s.Header) {
		height, by, override = s.Header.Height, "a client or a newer validator", "restart this validator too with --trust-journal"
	}
	if height <= r.env.Log.Height()+1 {
		return false
	}
	r.wait = &Wait{For: "operators", Advice: fmt.Sprintf("a quorum is at height %d, but %s shows that height %d was sealed: going on would seal a second log; "+
		"find a disk that has those blocks or, if the scheme accepts their loss, %s", r.env.Log.Height(), by, height, override)}
	if !r.env.Now.Before(r.nextHello) {
		r.env.Event("disks_old", "%s", r.wait.Advice)
	}
	return true
}

// shownSeal returns nil once the log has retired so many of its signers' keys that it may be a thief's.
func (r *Rejoiner) shownSeal() *proof.Sealed {
	if r.shown == nil || !r.shown.Roster.DescendsFrom(r.env.Log.Roster()) && !r.shown.StandsUnder(r.env.Log.Roster()) {
		return nil
	}
	return r.shown.Sealed
}

// Later returns the roster of a seal that has been shown, while the validator is not current and its log has not come to that roster. Otherwise it is nil.
func (r *Rejoiner) Later() *ledger.Roster {
	if r.current || r.shownSeal() == nil || r.env.Log.Roster().Former(r.shown.Roster.Hash) != nil {
		return nil
	}
	return r.shown.Roster
}

func (r *Rejoiner) place() (p chain.Place) {
	if head := r.env.Log.Head(); head != nil {
		p = chain.PlaceOf(&head.Header)
	}
	return p
}

// OnShown takes a client's last seal, which comes with the latest of its amendments.
func (r *Rejoiner) OnShown(m *wire.Status) {
	if m.Head == nil || r.rejoined {
		return
	}
	h, kept := &m.Head.Header, r.shownSeal()
	news := len(r.since) < keptSeals && (kept == nil || h.Height > kept.Header.Height)
	if !r.lost(h) || !news && r.rivalOf(h) == nil {
		return
	}
	roster := r.env.Log.Roster()
	if m.Head.StandsUnder(roster) {
		roster = chain.RosterOf(roster, h)
	}
	sealer := chain.SealerFrom(r.env.Scheme, roster, m.Head, m.Amendments)
	if sealer == nil {
		return
	}
	r.shown = &chain.Head{Sealed: m.Head, Roster: sealer}
	if !r.current && r.floor != nil && sealer == r.env.Log.Roster() && r.forgot(proof.FleetOf(sealer), &m.Head.Seal) {
		r.loseFloor(&m.Head.Seal)
	}
	r.stopIfForked()
}

// rivalOf returns a seal since the resumption that is not of a header's log, or nil.
func (r *Rejoiner) rivalOf(h *proof.Header) *proof.Sealed {
	p := chain.PlaceOf(h)
	if i := slices.IndexFunc(r.since, func(s *proof.Sealed) bool { return p.Excludes(&s.Header) }); i >= 0 {
		return r.since[i]
	}
	return nil
}

// stopIfForked ends a validator that was shown the seal too late, and has helped to begin a second log. Only the seal's signers stop, who are a
// quorum. Any other may have an intact disk, and be going on with a log that operators have accepted.
func (r *Rejoiner) stopIfForked() {
	if s := r.shownSeal(); s != nil && r.signedShown() {
		if rival := r.rivalOf(&s.Header); rival != nil {
			r.env.Stop(&chain.Fork{Held: chain.PlaceOf(&s.Header), Seal: s, Rival: rival, Err: fmt.Errorf(
				"it resumed at height %d, and a client has a seal of height %d that this log cannot have", r.from.Height, s.Header.Height)})
		}
	}
}

func (r *Rejoiner) signedShown() bool {
	seat := proof.FleetOf(r.shown.Roster).Seat(r.env.Self)
	return seat >= 0 && r.shown.Seal.Signers.Has(seat)
}

// compareOutside judges a new block. One that holds this start's nonce is younger than the anchor, so it cannot be below that.
func (r *Rejoiner) compareOutside(s *proof.Sealed, hasNonce bool) {
	if hasNonce && s.Header.Height < r.anchor.Height {
		r.env.Stop(&chain.Fork{Held: chain.Place{Mark: r.anchor}, Rival: s, Err: fmt.Errorf(
			"its anchor has a header at height %d, and its peers are only now sealing height %d", r.anchor.Height, s.Header.Height)})
	}
	if r.resumed && len(r.since) < keptSeals {
		r.since = append(r.since, new(*s))
		r.stopIfForked()
	}
}
