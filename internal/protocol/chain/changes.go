package chain

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Changes describes what consecutive blocks did to the balances, sorted by chunk. A Recovery takes that in place of the blocks:
// it is a quarter of their bytes, needs no parsing, and is added while each chunk is in the processor's cache.
type Changes struct {
	First, Last    uint64
	Previous, Head canon.Hash // of the headers before First, and at Last
	Runs           []Run      // in the order of the accounts
}

// Run stands for the changes to one chunk.
type Run struct {
	Bytes uint32

	place place
	after uint64 // they are of the blocks above this height, since a scan's copy of the chunk has the others
}

// place names a chunk of balances.
type place struct {
	book   uint16
	number uint32
}

// Code implements canon.Value.
func (l *Changes) Code(c *canon.Codec) {
	canon.U64(c, &l.First)
	canon.U64(c, &l.Last)
	l.Previous.Code(c)
	l.Head.Code(c)
	canon.List(c, &l.Runs, maxChunks, func(c *canon.Codec, r *Run) {
		canon.U16(c, &r.place.book)
		canon.U32(c, &r.place.number)
		canon.U64(c, &r.after)
		canon.U32(c, &r.Bytes)
	})
}

// A change is a little-endian number of 3 to 8 bytes. From its lowest bit, it has the account's index in the chunk, the count
// of bytes beyond three, and the amount in zigzag form. An amount that does not fit follows in 8 bytes of its own.
const (
	indexBits, headBits = 15, 18
	shortestChange      = 3
	longChange          = 7 // as the count
)

func appendChange(run []byte, index uint32, amount int64) []byte {
	zigzag, end := uint64(amount<<1^amount>>63), len(run)+shortestChange
	if zigzag>>(64-headBits) != 0 {
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(run, index|longChange<<indexBits)[:end], zigzag)
	}
	more := uint64(headBits+bits.Len64(zigzag)+7)/8 - shortestChange
	return binary.LittleEndian.AppendUint64(run, uint64(index)|more<<indexBits|zigzag<<headBits)[:end+int(more)]
}

// addRun reports whether the run was well formed, and had only accounts of the chunk.
func addRun(chunk []int64, run []byte) bool {
	for at := 0; at < len(run); {
		word := wordAt(run, at)
		index, more, zigzag := int(word%ChunkAccounts), int(word>>indexBits&7), uint64(0)
		if more == longChange {
			more, zigzag = 8, wordAt(run, min(at+shortestChange, len(run)))
		} else {
			spare := uint(64-8*(shortestChange+more)) % 64
			zigzag = word << spare >> spare >> headBits
		}
		if at += shortestChange + more; at > len(run) || index >= len(chunk) {
			return false
		}
		chunk[index] += int64(zigzag>>1) ^ -int64(zigzag&1)
	}
	return true
}

func wordAt(data []byte, at int) uint64 {
	if at+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[at : at+8])
	}
	var last [8]byte
	copy(last[:], data[at:])
	return binary.LittleEndian.Uint64(last[:])
}

// eachChange gives all that a block did to the available balances.
func eachChange(b *proof.Block, change func(ledger.Account, int64)) {
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			b.Slots[s].Results[i].Changes(bundle, change)
		}
	}
	ledger.EachLapse(b.Lapses, b.Header.Position, b.Header.Time, func(l *ledger.Logged) { l.Changes(change) })
}

// Sorter gathers Changes. The zero value is ready.
type Sorter struct {
	span   Changes // without runs; First is zero before the first block
	runs   [][]gathered
	chunks int
	bytes  int
	loaded byte // so that warm's loads are not dropped
}

type gathered struct {
	data   []byte
	copied uint64 // the last height at which a scan copied the chunk
}

// Bytes returns the size of the runs so far.
func (s *Sorter) Bytes() int { return s.bytes }

// Add takes the next block. One that does not follow the last begins anew.
func (s *Sorter) Add(c *Committed) {
	h := &c.Block.Header
	if s.span.First != 0 && h.Previous != s.span.Head {
		s.Take()
	}
	if s.span.First == 0 {
		s.span.First, s.span.Previous = h.Height, h.Previous
	}
	s.span.Last, s.span.Head = h.Height, h.Hash()
	for i := range c.Books.Books {
		if i == len(s.runs) {
			s.runs = append(s.runs, nil)
		}
		for len(s.runs[i])*ChunkAccounts < int(c.Books.Books[i].Accounts) {
			s.runs[i], s.chunks = append(s.runs[i], gathered{}), s.chunks+1
		}
	}
	if int(h.Position-c.Block.Before()) > s.chunks/4 {
		s.warm()
	}
	eachChange(c.Block, func(a ledger.Account, amount int64) {
		run := &s.runs[a.Processor.Book()][a.Index/ChunkAccounts]
		before := len(run.data)
		run.data = appendChange(run.data, a.Index%ChunkAccounts, amount)
		s.bytes += len(run.data) - before
	})
	for _, chunk := range c.Chunks {
		if at := chunk.place; at != nil {
			run := &s.runs[at.book][at.number]
			run.data, run.copied, s.bytes = run.data[:0], h.Height, s.bytes-len(run.data)
		}
	}
}

// warm loads the end of every run. A large block reaches nearly all, and would wait for one after another.
func (s *Sorter) warm() {
	var loaded byte
	for _, runs := range s.runs {
		for i := range runs {
			if room := runs[i].data[len(runs[i].data):cap(runs[i].data)]; len(room) > 0 {
				loaded |= room[0] | room[min(len(room)-1, 48)]
			}
		}
	}
	s.loaded = loaded
}

// Take returns what has been gathered, and begins anew. The data of the runs is valid until the next Add.
func (s *Sorter) Take() (*Changes, [][]byte) {
	taken := s.span
	var data [][]byte
	for book, runs := range s.runs {
		for number, run := range runs {
			if len(run.data) > 0 {
				taken.Runs = append(taken.Runs, Run{uint32(len(run.data)), place{uint16(book), uint32(number)}, max(run.copied, taken.First-1)})
				data = append(data, run.data)
			}
			runs[number] = gathered{}
			if cap(run.data) <= 4*len(run.data) { // or every chunk would keep the room of its busiest time
				runs[number].data = run.data[:0]
			}
		}
	}
	s.span, s.bytes = Changes{}, 0
	return &taken, data
}
