package history

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A return is true only if the earlier ones of its payment leave room for it, and without them the log must be read back to that payment.
// Returns are few among events. So a history with a horizon keeps those of forgotten segments in a third chain of files, for as far
// back as they fit in the room that its events take.
//
// The chain ends where a segment does, so what proves the history proves it too. If it is damaged or has a gap, it begins again later.
const (
	returnsFolder = "returns"
	returnsFormat = "history returns 1"
	// A return has three postings in the list of its payment's position: its amount, its payer and its payee. Each takes about so many bytes.
	postingsOfReturn, postingBytes = 3, 10
	// No merge makes a file of more than this part of the room, so that the oldest can go by themselves.
	partsOfRoom = 4
)

// oldReturns is that chain. Only Append may call what changes it.
type oldReturns struct {
	folder *logcache.Folder
	log    *slog.Logger

	mu   sync.RWMutex // readers hold it while they have files open
	runs []*run

	taken   uint64 // the height up to which segments have been given to adding
	adding  sync.WaitGroup
	merging errgroup.Group
	cancel  context.CancelFunc // of the last merge
}

func openOldReturns(dir string, owner logcache.Owner, log *slog.Logger) (*oldReturns, error) {
	folder, parts, err := logcache.Open(dir, owner, 1, log) // it may start anywhere
	if err != nil {
		return nil, err
	}
	o := &oldReturns{folder: folder, log: log, cancel: func() {}}
	o.merging.SetLimit(1)
	for _, part := range parts {
		r := &run{Part: part}
		o.runs, err = append(o.runs, r), cmp.Or(err, part.Decode(part.Layout, &r.runLayout))
	}
	return o, err
}

// stop returns once no job runs.
func (o *oldReturns) stop() {
	o.cancel()
	_ = o.merging.Wait() // jobs deal with their own errors
	o.adding.Wait()
}

// change replaces the runs, and deletes the files that are left out.
func (o *oldReturns) change(to func([]*run) []*run) {
	o.mu.Lock()
	before := o.runs
	after := to(slices.Clip(before))
	o.runs = after
	o.mu.Unlock()
	for _, r := range before {
		if !slices.Contains(after, r) {
			o.folder.Remove(r.Part)
		}
	}
}

// fit keeps the runs that lead to a view's floor, or to one of its segments.
func (o *oldReturns) fit(v *view) {
	o.stop()
	o.change(func(runs []*run) []*run {
		for i, r := range slices.Backward(runs) {
			if r.To == v.floor || slices.ContainsFunc(v.segments, func(s *segment) bool { return s.To == r.To }) {
				o.taken = r.To.Height
				return runs[:i+1]
			}
		}
		o.taken = 0
		return nil
	})
}

// take begins to add the returns of those segments that it has not been given before.
func (o *oldReturns) take(segments []*segment) {
	first := slices.IndexFunc(segments, func(s *segment) bool { return s.To.Height > o.taken })
	if first < 0 {
		return
	}
	o.adding.Wait()
	o.taken = segments[len(segments)-1].To.Height
	o.adding.Go(func() {
		for _, s := range segments[first:] {
			if err := o.add(s); err != nil {
				o.warn(err)
			}
		}
	})
}

func (o *oldReturns) warn(err error) {
	o.log.Warn("some returns from before the horizon are not kept, so checking the return of an older payment will read the log", "error", err)
}

func (o *oldReturns) add(s *segment) error {
	var postings []posting
	err := s.each(func(e *Event) {
		if e.Returns != 0 && e.Outcome == ledger.Posted {
			for _, value := range [postingsOfReturn]int64{e.Amount, numberOf(e.From), numberOf(e.To)} {
				postings = append(postings, posting{e.Returns, e.Position, value})
			}
		}
	})
	if err != nil {
		return err
	}
	added, err := writeRun(o.folder, s.From, s.To, runLayout{}, func(add func(posting)) error {
		for _, i := range byList(postings) {
			add(postings[i])
		}
		return nil
	})
	if err != nil {
		return err
	}
	o.change(func(runs []*run) []*run {
		if len(runs) > 0 && runs[len(runs)-1].To != added.From {
			runs = nil
		}
		return append(runs, added)
	})
	return nil
}

func numberOf(a ledger.Account) int64 { return int64(a.Index)<<16 | int64(a.Processor) }

func accountOf(number int64) ledger.Account {
	return ledger.Account{Processor: ledger.ProcessorID(number), Index: uint32(number >> 16)}
}

// tidy drops the oldest runs beyond some bytes, and begins a merge of those up to a floor. Later ones may have to go with their segments.
func (o *oldReturns) tidy(floor client.Cursor, room int64) {
	var inputs []*run
	o.change(func(runs []*run) []*run {
		first, left := len(runs), room/postingBytes
		for ; first > 0 && (runs[first-1].postings <= left || runs[first-1].To.Height > floor.Height); first-- {
			left -= runs[first-1].postings
		}
		old := slices.DeleteFunc(slices.Clone(runs[first:]), func(r *run) bool { return r.To.Height > floor.Height })
		inputs = logcache.ToMerge(old, (*run).size, func(r *run) bool { return 2*partsOfRoom*postingBytes*r.postings <= room })
		return runs[first:]
	})
	ctx, cancel := context.WithCancel(context.Background())
	if len(inputs) > 0 && o.merging.TryGo(func() error { defer cancel(); o.merge(ctx, inputs); return nil }) {
		o.cancel = cancel
	} else {
		cancel()
	}
}

func (o *oldReturns) merge(ctx context.Context, inputs []*run) {
	last := inputs[len(inputs)-1]
	merged, err := writeRun(o.folder, inputs[0].From, last.To, runLayout{}, func(add func(posting)) error { return mergeRuns(ctx, inputs, add) })
	if err != nil {
		o.dropDamaged(err)
		return
	}
	o.change(func(runs []*run) []*run {
		first := slices.Index(runs, inputs[0])
		if first < 0 { // it has been dropped meanwhile
			o.folder.Remove(merged.Part)
			return runs
		}
		return slices.Concat(runs[:first], []*run{merged}, runs[first+len(inputs):])
	})
}

// dropDamaged gives up the run that an error names, and those before it. Any goroutine may call it.
func (o *oldReturns) dropDamaged(err error) {
	damage, damaged := errors.AsType[*logcache.Damage](err)
	o.change(func(runs []*run) []*run {
		i := slices.IndexFunc(runs, func(r *run) bool { return damaged && r.Part == damage.Part })
		if i >= 0 {
			o.warn(err)
		}
		return runs[i+1:]
	})
}

// start returns the position after which the chain has every return up to a floor. The caller holds mu.
func (o *oldReturns) start(floor uint64) uint64 {
	if len(o.runs) == 0 || o.runs[len(o.runs)-1].To.Position < floor {
		return floor
	}
	return min(o.runs[0].From.Position, floor)
}

// find is Store.ReturnsOf up to a floor. Through is after if the chain does not reach back so far.
func (o *oldReturns) find(payment, after, floor uint64) (events []Event, through uint64, err error) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if after < o.start(floor) {
		return nil, after, nil
	}
	var found []posting
	for _, r := range o.runs {
		if r.To.Position <= after || r.From.Position >= floor || r.postings == 0 {
			continue
		}
		err := r.read(func(reader *logcache.Reader, buffer *[]byte) error {
			c, more := r.seek(reader, buffer, posting{list: payment, position: after + 1})
			for ; more && c.list == payment && c.position <= floor && len(found) < postingsOfReturn*returnsAtOnce; more = c.next() {
				found = append(found, c.posting)
			}
			return c.err
		})
		if err != nil {
			return nil, after, err
		}
	}
	for p := range slices.Chunk(found, postingsOfReturn) {
		entry := ledger.Entry{Amount: p[0].balance, From: accountOf(p[1].balance), To: accountOf(p[2].balance), Returns: payment}
		events = append(events, Event{Entry: entry, Processor: entry.From.Processor, Position: p[0].position, Outcome: ledger.Posted})
	}
	if len(events) == returnsAtOnce {
		return events, events[returnsAtOnce-1].Position, nil
	}
	return events, floor, nil
}
