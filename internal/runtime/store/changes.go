package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// A file of changes has a saved value, which is a chain.Changes and the checksum of each run, and then the runs.
// It only spares a start the reading of the log, so one that is missing, damaged or unknown costs nothing but time.
const (
	changesName = "%020d-%020d.changes"
	// changesShare is how many times larger a segment is. Their sizes vary, so that validators do not all write at once.
	changesShare = 32
	// changesStep is how much is synced at a time, since a vote may wait for that.
	changesStep = 1 << 20
	// A start reads up to maxOpenChanges files side by side, each in pieces of changesWindow.
	maxOpenChanges, changesWindow = 64, 128 << 10
)

// changeFiles is for the background writer, and for Load.
type changeFiles struct {
	dir     folder
	held    []catchup.Span // they may overlap, and leave gaps
	doubted bool           // a recovery with them has failed
	sorter  chain.Sorter
	limit   int64 // of the next file; zero until it is drawn
}

type changesHead struct {
	chain.Changes
	sums []uint32
}

func (h *changesHead) Code(c *canon.Codec) {
	versioned(&h.Changes).Code(c)
	if canon.List(c, &h.sums, len(h.Runs), canon.U32); len(h.sums) != len(h.Runs) {
		c.Fail("%d runs have %d checksums", len(h.Runs), len(h.sums))
	}
}

func (f *changeFiles) add(c *chain.Committed, segmentBytes int64) error {
	if f.limit == 0 {
		f.limit = (segmentBytes - rand.Int64N(segmentBytes/4+1)) / changesShare
	}
	if f.sorter.Add(c); int64(f.sorter.Bytes()) > f.limit {
		if err := f.write(f.sorter.Take()); err != nil {
			return err
		}
		f.limit = 0
	}
	if c.Manifest == nil {
		return nil
	}
	var err error
	f.held = slices.DeleteFunc(f.held, func(span catchup.Span) bool {
		stale := span.Last <= c.Manifest.From
		if stale {
			err = errors.Join(err, f.dir.remove(fmt.Sprintf(changesName, span.First, span.Last)))
		}
		return stale
	})
	return err
}

func (f *changeFiles) write(changes *chain.Changes, runs [][]byte) error {
	head, name := changesHead{Changes: *changes}, fmt.Sprintf(changesName, changes.First, changes.Last)
	for _, run := range runs {
		head.sums = append(head.sums, checksum(run))
	}
	file, err := f.dir.fs.Create(f.dir.join(name + draftSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	pending := appendValue(nil, &head)
	for i, run := range runs {
		if pending = append(pending, run...); len(pending) < changesStep && i < len(runs)-1 {
			continue
		}
		if err := cmp.Or(errorOf(file.Write(pending)), file.SyncData()); err != nil {
			return err
		}
		file.Uncache(0)
		pending = pending[:0]
	}
	f.held = append(f.held, catchup.Span{First: changes.First, Last: changes.Last})
	return f.dir.fs.Rename(f.dir.join(name+draftSuffix), f.dir.join(name)) // the next bookmark makes that durable
}

// next returns the file that begins soonest from a height on, and ends below another. At the first height that a
// recovery needs, one that begins earlier will do too.
func (f *changeFiles) next(from, below uint64, first bool) (best catchup.Span, found bool) {
	for _, span := range f.held {
		if (first || span.First >= from) && span.Last >= from && span.Last < below && (!found || span.First < best.First) {
			best, found = span, true
		}
	}
	return best, found && !f.doubted
}

// changesReader reads the runs of one file, in their order.
type changesReader struct {
	changesHead
	file     disk.File
	offsets  []int64 // of each run, and of the end
	window   []byte
	windowAt int64
}

func (f *changeFiles) open(span catchup.Span) (*changesReader, error) {
	file, err := f.dir.open(fmt.Sprintf(changesName, span.First, span.Last))
	if err != nil {
		return nil, err
	}
	r := &changesReader{file: file}
	if err := r.readHead(); err != nil || r.First != span.First || r.Last != span.Last {
		return nil, errors.Join(cmp.Or(err, errDamaged), file.Close())
	}
	return r, nil
}

func (r *changesReader) readHead() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	body, err := readValue(r.file, 0, info.Size())
	if err != nil {
		return err
	}
	if err := canon.Decode(body, &r.changesHead); err != nil {
		return err
	}
	r.offsets = append(make([]int64, 0, len(r.Runs)+1), valueHeaderBytes+int64(len(body)))
	for i, run := range r.Runs {
		r.offsets = append(r.offsets, r.offsets[i]+int64(run.Bytes))
	}
	if r.offsets[len(r.Runs)] != info.Size() {
		return errDamaged
	}
	return nil
}

// run returns data that is valid until the next call.
func (r *changesReader) run(i int) ([]byte, error) {
	from, to := r.offsets[i], r.offsets[i+1]
	if to > r.windowAt+int64(len(r.window)) {
		size := min(max(to-from, changesWindow), r.offsets[len(r.Runs)]-from)
		r.window, r.windowAt = slices.Grow(r.window[:0], int(size))[:size], from
		if err := readFull(r.file, from, r.window); err != nil {
			return nil, err
		}
		r.file.Uncache(from)
		r.file.Prefetch(from+size, changesWindow)
	}
	data := r.window[from-r.windowAt : to-r.windowAt]
	if checksum(data) != r.sums[i] {
		return nil, fmt.Errorf("the changes of blocks %d to %d: %w", r.First, r.Last, errDamaged)
	}
	return data, nil
}
