package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Blocks that are each correct need not be the log. This file checks their two ends: that they go on from what an earlier run
// saw, and that they reach the end of the log that the present fleet seals.

// ErrTwoLogs says that a log is sealed which is not the one that was read. Keys that have left the roster can do that.
var ErrTwoLogs = errors.New("two different logs are sealed")

const discard = "discard the exports and the saved progress"

// replay takes in the log. A source that serves a bad block gets the chance to find another copy.
func (a *auditor) replay(ctx context.Context) error {
	if err := a.begin(ctx); err != nil {
		return err
	}
	var short []ending
	defer func() { a.warnOf(short) }()
	var giveUp time.Time
	askAgain := func() error { // where the log ends
		if giveUp.IsZero() {
			giveUp = time.Now().Add(a.Patience)
		} else if time.Now().After(giveUp) {
			return a.unconfirmed()
		}
		return a.survey(ctx)
	}
	for !a.done() {
		goal, err := highest(ctx, a.reading)
		if err == nil {
			err = a.pipeline(ctx, goal)
		}
		var ended shortLog
		fault := new(Fault)
		switch {
		case a.done() && (err == nil || errors.Is(err, errSurveyDue) || errors.Is(err, errSurveyed) || a.Follow && errors.Is(err, ErrUnavailable)):
		case errors.As(err, &fault) && fault.source != nil && fault.source.Reject(fault.Origin):
			a.report.Warnings = append(a.report.Warnings, fault.Error())
		case errors.As(err, &fault) && fault.source != nil && a.network != nil: // the blocks before it may be the ones that are not of the log
			if a.network.survey(ctx) == nil {
				return cmp.Or(a.checkReadKept(), err)
			}
			return err
		case errors.Is(err, errSurveyDue), a.Follow && errors.Is(err, ErrUnavailable):
			if errors.Is(err, ErrUnavailable) {
				a.complain(err)
			}
			if err := a.survey(ctx); err != nil {
				return err
			}
		case errors.Is(err, errSurveyed):
			if err := a.weighSurvey(); err != nil {
				return err
			}
		case errors.As(err, &ended) && a.Until != nil:
			if err := a.endWait(ctx, a.reading[ended.index]); err != nil {
				return err
			}
		case errors.As(err, &ended) && len(a.reading) > 1:
			short = append(short, ending{a.reading[ended.index], a.state.Height()})
			a.reading = slices.Delete(a.reading, ended.index, ended.index+1)
		case errors.As(err, &ended) && a.state.Height() < a.reached(ctx):
			return fmt.Errorf("%w: %s ends at height %d, though the log has reached %d", ErrUnavailable, a.reading[0], a.state.Height(), a.reached(ctx))
		case err != nil && !errors.As(err, &ended):
			return err
		case a.network == nil, a.Until == nil && a.confirmed(a.state.Height()):
			return a.checkPresent(ctx)
		case a.waited && a.state.Height() > 0 && a.confirmed(a.state.Height()-1):
			// The audit has read one block more than a quorum held, so not even the last that was sealed is hidden.
			return cmp.Or(a.checkPresent(ctx), a.missing(a.reading[0]))
		default:
			if err := askAgain(); err != nil {
				return err
			}
		}
	}
	return a.checkEnd(ctx)
}

// endWait is called when a source has not reached Until in time. A file lacks it for good. Validators may lie or be behind, and what
// they said before is old by now, so all are asked again where the log ends. The audit then reads that far, without waiting.
func (a *auditor) endWait(ctx context.Context, short Source) error {
	if _, ok := short.(*remote); !ok {
		return a.missing(short)
	} else if a.waited || a.state.Height() < a.reached(ctx) {
		return fmt.Errorf("%w: %s has no block %d", ErrUnavailable, short, a.state.Height()+1)
	}
	a.waited = true
	a.network.forgetEnds()
	return a.survey(ctx)
}

func (a *auditor) missing(from Source) error {
	if a.report.Position >= *a.Until { // only empty blocks are lacking
		return fmt.Errorf("%w: %s has every position of %s, but ends at block %d, and that checkpoint is of block %d; end with --until %d, or export the log again with --checkpoints",
			ErrUnavailable, from, a.To, a.state.Height(), a.to.Height, *a.Until)
	}
	problem := fmt.Sprintf("it is missing: the log ends before position %d", *a.Until)
	return &Fault{Position: a.report.Position + 1, Origin: from.String(), Problem: problem}
}

// unconfirmed says why the audit cannot tell where the log ends.
func (a *auditor) unconfirmed() error {
	roster, height := a.state.Roster(), a.state.Height()
	if a.Until != nil && a.confirmed(height) {
		return fmt.Errorf("%w: no block comes after height %d, and position %d may be in one whose seal few have seen", ErrUnavailable, height, *a.Until)
	}
	return fmt.Errorf("%w: only %d of %d validators confirm that it ends at height %d, and it takes %d; an audit up to a position that it has reached needs none",
		ErrUnavailable, a.network.witnesses(roster, height), len(roster.Fleet), height, ledger.Quorum(len(roster.Fleet)))
}

// highest returns the greatest height that a source claims.
func highest(ctx context.Context, sources []Source) (goal uint64, err error) {
	for _, source := range sources {
		height, err := source.Height(ctx)
		if err != nil {
			return 0, err
		}
		goal = max(goal, height)
	}
	return goal, nil
}

// reached returns the greatest height that is known of any source, those that have ended included.
func (a *auditor) reached(ctx context.Context) (most uint64) {
	for _, source := range a.Sources {
		if height, err := source.Height(ctx); err == nil && height != Unknown {
			most = max(most, height)
		}
	}
	return most
}

// ending is where a source had no next block.
type ending struct {
	source Source
	height uint64
}

func (a *auditor) warnOf(endings []ending) {
	for _, e := range endings {
		if e.height < a.state.Height() {
			a.report.Warnings = append(a.report.Warnings, fmt.Sprintf("%s ends at height %d, and the rest is from the others", e.source, e.height))
		}
	}
}

// confirmed reports whether the audit has passed every head that was proved, and a quorum of the fleet has said that its log ends by a height.
// Those who sealed a block held the one before, and an honest one of them is in any quorum. So liars and
// laggards together can hide no more than the one block above that height, of all that were sealed when they were asked.
func (a *auditor) confirmed(height uint64) bool {
	roster := a.state.Roster()
	leading, _ := a.network.provedHeads()
	return (leading == nil || leading.height <= a.state.Height()) && a.network.witnesses(roster, height) >= ledger.Quorum(len(roster.Fleet))
}

func (a *auditor) begin(ctx context.Context) error {
	if a.network != nil {
		a.network.forgetClaims(a.Trust)
		a.network.learn(a.Trust.Roster)
		a.announceRoster()
		if err := a.survey(ctx); err != nil {
			return err
		}
	}
	for _, source := range a.Sources {
		if err := a.checkResumed(ctx, source); err != nil {
			return err
		}
	}
	if a.unstarted() {
		if err := a.startStretch(ctx); err != nil {
			return err
		}
	}
	a.began = true
	return nil
}

// survey asks all validators, until so many have answered that a restart order could not be hidden.
func (a *auditor) survey(ctx context.Context) error {
	for again, giveUp := a.began, time.Now().Add(a.Patience); ; again = true {
		if again {
			if err := sleep(ctx, pollEvery); err != nil {
				return err
			}
		}
		failure := a.network.surveyPatiently(ctx)
		if failure == nil {
			if err := a.weighSurvey(); err != nil {
				return err
			} else if a.network.informed() || a.makesDoWithSurvivors() {
				a.surveyed = time.Now()
				return nil
			} else if time.Now().Before(giveUp) {
				continue
			}
			failure = errUninformed
		}
		if !a.Follow || !errors.Is(failure, ErrUnavailable) {
			return failure
		}
		a.complain(failure)
		giveUp = time.Now().Add(a.Patience)
	}
}

// complain says why a follower gets nowhere. It goes on all the same, since no validator can prove that the outage will last.
func (a *auditor) complain(why error) {
	a.cutOff = fmt.Errorf("the audit is held up after position %d, and keeps trying: %w", a.report.Position, why)
	if a.CutOff != nil {
		a.CutOff(a.cutOff)
	}
}

func (a *auditor) weighSurvey() error {
	if _, err := a.compareHeads(); err != nil {
		return err
	}
	if leading, _ := a.network.provedHeads(); leading != nil && leading.roster.Hash == a.Trust.Roster.Hash {
		return a.renewTrust(&leading.block.Header, leading.roster)
	}
	return nil
}

// checkResumed makes sure that a source has the log that an earlier run checked. A file is read again from where the audit began.
// Of a validator only the last of those blocks is asked, since it may have pruned the others.
func (a *auditor) checkResumed(ctx context.Context, source Source) error {
	last := a.state.Height()
	claimed, err := source.Height(ctx)
	if last == 0 || err != nil {
		return err
	}
	height, before := last, &proof.Header{}
	if claimed == Unknown && a.from != nil {
		height = a.from.Height
	} else if claimed == Unknown {
		height = 1
	}
	for height <= last {
		b, err := source.Block(ctx, height)
		switch {
		case a.Follow && (errors.Is(err, io.EOF) || errors.Is(err, ErrUnavailable)):
			if err := a.survey(ctx); err != nil {
				return err
			}
			continue
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: %s has no block %d, though an earlier run checked %d", ErrUnavailable, source, height, last)
		case err != nil && !errors.Is(err, canon.ErrMalformed):
			return err
		case err == nil:
			err = a.checkAgain(b, height, before)
		}
		if err == nil {
			height, before, a.last = height+1, &b.Header, b
			continue
		}
		fault := &Fault{Position: before.Position + 1, Height: height, Origin: source.Origin(), Problem: err.Error()}
		if errors.Is(err, ErrTwoLogs) {
			return fmt.Errorf("%s: %w", fault.Origin, err)
		} else if !source.Reject(fault.Origin) {
			return fault
		}
		a.report.Warnings = append(a.report.Warnings, fault.Error())
	}
	return nil
}

// checkAgain checks a block at a height that was executed in an earlier run. The header before it is empty unless it was read too.
func (a *auditor) checkAgain(b *proof.Block, height uint64, before *proof.Header) error {
	h := &b.Header
	if h.Height != height || before.Height > 0 && h.Previous != before.Hash() {
		return errors.New("it does not follow the block before")
	}
	if err := errors.Join(b.Check(), b.Verify(a.Scheme, chain.RosterOf(a.state.Roster(), h))); err != nil {
		return err
	}
	switch {
	case height < a.state.Height() || h.Hash() == a.state.HeadHash():
		return nil
	case h.Roster == a.state.Head().Header.Roster:
		return fmt.Errorf("%w: its block %d is not the one that an earlier run checked", ErrTwoLogs, height)
	}
	return errors.New("it is not the block that an earlier run checked, and is sealed by another roster")
}

// compareHeads sets the heads that validators have proved against one another, and against the last block that was read. If the
// leading one is sealed by a later roster than that block, it is returned: nothing shows yet that retired keys did not seal the block.
//
// A head that the latest roster has retired or given up is ignored. Of two rosters that part ways, either may be the true one, so that is an error.
func (a *auditor) compareHeads() (ahead *head, err error) {
	leading, heads := a.network.provedHeads()
	if err := a.checkReadKept(); err != nil {
		return nil, err
	} else if leading == nil && a.began && !a.state.Roster().DescendsFrom(a.Trust.Roster) {
		return nil, fmt.Errorf("%w: no validator shows a block of the anchor's roster", ErrUnavailable)
	} else if leading == nil {
		return nil, nil
	}
	last, latest := a.state.Head(), a.state.Roster()
	if last != nil {
		latest = chain.RosterOf(latest, &last.Header)
	}
	own := latest
	if last == nil || len(leading.roster.Amendments) > len(own.Amendments) {
		latest, ahead = leading.roster, leading
	}
	for _, h := range heads {
		if h.roster.Hash != latest.Hash && !replaced(h.roster.Amendments, latest.Amendments) {
			return nil, fmt.Errorf("%w: %s shows one under roster %s, and the other is under roster %s, with other amendments",
				ErrTwoLogs, h.by, h.roster.Hash, latest.Hash)
		}
	}
	if last == nil || ahead != nil && ahead.block.Header == last.Header {
		return nil, nil
	} else if ahead != nil && proof.TrustHeader(&ahead.block.Header, latest, time.Now()).Admits(&last.Header, own) != nil {
		return nil, a.retiredKeys(ahead)
	}
	return ahead, nil
}

// retired reports whether a later roster is known to have been in force.
func (a *auditor) retired(roster *ledger.Roster) bool {
	if a.network == nil {
		return false
	}
	leading, _ := a.network.provedHeads()
	return leading != nil && replaced(roster.Amendments, leading.roster.Amendments)
}

// replaced reports whether a later history goes on from an earlier one, or from its twin.
func replaced(earlier, later []*ledger.Amendment) bool {
	n := len(earlier)
	return n < len(later) && (n == 0 || earlier[n-1].Terms() == later[n-1].Terms())
}

func (a *auditor) retiredKeys(ahead *head) error {
	return fmt.Errorf("%w: block %d was read under a former roster, and does not lead to block %d of %s; %s",
		ErrTwoLogs, a.state.Height(), ahead.height, ahead.by, discard)
}

// endFollowing judges a follower that was interrupted. If its surveys have met no current validator, it makes one more, which
// ends by its own timeouts: the blocks that it has read since may have come from one.
func (a *auditor) endFollowing(ctx context.Context) error {
	if a.network == nil {
		return nil
	} else if a.cutOff != nil {
		a.report.Warnings = append(a.report.Warnings, "the log may go further: "+a.cutOff.Error())
	}
	if !a.network.heardCurrent() && (a.network.survey(context.WithoutCancel(ctx)) != nil || !a.network.heardCurrent()) {
		return errors.New("it was interrupted before it heard a validator that has reached the present")
	}
	ahead, err := a.compareHeads()
	if ahead != nil {
		return errors.New("it was interrupted before it reached a block of the present roster")
	}
	return err
}
