package diskindex

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// A table ends with a blocked Bloom filter of two bytes a key. A key sets one bit in each of the eight words of one block, so a test
// costs one miss of the processor's cache. Blocks are in the order of their keys' hashes.
const (
	filterBlock = 64
	// filterPiece is how much of a filter is read into memory at a time.
	filterPiece = 32 << 10
	// smallFilter is the size up to which a filter is read when its table is opened. Larger ones would slow a start, and dated keys
	// never need them.
	smallFilter = 2 << 20
)

func filterSize(records int64) int64 { return (2*records/filterBlock + 1) * filterBlock }

// blockOf returns the offset of a key's block in a filter of some size.
func blockOf(hash uint64, size int64) int64 { return scale(hash, size/filterBlock) * filterBlock }

// bitOf returns the bit that a key sets in a word of its block.
func bitOf(hash uint64, word int) uint64 {
	return 1 << (hash * 0x9e3779b97f4a7c15 >> (16 + 6*word) & 63)
}

func blockMayHold(block []byte, hash uint64) bool {
	var missing uint64
	for word := range filterBlock / 8 {
		missing |= bitOf(hash, word) &^ binary.LittleEndian.Uint64(block[8*word:])
	}
	return missing == 0
}

// filter is that of an open table. An empty one may hold any key.
type filter struct {
	reader       *logcache.Reader
	offset, size int64
	// pieces has a place for each of the first pieces, which stay in memory once they have been read. It is empty beyond its length.
	pieces []atomic.Pointer[[]byte]
}

func openFilter(reader *logcache.Reader, offset, size int64) (f filter, err error) {
	f = filter{reader, offset, size, make([]atomic.Pointer[[]byte], (min(size, mostFilterBytes)+filterPiece-1)/filterPiece)}
	var buffer []byte
	for at := int64(0); size <= smallFilter && at < size && err == nil; at += filterPiece {
		_, err = f.read(&buffer, at)
	}
	return f, err
}

// limit lets the filter take so much memory at the most, and returns what it leaves of that.
func (f *filter) limit(room int) int {
	keep := min(room/filterPiece, cap(f.pieces))
	clear(f.pieces[min(keep, len(f.pieces)):])
	f.pieces = f.pieces[:keep]
	return room - keep*filterPiece
}

// atHand returns the block at an offset, or nil if that is not in memory.
func (f *filter) atHand(at int64) []byte {
	if n := at / filterPiece; n < int64(len(f.pieces)) {
		if piece := f.pieces[n].Load(); piece != nil {
			return (*piece)[at%filterPiece:]
		}
	}
	return nil
}

// read returns the block at an offset, from the file.
func (f *filter) read(buffer *[]byte, at int64) ([]byte, error) {
	n := at / filterPiece
	if n >= int64(len(f.pieces)) {
		return f.reader.Read(buffer, f.offset+at, filterBlock)
	}
	data, err := f.reader.Read(buffer, f.offset+n*filterPiece, min(filterPiece, f.size-n*filterPiece))
	if err != nil {
		return nil, err
	}
	f.pieces[n].Store(new(bytes.Clone(data)))
	return data[at%filterPiece:], nil
}

func (f *filter) mayHold(buffer *[]byte, hash uint64) (may bool, err error) {
	if f.size == 0 {
		return true, nil
	}
	at := blockOf(hash, f.size)
	block := f.atHand(at)
	if block == nil {
		block, err = f.read(buffer, at)
	}
	return err == nil && blockMayHold(block, hash), err
}

// filterWriter makes a filter from ascending hashes. That waits in a scratch file for the table's end, since it can be larger than memory.
type filterWriter struct {
	scratch  *os.File
	out      *bufio.Writer
	size, at int64
	block    [filterBlock / 8]uint64 // the one at that offset
}

func newFilterWriter(scratch *os.File, records int64) *filterWriter {
	return &filterWriter{scratch: scratch, out: bufio.NewWriterSize(scratch, filterPiece), size: filterSize(records)}
}

func (w *filterWriter) add(hash uint64) {
	w.writeUpTo(blockOf(hash, w.size))
	for word := range w.block {
		w.block[word] |= bitOf(hash, word)
	}
}

func (w *filterWriter) writeUpTo(offset int64) {
	for ; w.at < offset; w.at += filterBlock {
		data := w.out.AvailableBuffer()
		for _, word := range w.block {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
		_, _ = w.out.Write(data) // Flush repeats any error
		clear(w.block[:])
	}
}

func (w *filterWriter) appendTo(d *logcache.Draft) error {
	w.writeUpTo(w.size)
	if err := w.out.Flush(); err != nil {
		return err
	}
	_, err := io.CopyN(d, io.NewSectionReader(w.scratch, 0, w.size), w.size)
	return err
}
