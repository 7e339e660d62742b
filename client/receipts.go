package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// blocksAtOnce bounds the blocks that one call fetches side by side.
	blocksAtOnce = 4
	// pinnedBytes bounds the blocks that one call keeps alive for a few receipts each. Further such receipts are copies, of about copyBytes.
	pinnedBytes, copyBytes = 64 << 20, 2 << 10
)

// ProvedResult is a result with its receipt, which is zero unless it is Committed.
type ProvedResult struct {
	Result
	proof.Proved
}

// CommitWithReceipts is Commit, and also waits for the receipts. With an error, a Committed result may lack its own.
func (c *Client) CommitWithReceipts(ctx context.Context, entries ...ledger.Entry) ([]ProvedResult, error) {
	results, err := c.Commit(ctx, entries...)
	if len(results) == 0 {
		return nil, err
	}
	receipts, missing := c.ReceiptsOf(ctx, results)
	proved := make([]ProvedResult, len(results))
	for i := range proved {
		proved[i] = ProvedResult{results[i], receipts[i]}
	}
	return proved, cmp.Or(err, missing)
}

// ReceiptsOf is ReceiptsAt for results. Those that are not Committed get the zero value.
func (c *Archive) ReceiptsOf(ctx context.Context, results []Result) ([]proof.Proved, error) {
	wanted := make([]wantedReceipt, 0, len(results))
	for i := range results {
		if results[i].Status == Committed {
			wanted = append(wanted, wantedReceipt{results[i].Position, i})
		}
	}
	return c.gather(ctx, wanted, len(results))
}

// ReceiptsAt returns the verified receipts of positions to which the processor is party, in order. With an error, some are zero.
//
// Recent receipts need no validator. For older ones, the client fetches the processor's part of each block once. It gets payments
// to the processor as they are made only if it has a Feed or reads Accounts. Those of protocol 3 give ErrSendersReceipt.
func (c *Archive) ReceiptsAt(ctx context.Context, positions ...uint64) ([]proof.Proved, error) {
	wanted := make([]wantedReceipt, len(positions))
	for i, position := range positions {
		wanted[i] = wantedReceipt{position, i}
	}
	return c.gather(ctx, wanted, len(positions))
}

// ReceiptAt is ReceiptsAt for one position, such as that of a payment to the processor.
func (c *Archive) ReceiptAt(ctx context.Context, position uint64) (*proof.Receipt, error) {
	receipts, err := c.ReceiptsAt(ctx, position)
	if err != nil {
		return nil, err
	}
	return receipts[0].Receipt()
}

type wantedReceipt struct {
	position uint64
	index    int // in the answer
}

// gathering is one call for receipts.
type gathering struct {
	*Archive
	receipts []proof.Proved
	pinned   atomic.Int64 // see pinnedBytes
	helpers  atomic.Int32 // goroutines besides the caller's
}

func (c *Archive) gather(ctx context.Context, wanted []wantedReceipt, count int) ([]proof.Proved, error) {
	g := &gathering{Archive: c, receipts: make([]proof.Proved, count)}
	if c.running.Err() != nil { // perhaps with ErrFalseLog
		return g.receipts, c.closed()
	}
	if wanted = g.cut(wanted, c.blocks.find); len(wanted) == 0 {
		return g.receipts, nil
	}
	slices.SortFunc(wanted, func(a, b wantedReceipt) int { return cmp.Compare(a.position, b.position) })
	return g.receipts, g.fetch(ctx, wanted)
}

// cut takes what it can from the blocks that find gives, and returns the rest.
func (g *gathering) cut(wanted []wantedReceipt, find func(position uint64) *proof.Cutter) (rest []wantedReceipt) {
	runs := map[*proof.Cutter][][]wantedReceipt{}
	for len(wanted) > 0 {
		cutter, count := find(wanted[0].position), 0
		for _, w := range wanted {
			receipt, found := cutter.Cut(w.position)
			if !found {
				break
			}
			g.receipts[w.index], count = receipt, count+1
		}
		if count == 0 {
			rest, count = append(rest, wanted[0]), 1
		} else {
			runs[cutter] = append(runs[cutter], wanted[:count])
		}
		wanted = wanted[count:]
	}
	for cutter, taken := range runs {
		g.release(cutter, taken)
	}
	return rest
}

// release copies the receipts that were cut from a block, if the call has pinned enough and the copies are smaller than the block.
// A copy takes fifty times as long as a cut, so a caller whose whole backlog was copied would never catch up.
func (g *gathering) release(cutter *proof.Cutter, runs [][]wantedReceipt) {
	size, copies := cutter.Size(), 0
	for _, run := range runs {
		copies += len(run) * copyBytes
	}
	if copies >= size || g.pinned.Add(int64(size))-int64(size) < pinnedBytes {
		return
	}
	for _, w := range slices.Concat(runs...) {
		g.receipts[w.index] = g.receipts[w.index].Detached()
	}
}

// fetch asks validators for ascending positions. After each block it hands half of the rest to another goroutine, if it may.
func (g *gathering) fetch(ctx context.Context, wanted []wantedReceipt) error {
	for len(wanted) > 0 {
		next := uint64(0)
		if len(wanted) > 1 {
			next = wanted[1].position
		}
		receipt, cutter, err := g.fetchReceipt(ctx, wanted[0].position, next)
		if err != nil {
			return err
		}
		if cutter != nil {
			wanted = g.cut(wanted, func(uint64) *proof.Cutter { return cutter })
		} else {
			g.receipts[wanted[0].index], wanted = receipt.Proved(), wanted[1:]
		}
		if half := len(wanted) / 2; half > 0 && g.takeHelper() {
			return g.fetchBoth(ctx, wanted[:half], wanted[half:])
		}
	}
	return nil
}

func (g *gathering) takeHelper() bool {
	n := g.helpers.Load()
	return n+1 < blocksAtOnce && g.helpers.CompareAndSwap(n, n+1)
}

// fetchBoth returns the first error, which ends the other's work.
func (g *gathering) fetchBoth(ctx context.Context, some, others []wantedReceipt) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make(chan error, 2)
	for _, wanted := range [][]wantedReceipt{some, others} {
		go func() { errs <- g.fetch(ctx, wanted) }()
	}
	first := <-errs
	if g.helpers.Add(-1); first != nil {
		cancel()
	}
	return cmp.Or(first, <-errs)
}
