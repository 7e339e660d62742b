package writer

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

const (
	// firstStride is how many blocks before the present a seek first looks.
	firstStride = 64
	// A seek ends once it would save less than one in this many of the blocks that are to be read.
	seekSlack = 16
	// noHeight is beyond every log. Following from there brings a source's Routes and nothing else.
	noHeight = 1 << 62
)

// seek looks for a recent block that is older than all that a horizon needs, so that following can start there
// and not at genesis. It goes back from the present in doubling strides, and then bisects.
//
// Every header that it uses is sealed. The present height is only the sources' word, and the target time may come
// from a wrong clock; those can make it start too early, which costs time, or too late, which Writer.learn notices.
type seek struct {
	*Writer
	target int64 // the time of the youngest block that would do

	head   uint64 // as the sources claim; zero until they have
	young  uint64 // the lowest height that is thought to be too young
	old    Cursor // the highest that is known to be old enough; at first, genesis
	stride uint64

	probe    *errand // nil between two
	answered bool    // some probe has been, so head is no great lie
}

func (s *seek) step() {
	if s.probe != nil {
		_, done := s.pursue(&s.probe.fetch, &s.probe.read)
		s.probe.heard = nil
		if !done {
			s.doubtHead()
			return
		}
		s.probe, s.answered = nil, true
	}
	if s.young == 0 && !s.hearHead() {
		return
	}
	gap := s.young - s.old.Height
	switch {
	case gap <= max(1, (s.head-s.old.Height)/seekSlack):
		s.finish()
		return
	case s.old.Height == 0 && s.stride < gap:
		s.askFor(s.young - s.stride)
		s.stride *= 2
	default:
		s.askFor(s.old.Height + gap/2)
	}
	s.pursue(&s.probe.fetch, &s.probe.read)
}

// hearHead takes the greater of the sources' heights, once all have given one.
func (s *seek) hearHead() bool {
	s.head, s.stride = 0, firstStride
	for _, source := range s.following.sources {
		if source.routes == nil {
			return false
		}
		s.head = max(s.head, min(source.routes.Height, noHeight))
	}
	if len(s.following.sources) == 0 {
		return false
	}
	s.young = s.head + 1
	return true
}

// doubtHead starts again with other sources if nobody has the first block that was asked for.
func (s *seek) doubtHead() {
	if s.answered || s.probe.asked <= maxLoadAsks {
		return
	}
	for len(s.following.sources) > 0 {
		s.drop(s.following.sources[0], "nobody has the blocks that it claims")
	}
	s.probe, s.young = nil, 0
}

func (s *seek) askFor(height uint64) {
	question := func(request uint64) wire.Message {
		return &wire.GetUpdates{Request: request, Processor: s.config.Processor, From: height, Count: 1}
	}
	accept := expect(func(answer *wire.Updates) error {
		at, err := s.verify(answer, height)
		if err != nil {
			return err
		}
		if at.Time <= s.target {
			s.old = at
		} else {
			s.young = height
		}
		return nil
	})
	s.probe = &errand{fetch: fetch{question: question, accept: accept, patience: 2 * s.unit}}
}

// verify returns the cursor at a height. As with a receipt, the seal may be by the fleet of any roster that the
// operators have approved, and the sources supply the approvals.
func (s *seek) verify(answer *wire.Updates, height uint64) (Cursor, error) {
	if len(answer.Updates) != 1 || answer.Updates[0].Header.Height != height {
		return Cursor{}, errWrongAnswer
	}
	u := answer.Updates[0]
	inner, err := u.Cursor(s.config.Processor)
	if err != nil {
		return Cursor{}, err
	}
	err = errors.New("no source has shown the roster that sealed it")
	for _, source := range s.following.sources {
		if source.routes == nil {
			continue
		}
		roster, failure := s.config.Founding.Follow(s.config.Scheme, source.routes.Amendments)
		if failure != nil {
			continue
		}
		err = u.Verify(s.config.Scheme, chain.RosterOf(roster, &u.Header))
		if err == nil {
			break
		}
	}
	return cursorAt(inner, &u.Header), err
}

// finish moves the index and the feed up to the block that was found, unless they are beyond it.
func (s *seek) finish() {
	l := &s.log
	if l.indexed.Height < s.old.Height {
		err := s.config.Index.StartAt(s.old)
		if err != nil {
			s.out.Fatal = err
		}
		l.indexed = s.old
	}
	if s.config.FeedMaySkip && l.fed.Height < s.old.Height {
		l.fed, s.feedSkipped = s.old, true
	}
	s.event("sought", "height %d of %d is older than the horizon", s.old.Height, s.head)
	s.learnFrom(s.lowerCursor())
}
