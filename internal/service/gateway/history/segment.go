package history

import (
	"encoding/binary"
	"iter"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// page is a run of sorted records, with the key of the last.
type page struct {
	last pageKey
	data []byte
}

// pageKey orders postings by account and then position. For events the account is zero.
type pageKey struct {
	account  uint32
	position uint64
}

func (k pageKey) before(other pageKey) bool {
	return k.account < other.account || k.account == other.account && k.position < other.position
}

// list locates some pages in a part. Each is compressed, and a directory after them has their keys, offsets and lengths.
type list struct {
	directory, pages int64
}

const directoryEntry = 4 + 8 + 8 + 4

func writeList(d *logcache.Draft, pages iter.Seq[page]) list {
	var directory, packed []byte
	for p := range pages {
		packed = s2.Encode(packed[:cap(packed)], p.data)
		directory = binary.BigEndian.AppendUint32(directory, p.last.account)
		directory = binary.BigEndian.AppendUint64(directory, p.last.position)
		directory = binary.BigEndian.AppendUint64(directory, uint64(d.Size()))
		directory = binary.BigEndian.AppendUint32(directory, uint32(len(packed)))
		d.Append(packed)
	}
	l := list{directory: d.Size(), pages: int64(len(directory) / directoryEntry)}
	d.Append(directory)
	return l
}

// segment is one part of the folder: events, then their index by account, then a copy of the balances.
type segment struct {
	*logcache.Part
	layout
	returns unlistedReturns
}

type layout struct {
	origin       uint64 // as in a view
	events       list
	indexed      bool // otherwise the segment has only events
	listsReturns bool // in its index; the first release did not
	postings     list
	balances     int64 // the length of the copy, which most segments lack
}

// Code implements canon.Value.
func (l *layout) Code(c *canon.Codec) {
	canon.U64(c, &l.origin)
	var index uint8
	if l.listsReturns {
		index = 2
	} else if l.indexed {
		index = 1
	}
	canon.U8(c, &index)
	if c.Decoded() {
		l.indexed, l.listsReturns = index >= 1, index >= 2
	}
	for _, number := range []*int64{&l.events.directory, &l.events.pages, &l.postings.directory, &l.postings.pages} {
		canon.U64(c, number)
	}
	canon.U64(c, &l.balances)
}

// scans bounds the files that readers have open, so that they leave descriptors for saving. No scan runs inside another.
var scans = make(chan struct{}, 32)

// scan visits the pages of one of the segment's lists, from the first that may hold a key, for as long as visit
// returns true. It reports whether visit wants more. A page's data is valid only during its visit.
func (s *segment) scan(l list, from pageKey, visit func(page) bool) (more bool, err error) {
	scans <- struct{}{}
	defer func() { <-scans }()
	r, err := s.Open()
	if err != nil {
		return false, err
	}
	defer r.Close()
	var buffer, data []byte
	entry := func(i int) (last pageKey, offset, length int64) {
		data, failure := r.Read(&buffer, l.directory+int64(i)*directoryEntry, directoryEntry)
		if failure != nil {
			err = failure
			return pageKey{}, 0, 0
		}
		last = pageKey{binary.BigEndian.Uint32(data), binary.BigEndian.Uint64(data[4:])}
		return last, int64(binary.BigEndian.Uint64(data[12:])), int64(binary.BigEndian.Uint32(data[20:]))
	}
	first := sort.Search(int(l.pages), func(i int) bool {
		last, _, _ := entry(i)
		return !last.before(from)
	})
	for i := first; i < int(l.pages); i++ {
		last, offset, length := entry(i)
		if err != nil {
			return false, err
		}
		packed, err := r.Read(&buffer, offset, length)
		if err != nil {
			return false, err
		}
		data, err = s2.Decode(data, packed)
		if err != nil {
			return false, &logcache.Damage{Part: s.Part, Err: err}
		}
		if !visit(page{last, data}) {
			return false, nil
		}
	}
	return err == nil, err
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
