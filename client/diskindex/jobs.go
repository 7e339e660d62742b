package diskindex

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// job writes a table in the background: a save, from the records in Index.saving, or a merge of some tables.
type job struct {
	inputs []*table // neighbours in the chain; nil for a save
	cancel context.CancelFunc
	done   chan struct{}
	// Set before done is closed.
	output *table
	err    error
}

func (x *Index) begin(inputs []*table, write func(context.Context) (*table, error)) {
	ctx, cancel := context.WithCancel(context.Background())
	j := &job{inputs: inputs, cancel: cancel, done: make(chan struct{})}
	x.jobs = append(x.jobs, j)
	go func() {
		defer close(j.done)
		defer cancel()
		j.output, j.err = write(ctx)
	}()
}

// save returns the save that is under way, or nil.
func (x *Index) save() *job {
	for _, j := range x.jobs {
		if j.inputs == nil {
			return j
		}
	}
	return nil
}

// beginSave hands the recent records to the background, unless that is busy with others.
func (x *Index) beginSave() {
	from, to := x.saved(), x.cursor
	if x.failure != nil || x.save() != nil || to.Height <= from.Height {
		return
	}
	x.recent, x.saving, x.savedAt = x.saving, x.recent, time.Now()
	records, l := x.saving, layout{salt: x.salt, records: int64(x.saving.Len())}
	x.begin(nil, func(context.Context) (*table, error) {
		return writeTable(x.folder, from, to, l, []source{sorted(records, l.salt)})
	})
}

// sorted returns a source of the records in memory.
func sorted(records *writer.MemoryIndex, salt uint64) source {
	type place struct {
		hash   uint64
		number int
	}
	order, slot := make([]place, 0, records.Len()), make([]byte, 0, slotBytes)
	for record := range records.All {
		order = append(order, place{hashOf(record.Key[:], salt), len(order)})
	}
	slices.SortFunc(order, func(a, b place) int { return cmp.Compare(a.hash, b.hash) })
	return func() ([]byte, uint64, error) {
		if len(order) == 0 {
			return nil, 0, nil
		}
		record, hash := records.At(order[0].number), order[0].hash
		order, slot = order[1:], canon.Append(append(append(slot[:0], 1), record.Key[:]...), record)
		return slot, hash, nil
	}
}

// beginMerge begins the merge that is due, if any.
func (x *Index) beginMerge() { x.mergeAmong(x.tables, x.mayMerge) }

// mergeAmong counts a table without spans as empty, so that it is soon written anew.
func (x *Index) mergeAmong(tables []*table, free func(*table) bool) {
	inputs := logcache.ToMerge(tables, func(t *table) int64 {
		if t.spans == nil {
			return 0
		}
		return t.records
	}, free)
	if len(inputs) == 0 || x.failure != nil {
		return
	}
	to, l := inputs[len(inputs)-1].To, layout{salt: x.salt, thinned: inputs[0].thinned}
	for _, t := range inputs {
		l.records += t.records
	}
	x.begin(inputs, func(ctx context.Context) (*table, error) {
		var sources []source
		for _, t := range inputs {
			sources = append(sources, t.all(ctx))
		}
		return writeTable(x.folder, inputs[0].From, to, l, sources)
	})
}

// mayMerge reports whether a table may be merged with all the newer ones.
func (x *Index) mayMerge(t *table) bool {
	return !t.thinned && !x.isMerging(t) && (x.retention == 0 || x.saved().Time-t.From.Time <= int64(x.retention/2))
}

func (x *Index) isMerging(t *table) bool {
	return slices.ContainsFunc(x.jobs, func(j *job) bool { return slices.Contains(j.inputs, t) })
}

// collect takes in the tables of the jobs that have ended.
func (x *Index) collect() {
	x.jobs = slices.DeleteFunc(x.jobs, func(j *job) bool {
		select {
		case <-j.done:
			x.takeIn(j)
			return true
		default:
			return false
		}
	})
}

func (x *Index) takeIn(j *job) {
	switch {
	case errors.Is(j.err, context.Canceled):
	case j.err != nil:
		x.failure = cmp.Or(x.failure, j.err)
	case j.inputs == nil:
		x.tables = append(x.tables, j.output)
		x.saving = writer.NewMemoryIndex(x.salt)
		clear(x.prefetched) // which may say that the tables lack a key that they now have
	default:
		first := slices.Index(x.tables, j.inputs[0])
		x.tables = slices.Replace(x.tables, first, first+len(j.inputs), j.output)
		x.discard(j.inputs)
		x.findFloor()
	}
	x.limitFilters()
}

func (x *Index) awaitSave() {
	j := x.save()
	if j != nil {
		<-j.done
		x.collect()
	}
}

// stopJobs abandons the merges, and waits for every job to end.
func (x *Index) stopJobs() {
	for _, j := range x.jobs {
		j.cancel()
		<-j.done
	}
	x.collect()
}

// discard deletes tables in the background, since freeing a large file can take a file system a second.
func (x *Index) discard(tables []*table) {
	for _, t := range tables {
		x.removal.Go(func() {
			_ = t.reader.Close() // it was only read
			x.folder.Remove(t.Part)
		})
	}
}
