package history

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// The index is a second chain of files, made from the segments. Each segment gets a run, and neighbouring runs are merged in the
// background, so a search reads a few files however many segments there are.
//
// The chain ends where the segments end, so whatever proves those against the log proves it too. What it lacks, after damage or in a
// folder from before there was an index, is made again from the segments: see restore.go.
const (
	indexFolder = "index"
	indexFormat = "history index 2"
)

// merge is a run that is being written in the background, in place of some neighbours.
type merge struct {
	inputs []*run
	cancel context.CancelFunc
	done   chan struct{}
	// Set before done is closed.
	output *run
	err    error
}

// indexOf writes the run of a segment's postings, which are by position.
func (s *Store) indexOf(from, to client.Cursor, origin uint64, postings []posting) (*run, error) {
	return writeRun(s.index, from, to, runLayout{origin: origin}, func(add func(posting)) error {
		order := byList(postings)
		before := sort.Search(len(order), func(i int) bool { return postings[order[i]].list > coveredList })
		for _, i := range order[:before] {
			add(postings[i])
		}
		for _, p := range covering(from, to) {
			add(p)
		}
		for _, i := range order[before:] {
			add(postings[i])
		}
		return nil
	})
}

// byList returns the order of postings by list, by a radix sort. It is stable, and leaves the postings to their readers.
func byList(postings []posting) []uint32 {
	const bits, mask = 11, 1<<11 - 1
	order, spare := make([]uint32, len(postings)), make([]uint32, len(postings))
	var used uint64
	for i := range postings {
		order[i], used = uint32(i), used|postings[i].list
	}
	for shift := 0; used>>shift != 0; shift += bits {
		if used>>shift&mask == 0 { // as between a list's kind and the position that it is of
			continue
		}
		var starts [mask + 2]uint32
		for i := range postings {
			starts[postings[i].list>>shift&mask+1]++
		}
		for digit := range mask {
			starts[digit+1] += starts[digit]
		}
		for _, i := range order {
			start := &starts[postings[i].list>>shift&mask]
			spare[*start] = i
			*start++
		}
		order, spare = spare, order
	}
	return order
}

// tendIndex takes in the merges that have ended, and begins the one that is due.
func (s *Store) tendIndex() error {
	err := s.endMerges()
	if inputs := logcache.ToMerge(s.next.runs, (*run).size, s.mayMerge); err == nil && len(inputs) > 0 {
		s.beginMerge(inputs, false, mergeRuns)
	}
	return err
}

// mayMerge reports whether a run may be merged with all the newer ones. None grows to span more than half the retention.
func (s *Store) mayMerge(r *run) bool {
	return !r.thinned && !s.isMerging(r) && (s.retention == 0 || s.next.indexed().Time-r.From.Time <= int64(s.retention/2))
}

func (s *Store) isMerging(r *run) bool {
	return slices.ContainsFunc(s.merges, func(m *merge) bool { return slices.Contains(m.inputs, r) })
}

func (s *Store) beginMerge(inputs []*run, thinned bool, each func(context.Context, []*run, func(posting)) error) {
	ctx, cancel := context.WithCancel(context.Background())
	m := &merge{inputs: inputs, cancel: cancel, done: make(chan struct{})}
	s.merges = append(s.merges, m)
	go func() {
		defer close(m.done)
		defer cancel()
		m.output, m.err = writeRun(s.index, inputs[0].From, inputs[len(inputs)-1].To, runLayout{origin: inputs[0].origin, thinned: thinned},
			func(add func(posting)) error { return each(ctx, inputs, add) })
	}()
}

// endMerges takes in the merges that have ended. Damage that one has met is noted, like a reader's.
func (s *Store) endMerges() (err error) {
	s.merges = slices.DeleteFunc(s.merges, func(m *merge) bool {
		select {
		case <-m.done:
		default:
			return false
		}
		if m.err == nil {
			first := slices.Index(s.next.runs, m.inputs[0])
			s.replaceRuns(first, first+len(m.inputs), m.output)
		} else if damage, damaged := errors.AsType[*logcache.Damage](m.err); damaged {
			s.noteDamage(damage)
		} else if !errors.Is(m.err, context.Canceled) {
			err = m.err
		}
		return true
	})
	return err
}

// stopMerges abandons the merges, and waits for them to end.
func (s *Store) stopMerges() error {
	for _, m := range s.merges {
		m.cancel()
		<-m.done
	}
	return s.endMerges()
}

// replaceRuns publishes a view without some runs, and retires them.
func (s *Store) replaceRuns(first, end int, with ...*run) {
	runs := s.next.runs
	s.next.runs = slices.Concat(runs[:first], with, runs[end:])
	s.publish()
	for _, r := range runs[first:end] {
		s.retire(r)
	}
}

// retire deletes a run in the background, since freeing a large file can take a second.
func (s *Store) retire(r *run) {
	r.retired.Store(true)
	s.removal.Go(func() { s.index.Remove(r.Part) })
}

// indexed returns the cursor up to which the runs reach.
func (v *view) indexed() client.Cursor {
	if len(v.runs) == 0 {
		return v.floor
	}
	return v.runs[len(v.runs)-1].To
}

// searchRuns offers the query its list's postings in the index.
func (q *query) searchRuns(v *view) error {
	for _, r := range v.runs {
		if q.full() || r.To.Position <= q.through {
			continue
		}
		if !r.keys.mayHave(q.list) {
			q.searched(r.To.Position)
			continue
		}
		if err := q.searchRun(r); err != nil && r.retired.Load() {
			return errRetired
		} else if err != nil {
			return err
		}
		q.searched(r.To.Position)
	}
	return nil
}

func (q *query) searchRun(r *run) error {
	return r.read(func(reader *logcache.Reader, buffer *[]byte) error {
		c, found := r.seek(reader, buffer, posting{list: q.list, position: q.through + 1})
		for ; found && c.list == q.list && !q.full(); found = c.next() {
			q.offer(c.posting)
		}
		return c.err
	})
}

// read lends what seek needs.
func (r *run) read(use func(*logcache.Reader, *[]byte) error) error {
	scans <- struct{}{}
	defer func() { <-scans }()
	reader, err := r.Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	room := takeBuffers()
	defer buffers.Put(room)
	return use(reader, &room.packed)
}
