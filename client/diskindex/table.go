package diskindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A table is a hash table in a file, with its records in the order of their hashes. Each is in its home slot or, if
// that is taken, in the first free slot after it. So one read finds a key or shows that it is absent, with no
// directory in memory, and tables can be merged by reading them from start to end.
//
// A slot has a byte that says whether it is in use, the key, and the rest of the record. A Bloom filter follows the slots.
const (
	keyEnd = 1 + len(ledger.Key{})
	// probeSlots are read at once. At six records in seven slots, few searches need more.
	probeSlots = 24
)

var slotBytes = int64(keyEnd + len(canon.Encode(new(writer.Record))))

// layout describes a table's file.
type layout struct {
	salt    uint64 // of the hash; it is the same for all tables of an index, and keeps anyone from choosing collisions
	records int64
	slots   int64  // a few records may lie beyond the last home
	spans   *spans // tables of the first release have none
	thinned bool   // its dated keys are forgotten
}

// Code implements canon.Value.
func (l *layout) Code(c *canon.Codec) {
	canon.U64(c, &l.salt)
	canon.U64(c, &l.records)
	canon.U64(c, &l.slots)
	if canon.Tagged(c, 1, l.spans != nil) {
		canon.Required(c, &l.spans)
	}
	l.thinned = canon.Tagged(c, 2, l.thinned)
}

func (l *layout) home(hash uint64) int64 { return scale(hash, l.records+l.records/6) }

// scale maps hashes onto the numbers below n, in order.
func scale(hash uint64, n int64) int64 {
	high, _ := bits.Mul64(hash, uint64(n))
	return int64(high)
}

func hashOf(key []byte, salt uint64) uint64 {
	var salted [8 + len(ledger.Key{})]byte
	binary.BigEndian.PutUint64(salted[:], salt)
	copy(salted[8:], key)
	return xxhash.Sum64(salted[:])
}

// table is an open file of records. Its methods are safe for concurrent use.
type table struct {
	*logcache.Part
	layout
	reader *logcache.Reader
	filter filter
}

func openTable(part *logcache.Part) (*table, error) {
	t := &table{Part: part}
	err := part.Decode(part.Layout, &t.layout)
	if err != nil {
		return nil, err
	}
	t.reader, err = part.Open()
	if err != nil {
		return nil, err
	}
	t.filter, err = openFilter(t.reader, t.slots*slotBytes, part.Size-t.slots*slotBytes)
	if err != nil {
		_ = t.reader.Close()
		return nil, err
	}
	return t, nil
}

// get returns the record of a key, or nil if the table has none.
func (t *table) get(buffer *[]byte, key *ledger.Key, hash uint64) (*writer.Record, error) {
	if may, err := t.filter.mayHold(buffer, hash); !may {
		return nil, err
	}
	for at := t.home(hash); at < t.slots; at += probeSlots {
		slots, err := t.reader.Read(buffer, at*slotBytes, min(probeSlots, t.slots-at)*slotBytes)
		if err != nil {
			return nil, err
		}
		for ; len(slots) > 0; slots = slots[slotBytes:] {
			if slots[0] == 0 || hashOf(slots[1:keyEnd], t.salt) > hash {
				return nil, nil
			}
			if bytes.Equal(slots[1:keyEnd], key[:]) {
				return t.decode(slots[:slotBytes])
			}
		}
	}
	return nil, nil
}

func (t *table) decode(slot []byte) (*writer.Record, error) {
	record := &writer.Record{Key: ledger.Key(slot[1:keyEnd])}
	err := t.Decode(slot[keyEnd:], record)
	if err != nil {
		return nil, err
	}
	return record, nil
}

// source yields slots that are in use, by ascending hash, and then nil. A slot is valid until the next call.
type source func() (slot []byte, hash uint64, err error)

// all returns a source of the table's records.
func (t *table) all(ctx context.Context) source {
	const readSlots = 4096
	var buffer, slots []byte
	var at int64
	return func() (slot []byte, hash uint64, err error) {
		for len(slots) > 0 || at < t.slots {
			if len(slots) == 0 {
				count := min(readSlots, t.slots-at)
				slots, err = t.reader.Read(&buffer, at*slotBytes, count*slotBytes)
				if err == nil {
					err = ctx.Err()
				}
				if err != nil {
					return nil, 0, err
				}
				at += count
			}
			slot, slots = slots[:slotBytes], slots[slotBytes:]
			if slot[0] != 0 {
				return slot, hashOf(slot[1:keyEnd], t.salt), nil
			}
		}
		return nil, 0, nil
	}
}

// writeTable merges sources that have l.records records in all into a new table.
func writeTable(folder *logcache.Folder, from, to writer.Cursor, l layout, sources []source) (*table, error) {
	part, err := folder.Write(from, to, &l, func(d *logcache.Draft) error {
		scratch, err := d.Scratch()
		if err != nil {
			return err
		}
		defer scratch.Close()
		empty, filter := make([]byte, slotBytes), newFilterWriter(scratch, l.records)
		l.spans = emptySpans()
		err = merge(sources, func(slot []byte, hash uint64) {
			for home := l.home(hash); l.slots < home; l.slots++ {
				d.Append(empty)
			}
			d.Append(slot)
			l.slots++
			filter.add(hash)
			l.spans.add(rankOf((*ledger.Key)(slot[1:keyEnd])))
		})
		if err != nil {
			return err
		}
		return filter.appendTo(d)
	})
	if err != nil {
		return nil, err
	}
	return openTable(part)
}

// merge visits the slots of a few sources by ascending hash.
func merge(sources []source, visit func(slot []byte, hash uint64)) (err error) {
	slots, hashes := make([][]byte, len(sources)), make([]uint64, len(sources))
	for i := 0; i < len(sources) && err == nil; i++ {
		slots[i], hashes[i], err = sources[i]()
	}
	for err == nil {
		least := -1
		for i := range slots {
			if slots[i] != nil && (least < 0 || hashes[i] < hashes[least]) {
				least = i
			}
		}
		if least < 0 {
			break
		}
		visit(slots[least], hashes[least])
		slots[least], hashes[least], err = sources[least]()
	}
	return err
}
