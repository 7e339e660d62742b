package audit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file finds the records in one file of a raw log, whatever else in it is damaged.

// decoder fills in what it can of a block from the start of some bytes. It returns the height that they give, or 0 if they begin no record.
type decoder func(data []byte, b *proof.Block) (height uint64, whole bool)

func decodeCanonical(data []byte, b *proof.Block) (uint64, bool) {
	whole := decodeStart(data, b.CodeCanonical)
	if h := &b.Header; h.Version.Check() != nil || max(h.Height, h.Epoch, h.Round)>>48 != 0 {
		return 0, false
	}
	return b.Header.Height, whole
}

func decodeVotes(data []byte, b *proof.Block) (uint64, bool) {
	whole := decodeStart(data, b.CodeVotes)
	if s := &b.Seal; s.Instance != (proof.Instance{Committee: proof.Fleet, Term: s.Sequence}) {
		return 0, false
	}
	return b.Seal.Sequence, whole
}

// decodeStart ignores what follows the value, so a damaged length costs nothing.
func decodeStart(data []byte, code canon.Func) (whole bool) {
	_ = canon.Decode(data, canon.Func(func(c *canon.Codec) {
		code(c)
		whole = c.Decoded()
	}))
	return whole
}

// records is one file of a raw log, indexed by the heights that its records give.
type records struct {
	decode decoder
	file   io.ReaderAt
	size   int64
	sites  []site // by height
}

// site is where a record begins, and where the next that was found does.
type site struct {
	height   uint64
	from, to int64
}

const (
	lengthBytes = 4
	// headBytes of a record, with its length, are enough to tell its height.
	headBytes   = 80
	searchBytes = 1 << 20
	sectorBytes = 512
)

func (r *records) open(f *os.File) (err error) {
	r.file = f
	if r.size, err = f.Seek(0, io.SeekEnd); err == nil {
		r.index()
	}
	return err
}

// index goes from record to record by their lengths, for as long as each has the next height. Otherwise it searches.
func (r *records) index() {
	last := site{from: -1}
	for at := int64(0); ; {
		height, length := r.head(r.bytes(at, headBytes))
		if height != last.height+1 {
			at = r.search(last.from + 1)
			height, length = r.head(r.bytes(at, headBytes))
		}
		if last.to = at; last.from >= 0 {
			r.sites = append(r.sites, last)
		}
		if at == r.size {
			break
		}
		last, at = site{height: height, from: at}, min(at+lengthBytes+length, r.size)
	}
	if n := len(r.sites); n > 0 && r.at(r.sites[n-1]) == nil { // it is cut short
		if _, length := r.head(r.bytes(last.from, headBytes)); last.from+lengthBytes+length > r.size {
			r.sites = r.sites[:n-1]
		}
	}
	slices.SortStableFunc(r.sites, func(a, b site) int { return cmp.Compare(a.height, b.height) })
}

// head returns what some bytes say, if a record begins with them.
func (r *records) head(data []byte) (height uint64, length int64) {
	if len(data) < headBytes {
		return 0, 0
	}
	height, _ = r.decode(data[lengthBytes:headBytes], new(proof.Block))
	return height, int64(binary.BigEndian.Uint32(data))
}

// search returns where the first whole record begins from some offset on, or else the file's size.
func (r *records) search(from int64) int64 {
	for ; from < r.size; from += searchBytes {
		data := r.bytes(from, searchBytes+headBytes)
		for i := range min(searchBytes, len(data)-headBytes+1) {
			if data[i+6]|data[i+7] != 0 { // in both files, these are high bytes of the height
				continue
			}
			at, length := from+int64(i), int64(binary.BigEndian.Uint32(data[i:]))
			if end := at + lengthBytes + length; length >= headBytes && length <= maxRecord && end <= r.size {
				if height, _ := r.head(data[i:]); height != 0 && r.at(site{height, at, end}) != nil {
					return at
				}
			}
		}
	}
	return r.size
}

// at decodes a record, or returns nil.
func (r *records) at(p site) *proof.Block {
	b := new(proof.Block)
	if _, whole := r.decode(r.bytes(p.from+lengthBytes, min(p.to-p.from-lengthBytes, maxRecord)), b); !whole {
		return nil
	}
	return b
}

// read decodes the record of a height. Of several, it takes the first that is wanted, or any if that is nil.
func (r *records) read(height uint64, wanted func(*proof.Block) bool) (*proof.Block, error) {
	from, _ := slices.BinarySearchFunc(r.sites, height, func(p site, height uint64) int { return cmp.Compare(p.height, height) })
	for i := from; i < len(r.sites) && r.sites[i].height == height; i++ {
		isLast := i+1 == len(r.sites) || r.sites[i+1].height != height
		if b := r.at(r.sites[i]); b != nil && (isLast || wanted == nil || wanted(b)) {
			return b, nil
		}
	}
	return nil, fmt.Errorf("%w: its record is damaged or missing", canon.ErrMalformed)
}

func (r *records) top() uint64 {
	if len(r.sites) == 0 {
		return 0
	}
	return r.sites[len(r.sites)-1].height
}

// bytes reads no further than the file's end. A sector that cannot be read comes as zeros.
func (r *records) bytes(from, length int64) []byte {
	data := make([]byte, max(0, min(length, r.size-from)))
	if _, err := r.file.ReadAt(data, from); err != nil {
		for at := int64(0); at < int64(len(data)); {
			end := min(at+sectorBytes-(from+at)%sectorBytes, int64(len(data)))
			if _, err := r.file.ReadAt(data[at:end], from+at); err != nil {
				clear(data[at:end])
			}
			at = end
		}
	}
	return data
}
