package main

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

var onlyUnaware = regexp.MustCompile(`: processors \[[\d ]+\] have only gateways that did not see the log stop;`)

// waiveForUnseenTakeovers follows a blackout that came during the recovery from another. That can strike between the gateways' takeovers
// and their sight of them, which leaves them no say (bug 1507). If every validator says just that for long, this notes the expected
// failure and gives the waiver, as operators must. Any other stall is left to fail the run.
func (f *fleet) waiveForUnseenTakeovers(ctx context.Context) error {
	const patience = 20 * time.Second
	var statuses []status
	for end := time.Now().Add(patience); time.Now().Before(end) && sleep(ctx, 300*time.Millisecond); {
		if statuses = f.net.statuses(ctx); slices.ContainsFunc(statuses, func(s status) bool { return s.Voting }) {
			return nil
		}
	}
	if ctx.Err() != nil || len(statuses) == 0 || slices.ContainsFunc(statuses, func(s status) bool {
		return s.Waits.For != "processors" || !onlyUnaware.MatchString(s.Waits.Advice)
	}) {
		return nil
	}
	note, err := expected.Judge("check/second-blackout", false, statuses[0].Waits.Advice)
	f.rec.fault("give the waiver: %s", note)
	kill(f.validators...)
	err = errors.Join(err, each(f.validators, func(p *process) error { return p.startAs(append(slices.Clone(p.command), "--waive-silent")) }))
	for _, p := range f.validators { // so that no later fault meets the waiver
		if err != nil || !f.awaitVoters(ctx) {
			break
		}
		kill(p)
		err = p.start()
	}
	return err
}
