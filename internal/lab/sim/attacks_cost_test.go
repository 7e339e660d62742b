//go:build long

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These are attacks under the cost model, with the library's writers and 200,000 transfers a second.
// They are held to the fault table's target for liars. For the full size, add -table.size 30.

var errStandstill = errors.New("nothing has been sealed")

// underLoad returns nil if the attack has stopped the log.
func underLoad(t *testing.T, length time.Duration, attack func(*Fleet)) *Report {
	t.Parallel()
	trial := peakTrial(max(*attackFor, length))
	trial.Workers, trial.direct = 4, func(f *Fleet) {
		attack(f)
		f.after(trial.Duration-ms, func() { // which spares the wait for answers that do not come
			if still := f.now - f.head().at; still > trial.Duration/2 {
				f.fail(fmt.Errorf("%w for %v", errStandstill, still))
			}
		})
	}
	report, err := trial.Run()
	if errors.Is(err, errStandstill) {
		t.Run("waits", func(t *testing.T) { expected.Require(t, false, "%v", err) })
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	report.Print(&text)
	t.Log("\n" + text.String())
	t.Run("waits", func(t *testing.T) {
		gap, p99 := report.LongestGap(0, trial.Duration), report.Wait(0.99, 0, trial.Duration)
		expected.Require(t, gap <= time.Second && p99 <= 2*time.Second, "the longest gap is %s, and the p99 %s", inMilliseconds(gap), inMilliseconds(p99))
	})
	return report
}

func (f *Fleet) head() *commit { return &f.logbook.blocks[len(f.logbook.blocks)-1] }

// rewritingCore changes what a core casts.
type rewritingCore struct {
	node.Core
	change func(wire.Message) wire.Message
}

func (c rewritingCore) Step(now time.Time) (catchup.Effects, time.Time) {
	effects, deadline := c.Core.Step(now)
	for i := range effects.Cast {
		effects.Cast[i].Message = c.change(effects.Cast[i].Message)
	}
	return effects, deadline
}

// With one such batch in the draft, the longest gap is 0.5 s.
func TestUnderLoadOneDraftOfMissingBatches(t *testing.T) {
	underLoad(t, aftermath, falseDraft(proof.MaxSlots))
}

// Nobody votes for the draft. Dated at the true time, it leaves the p99 at about 320 ms from 5 s on.
func TestUnderLoadOneEarlyDraft(t *testing.T) {
	report := underLoad(t, 2*aftermath, falseDraft(1))
	if report != nil {
		p99 := report.Wait(0.99, aftermath, 2*aftermath)
		expected.Require(t, p99 <= 500*ms, "from %v after the draft, the p99 is %s", aftermath, inMilliseconds(p99))
	}
}

// phantomHeader dates a header as late as voters allow, and has it order so many batches that nobody holds.
func phantomHeader(h proof.Header, sealed uint64, params *ledger.Params, batches int) wire.Candidate {
	const ahead = 1450 * ms
	h.Time, h.Round = h.Time+int64(ahead), min(h.Round+uint64(ahead/params.Round), sealed+params.Window)
	var closings proof.Closings
	for round := sealed + 1; round <= h.Round; round++ {
		for lane := range int(params.Wave) {
			c, digest := uint16(params.CommitteeAt(round, lane)), canon.Hash{1, byte(round), byte(lane)}
			closings = append(closings, proof.Closing{Round: round, Committee: c, State: proof.Ordered, Digest: digest})
		}
	}
	closings = closings[:min(batches, len(closings))]
	h.Closings, h.Endorsers = closings.Hash(), closings.Endorsers()
	return wire.Candidate{Header: h, Closings: closings}
}

// falseDraft has the seal's leader send one such header, and be honest otherwise.
func falseDraft(batches int) func(*Fleet) {
	return func(f *Fleet) {
		v, params := f.validators[f.head().Epoch.SealLeader], f.trial.params()
		var lie *wire.Draft
		v.core = rewritingCore{v.core, func(message wire.Message) wire.Message {
			d, ok := unwrapped(message).(*wire.Draft)
			if !ok || d.Header.Proposer != v.id || lie != nil && lie.Header.Height != d.Header.Height {
				return message
			}
			if lie == nil {
				lie = &wire.Draft{Candidate: phantomHeader(d.Header, v.head.Epoch.Round, &params, batches), View: d.View, Previous: d.Previous}
				s := lie.Header.Statement(proof.Prepare, d.View)
				lie.Signature = v.config.Identity.Sign(s.ProposalMessage(f.secrets.Roster.Network))
			}
			return rewrapped(message, lie)
		}}
	}
}

// The liar is not charged for sending, since it may have a larger machine and write many frames at once.
func TestUnderLoadOneGreeter(t *testing.T) {
	underLoad(t, aftermath, func(f *Fleet) {
		at, params := f.head().Epoch, f.trial.params()
		liar, hello := f.validators[at.Plan.Succession[len(at.Plan.Succession)-1]], &wire.Hello{Nonce: ledger.Nonce{7}}
		liar.end() // it reads no answers
		var greet func(round uint64)
		greet = func(round uint64) {
			at := f.head().Epoch
			for lane := range int(params.Wave) {
				c, count := params.CommitteeAt(round, lane), 128
				if c == 0 {
					count = 1
				}
				members := at.Plan.Committees[c].Members
				for _, id := range slices.Backward(members[:min(len(members), len(members)-quorum(len(members))+2)]) {
					for range count {
						(&packet{from: liar.task, to: f.validators[id].task, message: hello, bytes: 20}).deliver()
					}
				}
			}
			f.after(params.Round, func() { greet(round + 1) })
		}
		first := at.RoundAt(params, dawn.Add(f.now)) + 3
		f.after(at.Due(params, first).Sub(dawn)-f.now-30*ms, func() { greet(first) })
	})
}
