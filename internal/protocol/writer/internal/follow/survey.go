package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// surveyPatience is how many units a Survey waits for a second validator, and for a seal.
const surveyPatience = 25

// Survey finds out, before a Writer believes its first block, whether keys have been retired that it has not seen leave.
// A liar that has those keys shows no such amendment, so two validators are heard. As a rule they show nothing that
// matters, and no message is sent.
//
// Approved amendments need not have been logged, so whoever shows them must also give a header that their fleet has
// sealed. Of two such rosters the later wins. Replaced operators' keys can make one too, so a Trace checks the winner.
type Survey struct {
	env     *env.Env
	head    *Head
	fetcher *Fetcher
	seeking bool // a Seek is to follow, which believes any approved roster

	heard   []ledger.ValidatorID // the first two
	heardAt time.Time            // when the last of them was
	checked *ledger.Roster       // the last that was shown, so that the same amendments are not checked again
	claims  []*claim             // that have no seal yet
	wary    bool                 // some claim has mattered, so all are asked for seals

	best     *Landmark
	disputed bool
	spoken   bool
}

// Landmark is a roster, and a header after which it is in force.
type Landmark struct {
	roster *ledger.Roster
	mark   env.Mark
}

// claim is a validator's word that a roster, later than the newest, is in force after a height.
type claim struct {
	Request
	by     ledger.ValidatorID
	roster *ledger.Roster
	height uint64

	askedAt, until time.Time
}

// NewSurvey returns a Survey that has heard nobody.
func (f *Fetcher) NewSurvey(seeking bool) *Survey {
	return &Survey{env: f.env, head: f.peers.head, fetcher: f, seeking: seeking}
}

// Requests yields the requests that are under way.
func (s *Survey) Requests(yield func(*Request) bool) {
	for _, c := range s.claims {
		if !yield(&c.Request) {
			return
		}
	}
}

// OnRoutes takes what a new source shows, before Sources is given it.
func (s *Survey) OnRoutes(from ledger.ValidatorID, m *wire.Routes) {
	if source := s.fetcher.sources.find(from); source == nil || source.routes != nil {
		return
	}
	if len(s.heard) < SourceCount && !slices.Contains(s.heard, from) {
		s.heard, s.heardAt = append(s.heard, from), s.env.Now
	}
	newest := s.head.newest
	if len(m.Amendments) <= len(newest.Amendments) || s.covered(m.Amendments) {
		return
	}
	roster, err := cmp.Or(s.checked, newest).Retrace(s.env.Config.Scheme, m.Amendments)
	if err != nil || !descends(roster, newest) {
		return
	}
	s.checked, s.wary = roster, s.wary || s.matters(roster)
	s.claims = append(s.claims, &claim{by: from, roster: roster, height: m.Height})
}

// covered reports whether amendments add nothing to those that have been sealed.
func (s *Survey) covered(amendments []*ledger.Amendment) bool {
	return s.best != nil && begins(s.best.roster.Amendments, amendments)
}

// begins reports whether a history begins with another, which is not empty. Anyone can put the approvals of the last
// amendment in another order, so only its terms count. They name all that came before.
func begins(history, with []*ledger.Amendment) bool {
	last := len(with) - 1
	return last < len(history) && history[last].Terms() == with[last].Terms()
}

// matters reports whether the keys that have left on the way to a roster could deceive the Writer, with the help of
// as many liars as are tolerated.
func (s *Survey) matters(roster *ledger.Roster) bool {
	for r := roster; r.Hash != s.head.newest.Hash && r.Hash != s.head.cursor.Roster && len(r.Amendments) > 0; {
		if s.seeking && len(r.Amendments[len(r.Amendments)-1].Operators) > 0 {
			return true
		}
		r = r.After(len(r.Amendments) - 1)
		forgers := ledger.Faults(len(r.Fleet))
		for _, id := range r.Fleet {
			if retired(r, roster, id) {
				forgers++
			}
		}
		if forgers >= ledger.Quorum(len(r.Fleet)) {
			return true
		}
	}
	return false
}

// Step goes on with the survey. Once it is done, it returns the latest roster that has been sealed, if that matters.
// It may be stepped further, and then weighs those who are heard later too.
func (s *Survey) Step() (found *Landmark, done bool) {
	if s.wary {
		s.claims = slices.DeleteFunc(s.claims, s.stepClaim)
		s.claims = slices.DeleteFunc(s.claims, func(c *claim) bool { return s.covered(c.roster.Amendments) })
	}
	// Only one validator may be left where the Writer can find it, and liars may keep making claims.
	s.spoken = s.spoken || len(s.heard) == SourceCount && (!s.wary || len(s.claims) == 0) ||
		len(s.heard) > 0 && s.env.Await(s.heardAt.Add(surveyPatience*s.env.Unit))
	if s.spoken && s.best != nil && !s.disputed && s.best.mark.Height > s.head.cursor.Height && s.matters(s.best.roster) {
		found = s.best
	}
	return found, s.spoken
}

// Done reports what Step last did.
func (s *Survey) Done() bool { return s.spoken }

// Disputed reports whether two histories have been sealed, of which neither begins with the other. That takes
// operators' approval of both, and only the log can say which is true.
func (s *Survey) Disputed() bool { return s.disputed }

// stepClaim returns true once a claim has its seal, or has had its time.
func (s *Survey) stepClaim(c *claim) (over bool) {
	if c.Number() == 0 {
		s.fetcher.Open(&c.Request)
		c.until = s.env.Now.Add(surveyPatience * s.env.Unit)
	}
	for _, answer := range c.TakeAnswers() {
		m, ok := answer.Message.(*wire.Updates)
		if !ok || len(m.Updates) != 1 {
			continue
		}
		sealed := &m.Updates[0].Sealed
		if sealed.Header.Roster != c.roster.Hash { // the fleet before has sealed its last
			c.height++
		} else if sealed.Verify(s.env.Config.Scheme, c.roster) == nil {
			s.weigh(&Landmark{c.roster, env.MarkOf(&sealed.Header)})
			return true
		}
	}
	if c.Awaited() == 0 && s.env.Await(c.askedAt.Add(s.env.Unit)) {
		c.askedAt = s.env.Now
		s.fetcher.Ask(&c.Request, c.by, &wire.GetUpdates{Request: c.Number(), Processor: s.env.Config.Processor, From: c.height, Count: 1})
	}
	return s.env.Await(c.until)
}

func (s *Survey) weigh(l *Landmark) {
	switch {
	case s.covered(l.roster.Amendments):
	case s.best == nil || begins(l.roster.Amendments, s.best.roster.Amendments):
		s.best = l
	default:
		s.disputed = true
		s.env.Event("rosters_disputed", "validators show two histories of amendments, and both are sealed")
	}
}
