package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAValidatorIsMuteOnlyIfItIsAskedInVain(t *testing.T) {
	var turnout turnout
	now := time.Now()
	for _, c := range []struct {
		after       time.Duration
		asked, cast uint64
		mute        bool
	}{
		{0, 1, 1, false},
		{time.Hour, 1, 1, false}, // nobody has asked
		{time.Second, 2, 1, false},
		{time.Second, 40, 1, false}, // one slow fsync
		{muteAfter, 41, 1, true},
		{0, 41, 2, false},
		{time.Second, 42, 2, false},
		{time.Hour, 43, 2, false}, // a stall
	} {
		now = now.Add(c.after)
		if turnout.mute(now, &validator.Status{Asked: c.asked}, c.cast) != c.mute {
			t.Errorf("it is wrong at %+v", c)
		}
	}
}

func (f *fixture) castVote(phase proof.Phase) {
	vote := new(wire.Vote)
	vote.Committee, vote.Phase = proof.Fleet, phase
	f.do(validator.Effects{Save: []wal.Record{&wal.Accepted{Statement: vote.Statement}}, Cast: []wire.Envelope{{To: wire.ToValidator(0), Message: vote}}})
}

// requireVoting asks in each way that an operator or an amendment does.
func (f *fixture) requireVoting(voting bool) {
	f.t.Helper()
	eventually(f.t, "the right status", func() bool {
		var status Status
		f.get("/status", &status)
		return status.Current && status.Voting == voting
	})
	if code, body := f.get("/readyz", nil); (code == http.StatusOK) != voting || f.shows("tidewater_voting 0") == voting {
		f.t.Errorf("/readyz says %q, or the metric is wrong", body)
	}
	if caller := f.connect(f.Processors[0]); voting {
		ask[*wire.Updates](caller, new(wire.GetUpdates))
	} else {
		ask[*wire.Refusal](caller, new(wire.GetUpdates))
	}
}

func TestAValidatorWhoseDiskHangsIsNotVoting(t *testing.T) {
	f, _, finish := holdFsync(t)
	f.current.Store(true)
	f.castVote(proof.Prepare)
	f.asked.Store(muteHeights)
	f.requireVoting(false)
	finish <- nil
}

func TestAValidatorWhoseClockIsWrongIsNotVoting(t *testing.T) {
	f := start(t, Options{})
	f.pay(1, 1)
	f.untimely.Store(true)
	f.current.Store(true)
	f.requireVoting(false)
	f.castVote(proof.Commit) // for what the others have prepared
	await(t, f.received)
	f.requireVoting(false)

	f.asked.Store(muteHeights)
	f.untimely.Store(false)
	f.do(validator.Effects{})
	f.castVote(proof.Prepare)
	f.requireVoting(true)
}
