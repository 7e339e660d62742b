// Package audit replays the log, trusting nothing but genesis.
//
// One goroutine reads blocks from the sources, many check their signatures, and one executes them in
// order with the validators' own code (package chain). On top of what a validator checks, an audit
// checks that no processor used a key twice, that no balance is negative, and that the balances add up
// to the money outstanding.
package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// DefaultPatience is how long an audit waits for a block that should exist.
const DefaultPatience = time.Minute

// Options describe an audit. Only Genesis and Sources are required.
type Options struct {
	Genesis *ledger.Genesis
	Scheme  keys.Scheme // keys.BLS if nil
	// Sources are copies of the log, which must all agree.
	Sources []Source
	// Until, if not nil, is the position to stop at. Otherwise the audit stops at the height that the
	// sources had when it began or, with Follow, when its context ends.
	Until  *uint64
	Follow bool
	// Patience is how long to wait for Until, once at the end of the log. Zero means DefaultPatience.
	Patience time.Duration
	// State is a folder in which to save progress, and from which to resume.
	State string
	Files Files
	// Net, if not nil, asks for the net positions between processors over a range.
	Net *Range

	// Entry is called for each entry in order of position. The value is reused.
	Entry func(*ledger.Logged)
	// Progress is called after each block.
	Progress func(Progress)
}

// Progress is how far an audit has come.
type Progress struct {
	Height, Position uint64
	Goal             uint64 // the height to reach, or 0 if it is not known
}

// Totals describe the log up to a position.
type Totals struct {
	Position  uint64 `json:"position"`
	Transfers uint64 `json:"transfers"` // of any outcome
	Posted    uint64 `json:"posted"`    // transfers that moved money
	// LogHash names the log up to Position, whoever served it and whatever came later.
	LogHash  canon.Hash `json:"log_hash"`
	Issued   Money      `json:"issued"`
	Redeemed Money      `json:"redeemed"`
}

// Report is the result of an audit.
type Report struct {
	Network canon.Hash `json:"network"`
	Totals
	Height uint64 `json:"height"` // the last block checked
	Epoch  uint64 `json:"epoch"`  // of that block
	// Outstanding is the opening balances plus Issued minus Redeemed. The balances add up to it.
	Outstanding Money       `json:"outstanding"`
	Net         *Settlement `json:"net,omitempty"`
	ResumedAt   uint64      `json:"resumed_at,omitempty"` // the position that an earlier run had reached
	Sources     []string    `json:"sources"`
	// Warnings tell of sources that were behind, or that were dropped for serving bad blocks.
	Warnings []string `json:"warnings,omitempty"`
}

// LogHash returns the name of the log up to a position, given the hash of the header of the block that
// holds it (for position 0, of genesis). A receipt has both.
func LogHash(header canon.Hash, position uint64) canon.Hash {
	return canon.SumOf("log", canon.Func(func(c *canon.Codec) {
		header.Code(c)
		canon.U64(c, &position)
	}))
}

// auditor is a running audit.
type auditor struct {
	Options
	founding *ledger.Roster
	state    *chain.State
	report   Report
	keys     *keyLog
	exports  *exports
	net      *netting
	// beyond is the last block if it runs past Until: the state has executed more than the report covers.
	beyond    *proof.Block
	settleDue time.Time
	// authorityNamed is whether an entry has named an account of the authority, which is listed only then.
	authorityNamed bool
}

// Run audits the log. If the log is wrong, the error is a *Fault.
func Run(ctx context.Context, o Options) (_ *Report, err error) {
	a, err := open(o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, a.close()) }()
	stopped := a.replay(ctx)
	if fault := new(Fault); errors.As(stopped, &fault) {
		return nil, a.firstFault(fault)
	}
	if errors.Is(stopped, errOutput) {
		return nil, stopped // a block is half recorded, so nothing may be saved
	}
	if err := a.settle(); err != nil {
		return nil, err
	}
	if stopped != nil && !(o.Follow && o.Until == nil && ctx.Err() != nil) {
		return nil, fmt.Errorf("the audit stopped after position %d: %w", a.report.Position, stopped)
	}
	return a.finish()
}

func open(o Options) (*auditor, error) {
	if o.Scheme == nil {
		o.Scheme = keys.BLS
	}
	if o.Patience == 0 {
		o.Patience = DefaultPatience
	}
	if len(o.Sources) == 0 {
		return nil, errors.New("there is no log to audit")
	}
	if err := errors.Join(o.Genesis.Check(), o.Genesis.CheckPossession(o.Scheme)); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	a := &auditor{Options: o, founding: ledger.NewRoster(o.Genesis), settleDue: time.Now().Add(settleEvery)}
	saved, err := a.load()
	if err != nil {
		return nil, err
	}
	a.report = Report{Network: a.founding.Network, Totals: saved.Totals, ResumedAt: saved.Totals.Position}
	a.net, a.authorityNamed = saved.Net, saved.AuthorityNamed
	if a.keys, err = openKeyLog(o.State, saved.Keys); err != nil {
		return nil, err
	}
	if a.exports, err = openExports(o.Files, saved.Lengths); err != nil {
		return nil, errors.Join(err, a.keys.close())
	}
	return a, nil
}

func (a *auditor) close() error { return errors.Join(a.keys.close(), a.exports.close()) }

// done reports whether the audit has reached Until.
func (a *auditor) done() bool { return a.Until != nil && a.report.Position >= *a.Until }

// replay takes in the log. A source that serves a bad block gets the chance to find another copy.
func (a *auditor) replay(ctx context.Context) error {
	for !a.done() {
		err := a.pipeline(ctx)
		fault := new(Fault)
		if !errors.As(err, &fault) || fault.source == nil || !fault.source.Reject(fault.Origin) {
			return err
		}
		a.report.Warnings = append(a.report.Warnings, fault.Error())
	}
	return nil
}

// firstFault looks for a repeated key, which is noticed late, before a fault that was noticed at once.
func (a *auditor) firstFault(fault *Fault) error {
	if repeat := new(Fault); errors.As(a.keys.check(), &repeat) && repeat.Position < fault.Position {
		return repeat
	}
	return fault
}

// record does an auditor's own work on a block that the state has just executed.
func (a *auditor) record(b *proof.Block) error {
	last, balances := b.Header.Position, a.state.AllBalances()
	if a.Until != nil && last > *a.Until {
		last, a.beyond = *a.Until, b
	}
	netted := a.net.observe(&b.Header, a.report.Position, last)
	var fault *Fault
	b.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
		if l.Position > last || fault != nil {
			return
		}
		if l.Outcome == ledger.Posted && l.Kind.Moves() && balances[l.From.Processor.Book()][l.From.Index] < 0 {
			fault = &Fault{Position: l.Position, Height: b.Header.Height, Problem: fmt.Sprintf("account %s is overdrawn", l.From)}
		}
		a.count(bundle.ID.Processor, l, netted)
	})
	if fault != nil {
		return fault
	}
	if last > a.report.Position {
		a.report.Position, a.report.LogHash = last, LogHash(a.state.HeadHash(), last)
	}
	if err := errors.Join(a.exports.block(b, a.report.Position), a.keys.err); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

var errOutput = errors.New("cannot write")

func (a *auditor) count(p ledger.ProcessorID, l *ledger.Logged, netted bool) {
	if l.Kind != ledger.Generation {
		a.keys.add(p, l.Key, l.Position)
	}
	if l.From.Processor == ledger.Authority || l.To.Processor == ledger.Authority {
		a.authorityNamed = true
	}
	if l.Kind == ledger.Transfer {
		a.report.Transfers++
		a.exports.transfer(l)
	}
	if l.Outcome == ledger.Posted {
		switch l.Kind {
		case ledger.Transfer:
			if a.report.Posted++; netted {
				a.net.add(l)
			}
		case ledger.Issue:
			a.report.Issued.add(l.Amount)
		case ledger.Redeem:
			a.report.Redeemed.add(l.Amount)
		default:
		}
	}
	if a.Entry != nil {
		a.Entry(l)
	}
}

// settleEvery is the least time between two settlings. They also take no more than a fifth of the time.
const settleEvery = 30 * time.Second

// settle runs the checks that pass over everything, and saves the progress that they vouch for.
func (a *auditor) settle() error {
	began := time.Now()
	defer func() { a.settleDue = time.Now().Add(max(settleEvery, 4*time.Since(began))) }()
	if err := a.keys.check(); err != nil {
		return err
	}
	if a.beyond != nil { // progress was saved before that block
		return nil
	}
	if err := a.checkSum(a.state.AllBalances()); err != nil {
		return err
	}
	if err := a.save(); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

// checkSum checks balances as of the report's position against what is outstanding.
func (a *auditor) checkSum(balances [][]int64) error {
	var sum Money
	for book, accounts := range balances {
		for index, balance := range accounts {
			if balance < 0 {
				account := ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(index)}
				return &Fault{Position: a.report.Position, Problem: fmt.Sprintf("account %s is overdrawn", account)}
			}
			sum.add(balance)
		}
	}
	outstanding := a.report.Issued.minus(a.report.Redeemed)
	for _, p := range a.Genesis.Processors {
		outstanding = outstanding.plus(product(uint64(p.Accounts), uint64(p.OpeningBalance)))
	}
	if a.report.Outstanding = outstanding; sum != outstanding {
		return &Fault{Position: a.report.Position, Problem: fmt.Sprintf("the balances add up to %s, but %s is outstanding", sum, outstanding)}
	}
	return nil
}

func (a *auditor) finish() (*Report, error) {
	balances := a.state.AllBalances()
	if a.beyond != nil {
		balances = rewind(balances, a.beyond, a.report.Position)
		if err := a.checkSum(balances); err != nil {
			return nil, err
		}
	}
	if err := a.exports.finish(balances, a.authorityNamed, a.State == ""); err != nil {
		return nil, err
	}
	if head := a.state.Head(); head != nil {
		a.report.Height, a.report.Epoch = head.Header.Height, head.Header.Epoch
	}
	for _, source := range a.Sources {
		a.report.Sources = append(a.report.Sources, source.String())
	}
	a.report.Net = a.net.settlement()
	return &a.report, nil
}

// rewind takes balances back to a position inside the last block. It spoils the state that they came from.
func rewind(balances [][]int64, b *proof.Block, position uint64) [][]int64 {
	opened := make([]int, len(balances))
	b.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
		if l.Position <= position {
			return
		}
		l.Changes(func(a ledger.Account, amount int64) { balances[a.Processor.Book()][a.Index] -= amount })
		if l.Kind == ledger.Open && l.Outcome == ledger.Posted {
			opened[bundle.ID.Processor.Book()]++
		}
	})
	for book := range balances {
		balances[book] = balances[book][:len(balances[book])-opened[book]]
	}
	return balances
}
