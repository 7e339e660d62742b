package node

import (
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A validator is mute once it has been asked to vote on muteHeights in a row, over muteAfter, and none of its votes has left.
const (
	muteHeights = 3
	muteAfter   = 3 * time.Second
)

var (
	errMute      = errors.New("none of its recent votes has left: check its disk and its clock")
	errNotVoting = errors.New("not voting yet")
)

// turnout tells a validator that votes from one that only may. Heights on which nobody asked for its vote do not count
// against it, or a lying aggregator could make its whole row look ill.
type turnout struct {
	cast, asked uint64    // as they were when a vote last left
	since       time.Time // of the first height that has been sealed since
}

// mute takes the core's status, and how often votes have left so far.
func (t *turnout) mute(now time.Time, s *validator.Status, cast uint64) bool {
	if cast != t.cast {
		*t = turnout{cast: cast, asked: s.Asked}
	}
	if t.since.IsZero() && s.Asked > t.asked {
		t.since = now
	}
	if cast == 0 { // it has earned no patience
		return s.Untimely || s.Asked >= muteHeights
	}
	return s.Asked >= t.asked+muteHeights && now.Sub(t.since) >= muteAfter
}

// votesOnSeal reports whether a message is a vote for a header. A complaint helps to seal nothing.
func votesOnSeal(e wire.Envelope) bool {
	vote, ok := e.Message.(*wire.Vote)
	return ok && vote.Committee == proof.Fleet && vote.Phase <= proof.Commit
}

// callsRoll reports whether a request only asks if this validator votes, as before an amendment.
func callsRoll(m wire.Message) bool {
	request, ok := m.(*wire.GetUpdates)
	return ok && request.From == 0 && request.Count == 0
}
