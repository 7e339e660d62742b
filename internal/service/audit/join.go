package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Why results do not join.
var (
	ErrBadResult = errors.New("a result cannot be believed")
	ErrGap       = errors.New("the results leave a gap")
	ErrDisagree  = errors.New("the results disagree")
)

// joiner passes over all results together, a height at a time.
type joiner struct {
	Options
	founding *ledger.Roster
	opened   time.Time
	report   Report
	keys     *keyLog

	last           *tally // nil at genesis
	lastOf         *result
	ending         conclusion // of lastOf, if that has ended
	standings      map[*result]standing
	standingsAt    map[uint64]*result // by position
	authorityNamed bool
}

// Join gives the report and the balances of one audit from genesis, out of the results of its stretches, in any order. Key must have
// signed them. Of the other options it uses only Genesis, Scheme, Trust, LogHash, Listed, Spare and Files.Balances.
func Join(ctx context.Context, o Options, paths []string) (_ *Report, err error) {
	o.Scheme, o.Spare = cmp.Or(o.Scheme, keys.BLS), slices.Concat(o.Spare, paths)
	j := &joiner{Options: o, founding: ledger.NewRoster(o.Genesis), opened: time.Now(), standings: map[*result]standing{}, standingsAt: map[uint64]*result{}}
	j.report = Report{Network: j.founding.Network, Totals: Totals{LogHash: LogHash(j.founding.Network, 0)}, Sources: paths}
	if len(paths) == 0 {
		return nil, errors.New("there are no results to join")
	} else if err := o.CheckNames(); err != nil {
		return nil, err
	}
	results := make([]*result, len(paths))
	defer func() {
		for _, r := range results {
			if r != nil {
				err = errors.Join(err, r.Close())
			}
		}
	}()
	var opening errgroup.Group
	opening.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		opening.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				results[i], err = openResult(path, j.founding.Network, o.Key.Public())
			}
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return nil, err
	}
	return j.run(ctx, slices.Clone(results))
}

func (j *joiner) run(ctx context.Context, results []*result) (_ *Report, err error) {
	files := Files{Balances: j.Files.Balances}
	held, err := lockFiles("", files)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, held.close()) }()
	exports, err := openExports(files, "", extents{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, exports.close()) }()
	if j.keys, err = openKeyLog("", &progress{KeySalt: newKeySalt()}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, j.keys.close()) }()

	slices.SortStableFunc(results, func(a, b *result) int { return cmp.Compare(a.next.header.Height, b.next.header.Height) })
	for len(results) > 0 {
		if results, err = j.step(results); cmp.Or(err, ctx.Err()) != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
	}
	balances, err := j.lastOf.balances(&j.ending)
	if err == nil {
		err = j.checkEnding(balances)
	}
	if err == nil {
		j.report.Repeats, _, err = j.keys.check()
	}
	if err == nil {
		err = exports.finish(balances, j.authorityNamed, false)
	}
	if err != nil {
		return nil, err
	}
	j.report.Epoch, j.report.Suspended, j.report.Embargoed = j.last.header.Epoch, j.ending.Suspended, j.ending.Embargoed
	return &j.report, j.report.repeatError()
}

// step takes the next block from all results that have it, which are the first. It returns those that go on.
func (j *joiner) step(results []*result) ([]*result, error) {
	first := results[0]
	if first.next.header.Height != j.report.Height+1 || j.last != nil && j.report.Position < j.last.header.Position {
		return nil, fmt.Errorf("%w: they reach position %d in block %d, and %s goes on with block %d",
			ErrGap, j.report.Position, j.report.Height, first.Name(), first.next.header.Height)
	}
	n := 1
	for n < len(results) && results[n].next.header.Height == first.next.header.Height {
		n++
	}
	longest := slices.MaxFunc(results[:n], func(a, b *result) int { return cmp.Compare(a.next.sums.Position, b.next.sums.Position) })
	t := longest.next
	if err := j.take(longest); err != nil {
		return nil, err
	}
	for _, r := range results[:n] {
		own := r.next
		if !own.agrees(t) {
			return nil, fmt.Errorf("%w: %s and %s differ in block %d", ErrDisagree, longest.Name(), r.Name(), t.header.Height)
		}
		err := r.advance()
		if err == nil && r.next == nil {
			err = j.end(r, own.sums.Position)
		} else if err == nil && r.next.header.Height != own.header.Height+1 {
			err = r.wrong("block %d follows block %d", r.next.header.Height, own.header.Height)
		}
		if err != nil {
			return nil, err
		}
	}
	going := slices.DeleteFunc(results[:n], func(r *result) bool { return r.next == nil })
	return slices.Delete(results, len(going), n), nil
}

// agrees compares a tally with another of the same block, which goes at least as far.
func (t *tally) agrees(longer *tally) bool {
	common := slices.IndexFunc(longer.uses, func(u use) bool { return u.position > t.sums.Position })
	if common < 0 {
		common = len(longer.uses)
	}
	return t.header == longer.header && t.completes == longer.completes && slices.Equal(t.uses, longer.uses[:common]) &&
		(t.sums.Position < longer.sums.Position || t.sums == longer.sums && t.authorityNamed == longer.authorityNamed)
}

// take adds a result's next block. A stretch starts from the checkpoint that its first header names, so if that is the one which
// the execution of the block before has completed, it started from the true state.
func (j *joiner) take(r *result) error {
	t, previous := r.next, j.founding.Network
	var checkpoint proof.Checkpoint
	if j.last != nil {
		previous, checkpoint = j.last.header.Hash(), cmp.Or(j.last.completes, j.last.header.Checkpoint)
	}
	if t.header.Previous != previous || t.header.Checkpoint != checkpoint {
		return fmt.Errorf("%w: block %d of %s does not follow from the block and the state before it", ErrDisagree, t.header.Height, r.Name())
	}
	position := j.report.Position
	for _, u := range t.uses {
		if u.position <= position {
			return r.wrong("the keys of block %d are out of order", t.header.Height)
		}
		position = u.position
	}
	if position > t.sums.Position || t.sums.Position > t.header.Position || max(t.sums.Transfers, t.sums.Posted) > uint64(len(t.uses)) {
		return r.wrong("it counts more than block %d holds", t.header.Height)
	}
	j.report.add(t)
	j.report.Height, j.last, j.lastOf, j.authorityNamed = t.header.Height, t, r, j.authorityNamed || t.authorityNamed
	return j.keys.add(j.keys.salt.deal(t.uses))
}

// end reads the conclusion of a result that ends at a position.
func (j *joiner) end(r *result, position uint64) error {
	c, err := r.conclusion()
	if err != nil {
		return err
	}
	if other := j.standingsAt[position]; other != nil && !reflect.DeepEqual(j.standings[other], c.standing) {
		return fmt.Errorf("%w: %s and %s differ on the accounts at position %d", ErrDisagree, other.Name(), r.Name(), position)
	}
	if j.standingsAt[position], j.standings[r] = r, c.standing; r == j.lastOf {
		j.ending = c
	}
	return nil
}

// checkEnding sets the last result against the seal of its last block, which vouches for every header before it too.
func (j *joiner) checkEnding(balances [][]int64) error {
	var b proof.Block
	var amendments []*ledger.Amendment
	r := j.lastOf
	if err := canon.Decode(j.ending.Last, lastBlock(&b, &amendments)); err != nil || b.Header != j.last.header {
		return r.wrong("it lacks its last block")
	}
	latest, err := j.founding.Follow(j.Scheme, amendments)
	if err != nil {
		return r.wrong("%w", err)
	}
	sealer := chain.RosterOf(latest, &b.Header)
	if err := errors.Join(b.Check(), b.Verify(j.Scheme, sealer)); err != nil {
		return r.wrong("%w", err)
	}
	if fault := j.report.checkSum(ledger.NewBooks(j.founding).Outstanding, balances); fault != nil {
		return r.wrong("%s", fault.Problem)
	}
	for book := 0; book < min(len(balances), len(b.Tips)) && j.report.Position == b.Header.Position; book++ {
		if sum, _ := sumOf(balances[book]); sum != b.Tips[book].Total || len(balances[book]) != int(b.Tips[book].Accounts) {
			return r.wrong("the accounts of processor %d do not add up to what is sealed", ledger.BookOwner(book))
		}
	}
	return j.checkTrue(&b.Sealed, sealer)
}

// checkTrue ties the last block to the present roster, unless its own audit has done so.
func (j *joiner) checkTrue(last *proof.Sealed, sealer *ledger.Roster) error {
	if j.LogHash != nil {
		return j.report.checkHash(*j.LogHash)
	}
	if j.Trust.Roster == nil {
		j.Trust = proof.TrustGenesis(j.founding)
	}
	if err := j.Trust.Admits(&last.Header, sealer); err != nil {
		return fmt.Errorf("%w: block %d of %s: %w", ErrTwoLogs, last.Header.Height, j.lastOf.Name(), err)
	}
	if !j.ending.Adrift || j.Listed != nil && j.Listed(&last.Header) {
		return nil
	}
	if err := j.Trust.Confirms(last, sealer, j.opened); err != nil {
		return fmt.Errorf("block %d, the last of %s: %w; add the later stretches, or give --log-hash", last.Header.Height, j.lastOf.Name(), err)
	}
	return nil
}
