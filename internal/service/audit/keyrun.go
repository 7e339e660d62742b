package audit

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A run is a file of sorted keys that never changes: a B-tree, written from the leaves up. A leaf has uses. Any other node
// has, for each child, its first use and its place, and for a leaf also a Bloom filter. A place has its node's checksum, and
// the saved progress has the root's, so damage is found by whatever reads it.
const (
	useSize    = len(ledger.Key{}) + 2 + 8
	placeSize  = 8 + 4 + 4
	leafUses   = 128
	filterSize = 2 * leafUses // with five bits for each key, one absent key in 700 passes
	nodeSize   = leafUses * useSize
)

// use is a processor's key at a position.
type use struct {
	high, low uint64
	position  uint64
	processor ledger.ProcessorID
}

func useOf(p ledger.ProcessorID, key ledger.Key, position uint64) use {
	return use{binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:]), position, p}
}

func readUse(b []byte) use {
	return useOf(ledger.ProcessorID(binary.BigEndian.Uint16(b[16:])), ledger.Key(b), binary.BigEndian.Uint64(b[18:]))
}

func (u use) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, u.high), u.low)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(u.processor)), u.position)
}

// compare ignores positions. It keeps the keys' own order, so that new keys that are dated or counted meet few old nodes.
func (u use) compare(v use) int {
	switch {
	case u.high != v.high:
		return cmp.Compare(u.high, v.high)
	case u.low != v.low:
		return cmp.Compare(u.low, v.low)
	}
	return int(u.processor) - int(v.processor)
}

// nodePlace says where a node is in its run.
type nodePlace struct {
	Offset      int64
	Length, CRC uint32
}

// childSize is the size of an item in a node that is so many levels above the leaves.
func childSize(level int) int {
	if level == 1 {
		return useSize + placeSize + filterSize
	}
	return useSize + placeSize
}

func placeIn(child []byte) nodePlace {
	b := child[useSize:]
	return nodePlace{int64(binary.BigEndian.Uint64(b)), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
}

type keyFilter [filterSize]byte

func (f *keyFilter) add(hash uint64) {
	for range 5 {
		f[byte(hash>>3)] |= 1 << (hash & 7)
		hash >>= 11
	}
}

func (f *keyFilter) passes(hash uint64) bool {
	all := byte(1)
	for range 5 {
		all &= f[byte(hash>>3)] >> (hash & 7)
		hash >>= 11
	}
	return all != 0
}

// keyRun describes a run.
type keyRun struct {
	Count  int64
	Levels int // above the leaves
	Root   nodePlace

	saved bool   // the saved progress may name it
	into  *merge // if it is being merged
}

// runReader reads a run.
type runReader struct {
	keyRun
	file   *os.File
	salt   keySalt
	closed *atomic.Bool // stops a merge
	nodes  [][]byte     // the last that was read at each level
	err    error
}

// node returns nothing once a read has failed.
func (r *runReader) node(at nodePlace, level int) []byte {
	if r.closed.Load() {
		r.err = os.ErrClosed
	}
	if r.err != nil {
		return nil
	}
	b := slices.Grow(r.nodes[level][:0], int(at.Length))[:at.Length]
	r.nodes[level] = b
	if _, r.err = r.file.ReadAt(b, at.Offset); errors.Is(r.err, io.EOF) || r.err == nil && crc32.Checksum(b, crcTable) != at.CRC {
		r.err = fmt.Errorf("%s has been cut or changed since the audit wrote it (use another folder to start again)", r.file.Name())
	}
	if r.err != nil {
		return nil
	}
	return b
}

// find looks below a node for sorted uses, and sets the same place of firsts for each whose key is there.
func (r *runReader) find(at nodePlace, level int, uses []use, firsts []uint64) {
	node, size := r.node(at, level), childSize(level)
	if level == 0 {
		for i := 0; i < len(uses) && len(node) > 0; {
			switch old := readUse(node); {
			case old.compare(uses[i]) < 0:
				node = node[useSize:]
			case old.compare(uses[i]) == 0:
				firsts[i] = old.position
				fallthrough
			default:
				i++
			}
		}
		return
	}
	for ; len(node) > 0 && len(uses) > 0; node = node[size:] {
		n := len(uses)
		if len(node) > size {
			next := readUse(node[size:])
			if uses[0].compare(next) >= 0 {
				continue
			}
			for n = 1; n < len(uses) && uses[n].compare(next) < 0; {
				n *= 2
			}
			n = sort.Search(min(n, len(uses)), func(i int) bool { return uses[i].compare(next) >= 0 })
		}
		if level > 1 || r.anyPasses((*keyFilter)(node[useSize+placeSize:]), uses[:n]) {
			r.find(placeIn(node), level-1, uses[:n], firsts[:n])
		}
		uses, firsts = uses[n:], firsts[n:]
	}
}

func (r *runReader) anyPasses(f *keyFilter, uses []use) bool {
	return slices.ContainsFunc(uses, func(u use) bool { return f.passes(r.salt.hash(u)) })
}

// leaves yields the uses in order, a leaf at a time, in memory that it reuses.
func (r *runReader) leaves(yield func([]use) bool) {
	uses := make([]use, 0, leafUses)
	var walk func(nodePlace, int) bool
	walk = func(at nodePlace, level int) bool {
		node := r.node(at, level)
		if level == 0 {
			for uses = uses[:0]; len(node) > 0; node = node[useSize:] {
				uses = append(uses, readUse(node))
			}
			return r.err == nil && yield(uses)
		}
		for child := range slices.Chunk(node, childSize(level)) {
			if !walk(placeIn(child), level-1) {
				return false
			}
		}
		return r.err == nil
	}
	walk(r.Root, r.Levels)
}

// runWriter takes uses in order.
type runWriter struct {
	keyRun
	out    *bufio.Writer // keeps its first error for Flush
	salt   keySalt
	offset int64
	nodes  [][]byte // the unfinished one at each level
	filter keyFilter
}

func (w *runWriter) add(u use) {
	if len(w.nodes[0]) >= nodeSize {
		w.endNode(0)
	}
	w.nodes[0] = u.append(w.nodes[0])
	w.filter.add(w.salt.hash(u))
	w.Count++
}

func (w *runWriter) write(node []byte) nodePlace {
	_, _ = w.out.Write(node)
	w.offset += int64(len(node))
	return nodePlace{w.offset - int64(len(node)), uint32(len(node)), crc32.Checksum(node, crcTable)}
}

func (w *runWriter) endNode(level int) {
	if level+1 == len(w.nodes) {
		w.nodes = append(w.nodes, nil)
	} else if len(w.nodes[level+1]) >= nodeSize {
		w.endNode(level + 1)
	}
	at := w.write(w.nodes[level])
	parent := binary.BigEndian.AppendUint64(append(w.nodes[level+1], w.nodes[level][:useSize]...), uint64(at.Offset))
	parent = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(parent, at.Length), at.CRC)
	if level == 0 {
		parent = append(parent, w.filter[:]...)
		w.filter = keyFilter{}
	}
	w.nodes[level], w.nodes[level+1] = w.nodes[level][:0], parent
}

// writeRun merges some runs and fresh uses, none of which share a key.
func writeRun(path string, salt keySalt, runs []*runReader, fresh []use) (keyRun, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return keyRun{}, err
	}
	type input struct {
		uses []use
		more func() ([]use, bool)
	}
	var inputs []input
	if len(fresh) > 0 {
		inputs = append(inputs, input{fresh, func() ([]use, bool) { return nil, false }})
	}
	count := int64(len(fresh))
	for _, r := range runs {
		more, stop := iter.Pull(r.leaves)
		defer stop()
		if uses, ok := more(); ok {
			inputs, count = append(inputs, input{uses, more}), count+r.Count
		}
	}
	w := runWriter{out: bufio.NewWriterSize(file, 32*int(min(count, 8<<10))), salt: salt, nodes: make([][]byte, 1)}
	for len(inputs) > 0 {
		least := 0
		for i := 1; i < len(inputs); i++ {
			if inputs[i].uses[0].compare(inputs[least].uses[0]) < 0 {
				least = i
			}
		}
		in := &inputs[least]
		w.add(in.uses[0])
		if in.uses = in.uses[1:]; len(in.uses) > 0 {
			continue
		}
		if in.uses, _ = in.more(); len(in.uses) == 0 {
			inputs = slices.Delete(inputs, least, least+1)
		}
	}
	for ; w.Levels+1 < len(w.nodes); w.Levels++ {
		w.endNode(w.Levels)
	}
	w.Root = w.write(w.nodes[w.Levels])
	for _, r := range runs {
		err = errors.Join(err, r.err)
	}
	return w.keyRun, errors.Join(err, w.out.Flush(), file.Close())
}
