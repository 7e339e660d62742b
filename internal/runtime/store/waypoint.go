package store

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

const (
	waypointName = "waypoint"
	// segmentWaypoints is how many are saved in the life of a full segment.
	segmentWaypoints = 8
)

// waypoint is what a scan of the write-ahead log's newest segment would have found up to some durable offset, so that a start
// reads only the rest. A segment only grows, so an old waypoint is as true as a new one. Its blocks are believed as an index's are.
type waypoint struct {
	salt    salt
	offset  uint32
	entries []entry
	floor   *wal.Floor
	height  uint64
	records []liveRecord
}

// liveRecord is a record, or where the segment has it.
type liveRecord struct {
	kind kind
	at   extent
	body canon.Value
}

func (r *liveRecord) Code(c *canon.Codec) {
	canon.U8(c, &r.kind)
	if r.at.Code(c); c.Reading() {
		r.body = newBody(r.kind)
	}
	if kindOf(r.body) == 0 {
		c.Fail("there is no record of kind %d", r.kind)
	} else if r.at == (extent{}) {
		r.body.Code(c)
	}
}

func (w *waypoint) Code(c *canon.Codec) {
	c.Fixed(w.salt[:])
	canon.U32(c, &w.offset)
	codeEntries(&w.entries).Code(c)
	canon.Optional(c, &w.floor)
	canon.U64(c, &w.height)
	canon.Values(c, &w.records, maxFrameBytes/headerBytes)
}

// dueWaypoint returns a waypoint at the end of the write-ahead log, or nil if the last is near enough.
func (s *journal) dueWaypoint() *waypoint {
	head := &s.wal
	head.mu.Lock()
	defer head.mu.Unlock()
	active := head.active
	if head.series != walSeries || s.Err() != nil || int64(head.needed-active.waypointAt) <= s.segmentBytes/segmentWaypoints {
		return nil
	}
	active.waypointAt = head.needed
	s.blocks.mu.Lock()
	w := &waypoint{salt: active.salt, offset: head.needed, entries: slices.Clone(active.entries), floor: head.live.Floor, height: head.live.Height}
	s.blocks.mu.Unlock()
	for _, record := range head.live.Records {
		r := liveRecord{kind: kindOf(record), body: record}
		if batch, ok := record.(*wal.Batch); ok && batch.Batch.Whole() {
			r.at = active.batches[batch.Digest]
		}
		w.records = append(w.records, r)
	}
	return w
}

func (s *journal) keepWaypoint() error {
	w := s.dueWaypoint()
	if w == nil {
		return nil
	}
	if err := s.Sync(); err != nil {
		return err
	}
	return s.checkpoints.dir.save(waypointName, versioned(w))
}

// waypoint returns a segment's waypoint, or nil if there is no sound one.
func (c *checkpoints) waypoint(g *segment) *waypoint {
	w := new(waypoint)
	if c.dir.load(waypointName, versioned(w)) != nil || w.salt != g.salt {
		return nil
	}
	return w
}

// resume returns what a scan begins with. That is nothing if w is nil, or if the file lacks anything that w refers to.
func (w *waypoint) resume(file segmentFile, size int64) *scanned {
	if w == nil || size < int64(w.offset) {
		return new(scanned)
	}
	found := &scanned{from: w.offset, entries: w.entries, live: wal.Live{Floor: w.floor, Height: w.height}}
	for _, r := range w.records {
		if r.at != (extent{}) && file.readFrame(r.at, r.body) != nil {
			return new(scanned)
		}
		found.live.Records = append(found.live.Records, r.body)
	}
	return found
}
