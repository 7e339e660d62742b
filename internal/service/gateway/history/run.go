package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// A run is a file with the postings of some segments, by list and then position. It is a B-tree that is written once, from the
// leaves up, so each node comes after its children and the root is last.
//
// A node has its level, the length of its postings, and those, each as its difference from the one before. Above the leaves, a
// posting is the last of a child, with that child's number for its balance.
const (
	nodeBytes = logcache.PageData / 4
	nodeHead  = 1 + 2
	// maxPosting is the most bytes that a posting can take.
	maxPosting = 1 + 3*8
	// maxReadNodes are read at once by a cursor that goes far.
	maxReadNodes = 256
)

type run struct {
	*logcache.Part
	runLayout
	upper   sync.Map // the nodes above the two lowest levels that have been read, by number
	keys    keySieve
	retired atomic.Bool // it is in no new view, and its file may be gone
}

type runLayout struct {
	origin   uint64 // as in a view
	postings int64
	thinned  bool // see undated.go
}

// Code implements canon.Value.
func (l *runLayout) Code(c *canon.Codec) {
	canon.U64(c, &l.origin)
	canon.U64(c, &l.postings)
	l.thinned = canon.Tagged(c, 1, l.thinned)
}

func (r *run) size() int64 { return r.postings }

// errRetired asks a reader to take a new view.
var errRetired = errors.New("the file has been replaced")

// writeRun makes a run of the postings that fill adds, in order.
func writeRun(folder *logcache.Folder, from, to client.Cursor, l runLayout, fill func(add func(posting)) error) (*run, error) {
	var keys keySieveWriter
	part, err := folder.Write(from, to, &l, func(d *logcache.Draft) error {
		tree := treeWriter{draft: d}
		err := fill(func(p posting) {
			tree.add(0, p)
			if l.postings++; isKeyList(p.list) {
				keys.add(p.list)
			}
		})
		tree.finish()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &run{Part: part, runLayout: l, keys: keys.finish()}, nil
}

// treeWriter has the unfinished node of each level. None of them is empty.
type treeWriter struct {
	draft  *logcache.Draft
	levels []*node
}

type node struct {
	data []byte
	last posting
}

func (w *treeWriter) add(level int, p posting) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &node{data: make([]byte, nodeHead, nodeBytes)})
	}
	n := w.levels[level]
	if len(n.data)+maxPosting > nodeBytes {
		w.add(level+1, w.write(level))
	}
	list, position, balance := p.list-n.last.list, fold(int64(p.position-n.last.position)), fold(p.balance-n.last.balance)
	code, j, k := listCodes[(bits.Len64(list)+7)/8], (bits.Len64(position|1)+7)/8, (bits.Len64(balance|1)+7)/8
	data, i := n.data[len(n.data):][:maxPosting], listBytes[code]
	data[0] = byte(code<<6 | (j-1)<<3 | (k - 1))
	binary.LittleEndian.PutUint64(data[1:], list)
	binary.LittleEndian.PutUint64(data[1+i:], position)
	binary.LittleEndian.PutUint64(data[1+i+j:], balance)
	n.data, n.last = n.data[:len(n.data)+1+i+j+k], p
}

// A posting's first byte has the lengths of its three differences, so that coding them takes no branch. A list's has one of four.
var (
	listBytes = [4]int{0, 1, 5, 8}
	listCodes = [9]int{0, 1, 2, 2, 2, 2, 3, 3, 3}
)

// fold moves the sign to the lowest bit.
func fold(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

func unfold(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// leading returns the number in some first bytes. There must be room for eight.
func leading(data []byte, length int) uint64 {
	return binary.LittleEndian.Uint64(data[:8]) & (1<<(8*length) - 1)
}

// write ends a level's node, and returns what its parent must say of it.
func (w *treeWriter) write(level int) posting {
	n := w.levels[level]
	child := posting{n.last.list, n.last.position, w.draft.Size() / nodeBytes}
	n.data[0] = byte(level)
	binary.BigEndian.PutUint16(n.data[1:], uint16(len(n.data)-nodeHead))
	clear(n.data[len(n.data):nodeBytes])
	w.draft.Append(n.data[:nodeBytes])
	*n = node{data: n.data[:nodeHead]}
	return child
}

func (w *treeWriter) finish() {
	for level := 0; level < len(w.levels); level++ {
		if child := w.write(level); level+1 < len(w.levels) {
			w.add(level+1, child)
		}
	}
}

// cursor goes through a run's postings.
type cursor struct {
	posting // the present one
	reader  *logcache.Reader
	nodes   int64
	buffer  *[]byte
	node    []byte // the present one
	rest    []byte // of its postings
	ahead   []byte // the nodes that have been read beyond it
	unread  int64  // the node after those
	stride  int64  // how many were last read
	err     error
}

// seek returns a cursor at the first posting that is not before a given one, and whether there is one.
func (r *run) seek(reader *logcache.Reader, buffer *[]byte, from posting) (c cursor, found bool) {
	for number := r.Size/nodeBytes - 1; number >= 0; number = c.balance {
		c = cursor{reader: reader, nodes: r.Size / nodeBytes, buffer: buffer, unread: number}
		kept, known := r.upper.Load(number)
		c.ahead, _ = kept.([]byte)
		level, entered := c.enter()
		if level > 1 && !known {
			r.upper.Store(number, bytes.Clone(c.node))
		}
		for found = entered && c.step(); found && c.before(from); {
			found = c.step()
		}
		if !found || level == 0 {
			break
		}
	}
	return c, found
}

// next moves on, and reports whether there is another posting.
func (c *cursor) next() bool {
	for !c.step() {
		level, entered := c.enter()
		if !entered {
			return false
		}
		if level > 0 {
			c.rest = nil
		}
	}
	return true
}

// enter moves to the start of the file's next node.
func (c *cursor) enter() (level byte, entered bool) {
	if len(c.ahead) == 0 {
		c.stride = min(2*c.stride+1, maxReadNodes, c.nodes-c.unread)
		if c.stride == 0 {
			return 0, false
		}
		c.ahead, c.err = c.reader.Read(c.buffer, c.unread*nodeBytes, c.stride*nodeBytes)
		if c.err != nil {
			return 0, false
		}
		c.unread += c.stride
	}
	data := c.ahead[:nodeBytes]
	c.node = data
	c.posting, c.rest, c.ahead = posting{}, data[nodeHead:][:binary.BigEndian.Uint16(data[1:])], c.ahead[nodeBytes:]
	return data[0], true
}

// step is next, within one node.
func (c *cursor) step() bool {
	if len(c.rest) == 0 {
		return false
	}
	data := c.rest[1:]
	i, j, k := listBytes[c.rest[0]>>6], int(c.rest[0]>>3&7)+1, int(c.rest[0]&7)+1
	c.list += leading(data, i)
	c.position += uint64(unfold(leading(data[i:], j)))
	c.balance += unfold(leading(data[i+j:], k))
	c.rest = data[i+j+k:]
	return true
}

// mergeRuns visits the postings of a few runs in order.
func mergeRuns(ctx context.Context, runs []*run, visit func(posting)) error {
	var cursors []*cursor
	for _, r := range runs {
		reader, err := r.Open()
		if err != nil {
			return err
		}
		defer reader.Close()
		if c, found := r.seek(reader, new([]byte), posting{}); found {
			cursors = append(cursors, &c)
		} else if c.err != nil {
			return c.err
		}
	}
	for len(cursors) > 0 && ctx.Err() == nil {
		least := 0
		for i := 1; i < len(cursors); i++ {
			if cursors[i].list < cursors[least].list { // within a list, an older run's postings all come first
				least = i
			}
		}
		c, more := cursors[least], true
		for list := c.list; more && c.list == list; more = c.next() {
			visit(c.posting)
		}
		if c.err != nil {
			return c.err
		}
		if !more {
			cursors = append(cursors[:least], cursors[least+1:]...)
		}
	}
	return context.Cause(ctx)
}
