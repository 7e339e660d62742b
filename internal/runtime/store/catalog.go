package store

import (
	"errors"
	"log/slog"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	cachedIndexes = 16 // of finished segments
	cachedBlocks  = 4  // the newest, which most readers want
	// indexKept is how long a finished segment's index stays in memory after its last use.
	indexKept = time.Minute
)

// catalog finds blocks. It keeps about 200 bytes for each segment, and reads the rest when asked.
type catalog struct {
	dir folder
	log *slog.Logger

	// Set when it opens.
	newest *segment // of the write-ahead log; nil if there is none
	behind bool     // it has an index: there once was a newer one, or its votes have been disowned
	// unfinished were scanned whole, and wait for their indexes until the start may write.
	unfinished []*segment
	tails      map[*segment]tail // that wait to be written again

	// For the scrub.
	nextRescan time.Time

	mu       sync.Mutex // never held while waiting for the disk
	last     uint64     // the highest segment number
	height   uint64
	segments []*segment
	runs     []run      // ascending and disjoint
	cached   []*segment // whose indexes are in memory, in the order of their last use
	quiet    []*segment // finished, and waiting to be packed
	recent   [cachedBlocks]*proof.Block
	damaged  time.Time  // when a block last became a hole
	unread   []run      // holes that a failed read has made, and whose blocks may be whole
	aside    []*segment // could not be scanned whole; only the start and the scrub change it
	retrying bool       // the scrub has taken the unread
	retried  time.Time  // when one of those, or of the unread, was last tried
	// What rescans have found: the highest block, and the newest segment of the write-ahead log.
	heightBack uint64
	votesBack  bool
}

// run is consecutive blocks of one segment.
type run struct {
	catchup.Span
	segment *segment
}

// openCatalog learns every segment but the write-ahead log's newest. It changes no file.
func openCatalog(root folder, log *slog.Logger) (*catalog, error) {
	dir, names, err := root.sub("log")
	if err != nil {
		return nil, err
	}
	c := &catalog{dir: dir, log: log, tails: map[*segment]tail{}}
	for _, name := range names {
		name, isIndex := strings.CutSuffix(name, indexSuffix)
		g, ok := parseSegment(name)
		if !ok || g.number == markSegment.number {
			continue
		}
		if c.last = max(c.last, g.number); g.series == walSeries {
			c.behind = isIndex // an index is written only after the next segment, and sorts after its own
		}
		if !isIndex {
			c.segments = append(c.segments, g)
			if g.series == walSeries {
				c.newest = g
			}
		}
	}
	for _, g := range c.segments {
		if g != c.newest {
			if err := c.learn(g); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

// learn believes an index, since a start cannot wait for the whole log to be read. The scrub checks it.
func (c *catalog) learn(g *segment) error {
	err := c.dir.load(g.name()+indexSuffix, &g.summary, nil)
	if format.Refusal(err) != nil {
		return err
	}
	if g.indexed = err == nil; g.indexed {
		for _, span := range g.summary.heights {
			c.place(span, g)
		}
		return nil
	}
	g.summary = summary{}
	_, err = c.learnByScan(g, nil)
	return err
}

func (c *catalog) learnByScan(g *segment, from *waypoint) (*scanned, error) {
	found, err := scanFrom(c.dir, g, from)
	if err != nil {
		return nil, err
	}
	if c.add(g, found.entries...); found.unread != nil {
		c.setAside(g, found)
	} else {
		c.unfinished, c.tails[g] = append(c.unfinished, g), found.tail
	}
	return found, nil
}

func (c *catalog) rewriteTails() (err error) {
	for g, t := range c.tails {
		err = errors.Join(err, c.dir.rewrite(g.name(), t))
	}
	clear(c.tails)
	return err
}

// finishScanned finishes the segments that the start has scanned, and still has.
func (c *catalog) finishScanned() error {
	for _, g := range c.unfinished {
		if !slices.Contains(c.segments, g) {
			continue
		}
		if err := c.finish(g); err != nil {
			return err
		}
	}
	c.unfinished = nil
	return nil
}

// place records that a segment has the blocks of a span, or with nil that none has.
func (c *catalog) place(span catchup.Span, g *segment) {
	from := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].Last >= span.First })
	to := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].First > span.Last })
	var pieces []run
	if from < to && c.runs[from].First < span.First {
		pieces = append(pieces, run{catchup.Span{First: c.runs[from].First, Last: span.First - 1}, c.runs[from].segment})
	} else if from > 0 && c.runs[from-1].segment == g && c.runs[from-1].Last+1 == span.First {
		from--
		span.First = c.runs[from].First
	}
	if next := max(from, to); next < len(c.runs) && c.runs[next].segment == g && c.runs[next].First == span.Last+1 {
		span.Last, to = c.runs[next].Last, next+1
	}
	if g != nil {
		pieces, c.height = append(pieces, run{span, g}), max(c.height, span.Last)
	}
	if from < to && c.runs[to-1].Last > span.Last {
		pieces = append(pieces, run{catchup.Span{First: span.Last + 1, Last: c.runs[to-1].Last}, c.runs[to-1].segment})
	}
	c.runs = slices.Replace(c.runs, from, max(from, to), pieces...)
}

// holder returns the segment that has a block, or nil.
func (c *catalog) holder(height uint64) *segment {
	i := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].Last >= height })
	if i == len(c.runs) || c.runs[i].First > height {
		return nil
	}
	return c.runs[i].segment
}

func (c *catalog) holds(height uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder(height) != nil
}

// listedAfter reports whether a later segment than g was given one of the blocks, even if it has lost it since.
func (c *catalog) listedAfter(g *segment, blocks []*proof.Block) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, later := range c.segments {
		if later.number <= g.number {
			continue
		}
		for _, span := range later.summary.heights {
			if slices.ContainsFunc(blocks, func(b *proof.Block) bool { return span.First <= b.Header.Height && b.Header.Height <= span.Last }) {
				return true
			}
		}
	}
	return false
}

func (c *catalog) nextNumber() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last++
	return c.last
}

func (c *catalog) begin(g *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.segments = append(c.segments, g)
}

// add makes blocks that have been written to a segment readable.
func (c *catalog) add(g *segment, entries ...entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range entries {
		g.entries = append(g.entries, e)
		g.summary.add(e)
		c.place(catchup.Span{First: e.height, Last: e.height}, g)
	}
	c.trimCache()
}

func (c *catalog) remember(b *proof.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent[b.Header.Height%cachedBlocks] = b
}

func codeEntries(entries *[]entry) canon.Value {
	return canon.Func(func(c *canon.Codec) { canon.Values(c, entries, maxSegmentBlocks) })
}

// finish indexes a segment that is durable and will not grow, or deletes it if it has no blocks.
func (c *catalog) finish(g *segment) error {
	if len(g.entries) == 0 {
		return c.delete(g)
	}
	if err := c.dir.save(g.name()+indexSuffix, &g.summary, codeEntries(&g.entries)); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	g.indexed = true
	c.cache(g, g.entries)
	return nil
}

func (c *catalog) cache(g *segment, entries []entry) {
	g.entries = entries
	c.cached = append(slices.DeleteFunc(c.cached, func(other *segment) bool { return other == g }), g)
	g.used = time.Now()
	c.trimCache()
}

// trimCache lets go of the indexes that are too many, or have not been used lately.
func (c *catalog) trimCache() {
	for len(c.cached) > cachedIndexes || len(c.cached) > 0 && time.Since(c.cached[0].used) > indexKept {
		c.cached[0].entries = nil
		c.cached = slices.Delete(c.cached, 0, 1)
	}
}

func (c *catalog) delete(g *segment) error {
	c.mu.Lock()
	c.segments = slices.DeleteFunc(c.segments, func(other *segment) bool { return other == g })
	c.runs = slices.DeleteFunc(c.runs, func(r run) bool { return r.segment == g })
	c.mu.Unlock()
	return errors.Join(c.dir.remove(g.name()+indexSuffix), c.dir.remove(g.name()))
}

// between returns the finished segments whose blocks are all from one height on, and below another.
func (c *catalog) between(first, height uint64) []*segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.segments), func(g *segment) bool { return !g.indexed || !g.summary.between(first, height) })
}

func (c *catalog) prune(old []*segment) error {
	for _, g := range old {
		if err := c.delete(g); err != nil {
			return err
		}
		c.log.Info("pruned a segment", "segment", g.name())
	}
	return nil
}

// dropHistory deletes, durably, the segments of fetched blocks from a number on.
func (c *catalog) dropHistory(first uint64) error {
	c.mu.Lock()
	doomed := slices.DeleteFunc(slices.Clone(c.segments), func(g *segment) bool { return g.series != historySeries || g.number < first })
	c.mu.Unlock()
	for _, g := range doomed {
		if err := c.delete(g); err != nil {
			return err
		}
	}
	c.hideHistory(first)
	return c.dir.sync()
}

// hideHistory forgets the blocks that dropHistory would delete, unless the number is zero.
func (c *catalog) hideHistory(first uint64) {
	if first == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.runs = slices.DeleteFunc(c.runs, func(r run) bool { return r.segment.series == historySeries && r.segment.number >= first })
	if c.height = 0; len(c.runs) > 0 {
		c.height = c.runs[len(c.runs)-1].Last
	}
}

// index returns a segment's entries, from the segment itself if its index is damaged.
func (c *catalog) index(g *segment) ([]entry, error) {
	c.mu.Lock()
	entries, indexed := g.entries, g.indexed
	if slices.Contains(c.cached, g) {
		c.cache(g, entries)
	}
	c.mu.Unlock()
	if entries != nil || !indexed {
		return entries, nil
	}
	if err := c.dir.load(g.name()+indexSuffix, new(summary), codeEntries(&entries)); format.Refusal(err) != nil {
		return nil, err
	} else if err != nil {
		return c.reindex(g)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache(g, entries)
	return entries, nil
}

// reindex keeps the entries in memory for good, so that no reader can make it scan twice. Only the scrub can.
func (c *catalog) reindex(g *segment) ([]entry, error) {
	found, err := scan(c.dir, g)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	g.entries, g.partial = append([]entry{}, found.entries...), g.partial || found.unread != nil
	g.again = found.unread != nil
	return g.entries, nil
}
