package history

import (
	"encoding/binary"
	"sort"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// page is a chunk of events, with the position of the last.
type page struct {
	last uint64
	data []byte
}

// A segment's chunks are compressed, and a directory follows them. For each it has four bytes of zero, the last position, the
// offset and the length.
const (
	directoryEntry = 4 + 8 + 8 + 4
	entriesAtOnce  = 128
)

// segment is one part of the folder: events, and then perhaps a copy of the balances.
type segment struct {
	*logcache.Part
	layout
}

// The kinds of file. Those between these two are segments that have an index of their own, which is not used.
const (
	piece       = 0 // of the tail
	fullSegment = 3
)

type layout struct {
	origin            uint64 // as in a view
	kind              uint8
	directory, chunks int64
	ownIndex          [2]int64
	balances          int64 // the length of the copy, which most segments lack
}

// Code implements canon.Value.
func (l *layout) Code(c *canon.Codec) {
	canon.U64(c, &l.origin)
	if canon.U8(c, &l.kind); l.kind > fullSegment {
		c.Fail("a file of kind %d", l.kind)
	}
	for _, number := range []*int64{&l.directory, &l.chunks, &l.ownIndex[0], &l.ownIndex[1], &l.balances} {
		canon.U64(c, number)
	}
}

func (l *layout) writeChunks(d *logcache.Draft, chunks []page) {
	var directory, packed []byte
	for _, chunk := range chunks {
		packed = s2.Encode(packed[:cap(packed)], chunk.data)
		directory = binary.BigEndian.AppendUint32(directory, 0)
		directory = binary.BigEndian.AppendUint64(directory, chunk.last)
		directory = binary.BigEndian.AppendUint64(directory, uint64(d.Size()))
		directory = binary.BigEndian.AppendUint32(directory, uint32(len(packed)))
		d.Append(packed)
	}
	l.directory, l.chunks = d.Size(), int64(len(chunks))
	d.Append(directory)
}

// scans bounds the files that readers have open, so that they leave descriptors for saving. No scan runs inside another.
var scans = make(chan struct{}, 32)

// room is what one read needs.
type room struct{ directory, packed, chunk []byte }

var buffers sync.Pool

func takeBuffers() *room {
	if r, found := buffers.Get().(*room); found {
		return r
	}
	return new(room)
}

// directory reads that of a segment. After an error, every entry is zero.
type directory struct {
	*segment
	reader  *logcache.Reader
	buffer  *[]byte
	first   int64 // of the entries at hand
	entries []byte
	err     error
}

func (d *directory) entry(i int64) (last uint64, offset, length int64) {
	if first := i - i%entriesAtOnce; d.err == nil && (d.entries == nil || d.first != first) {
		d.first = first
		d.entries, d.err = d.reader.Read(d.buffer, d.directory+first*directoryEntry, min(entriesAtOnce, d.chunks-first)*directoryEntry)
	}
	if d.err != nil {
		return 0, 0, 0
	}
	data := d.entries[(i-d.first)*directoryEntry:]
	return binary.BigEndian.Uint64(data[4:]), int64(binary.BigEndian.Uint64(data[12:])), int64(binary.BigEndian.Uint32(data[20:]))
}

// chunksUpTo returns how many chunks end at or before a position. It first looks where even traffic would have put that.
func (d *directory) chunksUpTo(position uint64) int64 {
	if position <= d.From.Position {
		return 0
	}
	beyond := func(i int64) bool {
		last, _, _ := d.entry(i)
		return last > position
	}
	low, high := int64(0), d.chunks
	guess := int64(float64(position-d.From.Position) / float64(d.To.Position-d.From.Position+1) * float64(d.chunks))
	guess -= guess % entriesAtOnce
	for _, i := range []int64{guess, guess + entriesAtOnce - 1} {
		if i < high && beyond(i) {
			high = i
		} else if i < high {
			low = i + 1
		}
	}
	return low + int64(sort.Search(int(high-low), func(i int) bool { return beyond(low + int64(i)) }))
}

// scan visits the chunks that reach beyond a position, for as long as visit returns true. It reports whether visit wants more.
// A chunk's data is valid only during its visit, which may raise the position.
func (s *segment) scan(after *uint64, visit func(page) bool) (more bool, err error) {
	scans <- struct{}{}
	defer func() { <-scans }()
	r, err := s.Open()
	if err != nil {
		return false, err
	}
	defer r.Close()
	room := takeBuffers()
	defer buffers.Put(room)
	d := directory{segment: s, reader: r, buffer: &room.directory}
	for i := d.chunksUpTo(*after); i < s.chunks; i++ {
		last, offset, length := d.entry(i)
		if d.err != nil {
			break
		} else if last <= *after {
			i = max(i, d.chunksUpTo(*after)-1)
			continue
		}
		packed, err := r.Read(&room.packed, offset, length)
		if err != nil {
			return false, err
		}
		room.chunk, err = s2.Decode(room.chunk, packed)
		if err != nil {
			return false, &logcache.Damage{Part: s.Part, Err: err}
		}
		if !visit(page{last, room.chunk}) {
			return false, nil
		}
	}
	return d.err == nil, d.err
}

// each visits all of the segment's events. The value is reused.
func (s *segment) each(visit func(*Event)) error {
	_, err := s.scan(new(uint64), func(chunk page) bool {
		return readChunk(chunk.data, func(e *Event) bool {
			visit(e)
			return true
		})
	})
	return err
}

// readBalances visits each page of the segment's copy of the balances.
func (s *segment) readBalances(visit func(page []byte)) error {
	r, err := s.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	var buffer []byte
	for offset := s.Size - s.balances; offset < s.Size; offset += encodedPage {
		data, err := r.Read(&buffer, offset, encodedPage)
		if err != nil {
			return err
		}
		visit(data)
	}
	return nil
}
