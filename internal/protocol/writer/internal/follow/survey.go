package follow

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These are in units.
const (
	// surveyPatience is how long a Survey waits for a second validator, and for each answer about a claim.
	surveyPatience = 25
	// provingPatience is how long it waits for all claims to be proved, when they must be.
	provingPatience = 150
)

// Survey finds out whether keys have been retired that the Writer has not seen leave. A liar that has those keys shows
// no such amendment, so the whole fleet is heard, and one honest validator is enough. Blocks wait for a Survey when the
// Writer starts, and after it has been cut off. At all other times one keeps watch, and holds nothing up.
//
// Approved amendments need not have been logged, so whoever shows them must also give a header that their fleet has
// sealed. Of two such rosters the later wins. Replaced operators' keys can make one too, so a Trace checks the winner.
// If anything speaks against a sealed roster, be it a rival or the Writer's own log, its claim must be proved first.
type Survey struct {
	env     *env.Env
	head    *Head
	fetcher *Fetcher
	canvass *Canvass
	seeking bool // a Seek is to follow, which believes any approved roster

	heard     []ledger.ValidatorID // the first two
	until     time.Time            // when it stops waiting, once one has been heard
	canvassed bool
	checked   *ledger.Roster // the longest that was shown, so that the same amendments are not checked again
	scheme    provenKeys
	claims    []*claim // at most one for each validator
	wary      bool     // some claim has mattered, so all are asked for seals
	proving   bool     // and for their handovers

	// best has the latest rosters that are sealed or, once proving, that are proved. None begins with another.
	best   []*Finding
	spoken bool
}

// maxProvenKeys bounds what a liar with former operators' keys can have a Survey remember.
const maxProvenKeys = 4 * ledger.MaxValidators

// provenKeys checks each proof of possession once. Every liar may show an amendment's twin, which has the same keys.
type provenKeys struct {
	keys.Scheme
	known map[keys.VoteKey]keys.VoteSignature
}

// Possessed implements keys.Scheme.
func (p provenKeys) Possessed(key keys.VoteKey, proof keys.VoteSignature) bool {
	if known, ok := p.known[key]; (!ok || known != proof) && !p.Scheme.Possessed(key, proof) {
		return false
	}
	if len(p.known) < maxProvenKeys {
		p.known[key] = proof
	}
	return true
}

// Finding is a roster, and a header after which it is in force.
type Finding struct {
	roster *ledger.Roster
	mark   proof.Mark
}

// NewSurvey returns a Survey that has heard nobody.
func (f *Fetcher) NewSurvey(c *Canvass, seeking bool) *Survey {
	scheme := provenKeys{f.env.Config.Scheme, map[keys.VoteKey]keys.VoteSignature{}}
	return &Survey{env: f.env, head: f.peers.head, fetcher: f, canvass: c, seeking: seeking, checked: f.peers.head.newest, scheme: scheme}
}

// NewWatch returns a Survey on which to call Watch, and not Step.
func (f *Fetcher) NewWatch(c *Canvass) *Survey {
	s := f.NewSurvey(c, false)
	s.wary, s.proving = true, true
	return s
}

// Requests yields the requests that are under way.
func (s *Survey) Requests(yield func(*Request) bool) {
	for _, c := range s.claims {
		if !yield(&c.Request) {
			return
		}
	}
}

// OnRoutes takes what a validator has been asked to show.
func (s *Survey) OnRoutes(from ledger.ValidatorID, m *wire.Routes) {
	if len(s.heard) < SourceCount && !slices.Contains(s.heard, from) {
		s.heard = append(s.heard, from)
		s.waitFor(surveyPatience)
	}
	newest := s.head.newest
	if len(m.Amendments) == 0 || begins(newest.Amendments, m.Amendments) ||
		slices.ContainsFunc(s.claims, func(c *claim) bool { return c.by == from }) {
		return
	}
	roster, err := longer(s.checked, newest).Retrace(s.scheme, m.Amendments)
	if err != nil || !s.isNews(roster) {
		return
	}
	s.checked, s.wary = longer(s.checked, roster), s.wary || s.matters(roster)
	s.claims = append(s.claims, &claim{by: from, roster: roster, height: m.Height, reached: roster.Common(newest)})
}

// longer returns the roster with more amendments, or else the second.
func longer(a, b *ledger.Roster) *ledger.Roster {
	if len(a.Amendments) > len(b.Amendments) {
		return a
	}
	return b
}

func (s *Survey) waitFor(units time.Duration) {
	if until := s.env.Now.Add(units * s.env.Unit); until.After(s.until) {
		s.until = until
	}
}

// isNews reports whether a roster is later than the newest, or would show that to be of a false log. Keys that the
// Writer has seen leave can make neither.
func (s *Survey) isNews(roster *ledger.Roster) bool {
	newest := s.head.newest
	if begins(newest.Amendments, roster.Amendments) {
		return false
	}
	return roster.DescendsFrom(newest) || explains(roster, newest) && !explains(newest, roster) &&
		(sameOperators(roster.Common(newest), newest) || needsHonestVotes(roster, newest))
}

// needsHonestVotes reports whether no seal under a roster can be made without an honest member of another's fleet. Then it does not
// matter whose keys have approved it.
func needsHonestVotes(roster, of *ledger.Roster) bool {
	shared := 0
	for _, id := range roster.Fleet {
		if of.Has(id) && of.Validators[id].VoteKey == roster.Validators[id].VoteKey {
			shared++
		}
	}
	return len(roster.Fleet)-shared+min(shared, ledger.Faults(len(of.Fleet))) < ledger.Quorum(len(roster.Fleet))
}

// sameOperators reports whether the keys that can amend one roster are those that can amend the other.
func sameOperators(a, b *ledger.Roster) bool {
	return a.Threshold == b.Threshold && slices.Equal(a.Operators, b.Operators) && slices.Equal(a.Approvers(), b.Approvers())
}

// covered reports whether a claim adds nothing to the best. It stays so until the best are forgotten, and every Step
// asks this of a whole fleet's claims, so that is noted.
func (s *Survey) covered(c *claim) bool {
	c.covered = c.covered || slices.ContainsFunc(s.best, func(l *Finding) bool { return begins(l.roster.Amendments, c.roster.Amendments) })
	return c.covered
}

func (s *Survey) forgetBest() {
	s.best = nil
	for _, c := range s.claims {
		c.covered = false
	}
}

// begins reports whether a history begins with another, which is not empty. Anyone can put the approvals of the last
// amendment in another order, so only its terms count. They name all that came before.
func begins(history, with []*ledger.Amendment) bool {
	last := len(with) - 1
	return last < len(history) && history[last].Terms() == with[last].Terms()
}

// matters reports whether the keys that have left on the way to a roster could deceive the Writer.
func (s *Survey) matters(roster *ledger.Roster) bool {
	for r := roster; r.Hash != s.head.newest.Hash && r.Hash != s.head.cursor.Roster && len(r.Amendments) > 0; {
		if s.seeking && !sameOperators(r, r.After(len(r.Amendments)-1)) {
			return true
		}
		if r = r.After(len(r.Amendments) - 1); roster.Outlives(r) {
			return true
		}
	}
	return false
}

// Step goes on with the survey. Once it is done, it returns the latest roster that has been sealed, if that matters.
// It may be stepped further, and then weighs those who are heard later too.
func (s *Survey) Step() (found *Finding, done bool) {
	if len(s.heard) == 0 {
		return nil, false
	}
	if !s.canvassed { // only now, since until a first answer it may be that nobody can be reached
		s.canvassed = true
		s.canvass.askAll()
	}
	busy := s.stepClaims()
	if !s.proving && (len(s.best) > 1 || len(s.best) == 1 && s.contradictsHead(s.best[0])) {
		s.env.Event("rosters_disputed", "a roster that has sealed a header contradicts another, or the stored log")
		s.proving, s.spoken = true, false
		s.forgetBest()
		s.waitFor(provingPatience)
		busy = s.stepClaims()
	}
	// Only one validator may be left where the Writer can find it, and liars may draw their claims out.
	s.spoken = s.spoken || s.canvass.done() && (len(s.heard) == SourceCount && !busy || s.env.Await(s.until))
	if !s.spoken {
		return nil, false
	}
	return s.winner(), true
}

// Watch asks one validator after another, and returns a roster that matters once it has been proved.
func (s *Survey) Watch() *Finding {
	s.canvass.askNext()
	s.claims = slices.DeleteFunc(s.claims, func(c *claim) bool { return c.failed || !s.isNews(c.roster) || !s.matters(c.roster) })
	s.forgetBest()
	s.stepClaims()
	return s.winner()
}

// Done reports what Step last did.
func (s *Survey) Done() bool { return s.spoken }

// Disputed reports whether claims have had to be proved. What has been found then needs no Trace to check it. If nothing
// has been, only the log can say which history is true.
func (s *Survey) Disputed() bool { return s.proving }

// stepClaims returns true while some claim may yet add to the best.
func (s *Survey) stepClaims() (busy bool) {
	if !s.wary {
		return false
	}
	open := func(c *claim) bool { return !c.failed && !s.covered(c) }
	for _, c := range s.claims {
		if !open(c) {
			continue
		}
		if c.step(s.fetcher, s.proving); c.proved() || c.sealed != nil && !s.proving {
			s.best = slices.DeleteFunc(s.best, func(l *Finding) bool { return begins(c.roster.Amendments, l.roster.Amendments) })
			s.best = append(s.best, c.sealed)
		}
	}
	return slices.ContainsFunc(s.claims, open)
}

// contradictsHead reports whether the Writer's own log, or its roster, must be false if a finding is true.
func (s *Survey) contradictsHead(l *Finding) bool {
	at := &s.head.cursor
	return !l.roster.DescendsFrom(s.head.newest) ||
		at.Height >= l.mark.Height && at.Roster != l.roster.Hash && l.roster.Former(at.Roster) != nil
}

// winner returns the best roster, if it matters. Where proved histories part, one fleet has sealed two handovers, so its
// keys have been retired in the true history. If that leaves no one history, nothing can tell them apart.
func (s *Survey) winner() *Finding {
	possible := slices.DeleteFunc(slices.Clone(s.best), func(l *Finding) bool {
		return slices.ContainsFunc(s.best, func(rival *Finding) bool { return rival != l && !explains(l.roster, rival.roster) })
	})
	if len(s.best) > 1 && len(possible) != 1 {
		s.env.Stop(fmt.Errorf("%w: validators prove two histories of amendments, so start from an anchor of the true one", env.ErrFalseLog))
	}
	if len(possible) != 1 || !s.matters(possible[0].roster) {
		return nil
	}
	// A stored cursor may name a roster that is not known yet, and that may be later than all of these.
	l, at := possible[0], &s.head.cursor
	placed := l.roster.Former(at.Roster) != nil || s.head.HasBeen(at.Roster)
	if s.proving && placed || !s.proving && l.mark.Height > at.Height {
		return l
	}
	return nil
}
