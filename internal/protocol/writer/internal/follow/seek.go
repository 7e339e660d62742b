package follow

import (
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// firstStride is how many blocks before the present a seek first looks.
	firstStride = 64
	// A seek ends once it would save less than one in this many of the blocks that are to be read.
	slack = 16
)

// Seek looks for a recent block that is older than all that a horizon needs, so that following can start
// there and not at genesis. It goes back from the present in doubling strides, and then bisects.
//
// Every header that it uses is sealed, and the horizon is counted back from one of them. The present height is only
// the sources' word, and this machine's clock may be wrong. Those can make following start too early, which costs time,
// but not too late, which would have a feed skip blocks that are wanted.
type Seek struct {
	env     *env.Env
	sources *Sources
	fetcher *Fetcher
	// A block will do if it is older than the present by the retention. The present is by this machine's clock until
	// the first probe is answered, and then no later than that header.
	present   int64
	retention time.Duration
	owes      func(at env.Cursor, now int64) bool // a block will not do if keys up to it are still needed

	head   uint64     // as the sources claim; zero until they have
	young  uint64     // the lowest height that is thought to be too young
	old    env.Cursor // the highest that is known to be old enough; at first, genesis
	stride uint64
	asked  uint64 // the height of the probe
	lost   uint64 // a height that nobody has given, so that the search stays above it; or zero

	probe          *Fetch        // nil between two
	first, oldSeal *proof.Sealed // of the first probe that was answered, and of old
	answered       bool          // some probe has been, so head is no great lie

	witness   *Witness
	comparing *comparison // nil until it has begun
}

// NewSeek begins a search for a block that is at least so old.
func NewSeek(e *env.Env, s *Sources, f *Fetcher, w *Witness, retention time.Duration, owes func(env.Cursor, int64) bool) *Seek {
	return &Seek{env: e, sources: s, fetcher: f, witness: w, present: e.Now.UnixNano(), retention: retention, owes: owes}
}

// Requests yields the requests that are under way.
func (s *Seek) Requests(yield func(*Request) bool) {
	if s.probe != nil {
		yield(&s.probe.Request)
	} else if s.comparing != nil {
		yield(&s.comparing.Request)
	}
}

// compared makes sure that the log has the last header that was followed, since following may begin after that.
// One that it has yet to come to is compared in passing.
func (s *Seek) compared() bool {
	top := s.witness.highest()
	if other := s.witness.fellowsLast().place; other.Height > top.Height {
		top = other
	}
	if top.Height == 0 || top.Height > s.old.Height {
		return true
	}
	if s.comparing == nil {
		s.comparing = s.witness.compareWith(top, s.oldSeal, s.first)
	}
	return s.comparing.step() && !s.env.Stopped()
}

// Step goes on with the search, and returns the block's cursor once it is done.
func (s *Seek) Step() (at env.Cursor, done bool) {
	if s.probe != nil {
		if _, answered := s.fetcher.Step(s.probe); !answered && s.answered && s.probe.Stuck() {
			s.probe.End()
			s.lost = s.asked // it may be pruned, and a later one may do
		} else if !answered {
			s.doubtHead()
			return at, false
		}
		s.probe, s.answered = nil, true
	}
	if s.young == 0 {
		head, known := s.claimedHead()
		if !known {
			return at, false
		}
		s.head, s.young, s.stride = head, head+1, firstStride
	}
	gap := s.young - s.old.Height
	switch {
	case gap <= max(1, (s.head-s.old.Height)/slack):
		if !s.compared() {
			return at, false
		}
		s.env.Event("sought", "height %d of %d is older than the horizon", s.old.Height, s.head)
		return s.old, true
	case !s.answered:
		s.askFor(s.head)
	case s.lost > s.old.Height && s.young-s.lost > 1:
		s.askFor(s.lost + (s.young-s.lost)/2)
	case s.lost > s.old.Height: // no later one will do, so it waits for those
		s.askFor(s.lost)
	case s.old.Height == 0 && s.stride < gap:
		s.askFor(s.young - s.stride)
		s.stride *= 2
	default:
		s.askFor(s.old.Height + gap/2)
	}
	s.fetcher.Step(s.probe)
	return at, false
}

// claimedHead returns the greater of the sources' heights, once all have given one.
func (s *Seek) claimedHead() (head uint64, known bool) {
	claims := s.sources.claims()
	for _, claim := range claims {
		if claim == nil {
			return 0, false
		}
		head = max(head, min(claim.Height, noHeight))
	}
	return head, len(claims) > 0
}

// doubtHead starts again with other sources if nobody has the first block that was asked for.
func (s *Seek) doubtHead() {
	if !s.answered && s.probe.Stuck() {
		s.sources.dropAll("nobody has the blocks that it claims")
		s.probe, s.young = nil, 0
	}
}

func (s *Seek) askFor(height uint64) {
	question := func(request uint64) wire.Message {
		return &wire.GetUpdates{Request: request, Processor: s.env.Config.Processor, From: height, Count: 1}
	}
	accept := Expect(func(answer *wire.Updates) error {
		at, err := s.verify(answer, height)
		if err != nil {
			return err
		}
		if !s.answered {
			s.present, s.first = min(s.present, at.Time), &answer.Updates[0].Sealed
		}
		if at.Time <= s.present-int64(s.retention) && !s.owes(at, s.present) {
			s.old, s.oldSeal = at, &answer.Updates[0].Sealed
		} else if s.young = height; height == s.lost {
			s.lost = 0
		}
		return nil
	})
	s.asked, s.probe = height, &Fetch{Question: question, Accept: accept, Patience: 2 * s.env.Unit}
}

// verify returns the cursor at a height. The seal may be by the fleet of a roster that was made from the newest by
// approved amendments, which the sources supply. It may be by a former fleet too, at a height that it could have sealed:
// if its keys have been retired, a Trace comes before anything is learnt from there.
func (s *Seek) verify(answer *wire.Updates, height uint64) (env.Cursor, error) {
	if len(answer.Updates) != 1 || answer.Updates[0].Header.Height != height {
		return env.Cursor{}, ErrWrongAnswer
	}
	u, config := answer.Updates[0], &s.env.Config
	inner, err := u.Cursor(config.Processor)
	if err != nil {
		return env.Cursor{}, err
	}
	head := s.sources.head
	if u.Header.Height > head.since.Height && u.Header.Roster != head.newest.Hash && head.HasBeen(u.Header.Roster) {
		return env.Cursor{}, errRetired
	}
	err = errors.New("no source has shown the roster that sealed it")
	for _, claim := range s.sources.claims() {
		if claim == nil {
			continue
		}
		roster, failure := head.newest.Follow(config.Scheme, claim.Amendments)
		if failure != nil {
			continue
		}
		err = u.Verify(config.Scheme, chain.RosterOf(roster, &u.Header))
		if err == nil {
			break
		}
	}
	return env.CursorAt(inner, &u.Header), err
}
