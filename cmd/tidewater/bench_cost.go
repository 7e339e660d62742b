package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The rates give the batches of 200,000 and a million transfers a second, or of a quarter as many holds, in rounds of 50 ms.
const (
	costTransfers = 50_000 // in a round, at the high rate
	costHolds     = 12_500
	costRatio     = 5
)

// These are in rounds. A network that codes a block does so up to an epoch and a quarter after its seal, and that must count for its own rate.
const (
	costEpoch    = 16
	costSettling = costEpoch * 3 / 2
	costPeriod   = 2 * (costSettling + 2*costEpoch)
)

type benchCostCommand struct {
	Dir     devnet.Dir    `help:"A running network's folder. Without one, it starts 12 validators with 150 million accounts, in 20 GB."`
	Round   time.Duration `default:"250ms" help:"The round of the network that it starts. 250ms needs six cores, and twice as long needs half."`
	Periods int           `default:"2" help:"How often to send at the low rate and then at the high one, for 56 rounds each."`
	// Holds and Terms are off for the reason that they are in bench.go, which says when to turn them on.
	Holds bool `help:"Measure a hold with its acceptance, and not a transfer."`
	Terms bool `help:"Give every payment a deadline and a reference."`
	Audit bool `help:"Compare every answer with a replay of the log."`
}

func (c *benchCostCommand) Validate() error {
	if c.Periods < 1 || c.Periods > 1000 {
		return errors.New("--periods must be from 1 to 1000")
	}
	return nil
}

// shape has each validator receive and relay about as one of 32 × 30 does. Wide batches travel whole among four, as nearly
// all do in that fleet, and with short epochs a checkpoint is always being scanned. Twelve are too few to code their
// history. Sixteen would, but each would store half of it, which costs far more than a fleet's coding.
func (c *benchCostCommand) shape() devnet.Shape {
	three := new(int64(3))
	return devnet.Shape{
		Committees: three, CommitteeSize: new(int64(4)), Wave: three, Round: &c.Round, Epoch: new(costEpoch * c.Round), CheckpointEpochs: new(int64(1)),
		Processors: new(int64(60)), Accounts: new(int64(150_000_000)),
		BatchBytes: new(int64(2 * ledger.MaxBatchBytes)), BatchWork: new(int64(2 * ledger.MaxBatchBytes)),
	}
}

func (c *benchCostCommand) Run(ctx context.Context, out *output) (err error) {
	ctx, cancel := context.WithCancel(untilGoRunEnds(ctx))
	defer cancel()
	run := &benchRunCommand{Dir: c.Dir, Burst: 1, Holds: c.Holds, Terms: c.Terms, Cost: true}
	if run.Share.Hosts = 1; c.Dir == "" {
		run.Shape = c.shape()
		stop, startErr := run.startNetwork(ctx)
		if startErr != nil {
			return shapeAsUsage(startErr)
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	target, err := bench.OpenTarget(run.Dir)
	if err != nil {
		return err
	}
	defer target.Close()
	round := target.Genesis.Params.Round
	high := costTransfers / round.Seconds()
	if c.Holds {
		high = costHolds / round.Seconds()
	}
	target.Holds, run.Rate, run.Duration = c.Holds, &high, time.Duration(c.Periods)*costPeriod*round
	config := bench.Config{Drain: time.Minute, Progress: stderr, Terms: run.terms()}
	if err := run.connect(ctx, target, &config); err != nil {
		return err
	}
	config.Source = &load.Steps{Source: config.Source, Period: costPeriod * round, Ratio: costRatio}
	outcome, err := run.measure(ctx, config)
	outcome.Network = target.Genesis.Hash()
	if err = errors.Join(err, target.Close()); err == nil && c.Audit {
		fmt.Fprintln(stderr, "Auditing the log.")
		err = target.Audit(ctx, outcome.Result, outcome.Positions)
	}
	if err != nil {
		return err
	}
	marginal := outcome.Marginal(costPeriod*round, costSettling*round, high/costRatio, high)
	return reportCost(out, outcome.Summarize(result.Span{}), marginal, costSettling*round)
}

// reportCost gives no cost for a network that fell behind, since its work was then not done at the rates that were sent.
func reportCost(out *output, summary *result.Summary, marginal *result.Marginal, settling time.Duration) error {
	var err error
	if marginal == nil {
		err = errors.New("there are too few samples; it needs Linux, validators on this machine, and rounds of 50ms or more")
	} else if summary.P99 > result.Millis(settling.Milliseconds()) {
		err = fmt.Errorf("the p99 was over %v, so the network fell behind; give it more cores, or a longer --round", settling)
	}
	if err = cmp.Or(summary.Err(), err); err != nil {
		return errors.Join(out.print(summary, "%v", summary), err)
	}
	return out.print(struct {
		*result.Summary
		Marginal *result.Marginal `json:"marginal_cost"`
	}{summary, marginal}, "%v%v", summary, marginal)
}
