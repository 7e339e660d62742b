package rejoin

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// If a quorum of whole machines were set back to snapshots, only a header from outside can show it: the anchor's, or one that a client
// has seen sealed. Those who sealed height S had synced block S-1, so after a blackout a quorum has that block. A validator therefore
// does not resume below S-1, and that never holds up a fleet whose disks are whole.
//
// No processor may stop, for ever, a log that the scheme has accepted in place of a lost one. So a client's seal counts for nothing
// against a sealed nonce, or a restart order. A log that is older than those orders was accepted by an operator's word, and has
// then gone on. So its seals count for nothing against a disk that is of another log already. No flag outweighs a seal.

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
// Every use of a client's seal asks this.
func (r *Rejoiner) lost(h *proof.Header) bool {
	from := r.from
	if !r.resumed {
		from = r.place()
	}
	switch {
	case r.superseded(h.Roster):
		return false
	case h.Version >= ledger.Protocol6:
		return h.Height > from.Height || from.Excludes(h)
	}
	return h.Height > from.Height && !from.Excludes(h)
}

// superseded reports whether a roster is from before this validator's last restart order.
func (r *Rejoiner) superseded(hash canon.Hash) bool {
	roster := r.env.Log.Roster()
	former := roster.Former(hash)
	return former != nil && former.Incarnation() != roster.Incarnation()
}

// gone reports whether a header shows more to be lost than a blackout can take.
func (r *Rejoiner) gone(h *proof.Header) bool {
	return r.lost(h) && (h.Height > r.env.Log.Height()+1 || h.Version >= ledger.Protocol6 && r.place().Excludes(h))
}

// NextSeal returns the seal of the open height, if a client has shown it. That block is committed, or none.
func (r *Rejoiner) NextSeal() *proof.Certificate {
	s, log := r.shown, r.env.Log
	if s == nil || s.Header.Height != log.Height()+1 || s.Roster.Hash != log.Roster().Hash || !r.lost(&s.Header) || r.gone(&s.Header) {
		return nil
	}
	return &s.Seal
}

// lacks returns the height of a header that keeps the validator from resuming, and who has shown it, or zero. After a blackout,
// the votes that the disks hold lead to the next header again. So an anchor may have that one, unless those votes are lost.
func (r *Rejoiner) lacks(hasVotes bool) (height uint64, by string) {
	if s := r.shownSeal(); s != nil && r.gone(&s.Header) || r.NextSeal() != nil {
		return s.Header.Height, "a client or a newer validator"
	}
	if next := r.env.Log.Height() + 1; r.anchor.Height > next || r.anchor.Height == next && !hasVotes {
		return r.anchor.Height, "its anchor"
	}
	return 0, ""
}

func (r *Rejoiner) awaitOperators(height uint64, by string) {
	r.wait = &Wait{For: "operators", Advice: fmt.Sprintf("a quorum is at height %d, but %s shows a seal of height %d that it lacks: going on would seal a second log; "+
		`find a disk that has those blocks or, if the scheme accepts their loss, follow "Restarting the log" in the operators' guide`, r.env.Log.Height(), by, height)}
	if !r.env.Now.Before(r.nextHello) {
		r.env.Event("disks_old", "%s", r.wait.Advice)
	}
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
// If those do not reach back to this validator's roster, it asks for all.
func (r *Rejoiner) OnShown(from wire.Peer, m *wire.Status) {
	if m.Head == nil || r.rejoined {
		return
	}
	h, kept := &m.Head.Header, r.shownSeal()
	news := len(r.since) < keptSeals && (kept == nil || r.outranks(h, &kept.Header))
	if !r.lost(h) || !news && r.rivalOf(h) == nil {
		return
	}
	roster := r.env.Log.Roster()
	if m.Head.StandsUnder(roster) {
		roster = chain.RosterOf(roster, h)
	}
	sealer := chain.SealerFrom(r.env.Scheme, roster, m.Head, m.Amendments)
	if sealer == nil {
		known := func(a *ledger.Amendment) bool { return roster.Former(a.Previous) != nil }
		if !r.current && roster.Former(h.Roster) == nil && !slices.ContainsFunc(m.Amendments, known) && !r.belowOrder(h.Position) {
			r.env.Reply(from, &wire.Want{Digest: h.Roster})
		}
		return
	}
	r.shown = &chain.Head{Sealed: m.Head, Roster: sealer}
	if !r.current && r.floor != nil && sealer == r.env.Log.Roster() && r.forgot(proof.FleetOf(sealer), &m.Head.Seal) {
		r.loseFloor(&m.Head.Seal)
	}
	r.stopIfForked()
}

// outranks reports whether a header shows more to be lost than another does.
func (r *Rejoiner) outranks(h, other *proof.Header) bool {
	if r.gone(h) != r.gone(other) {
		return r.gone(h)
	}
	return h.Height > other.Height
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
