package store

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const treeName, nodeBytes = "header-hashes", len(canon.Hash{})

// tree is the file of header hashes: each hashtree.Node at its number, with zeros where that is not known. It needs no checksum,
// since no node is believed unless hashes lead to it from the head. Only nodes that are proved so are written.
type tree struct {
	dir folder

	mu    sync.Mutex // not held while waiting for the disk
	file  disk.File  // nil until there are roots
	roots []hashtree.Subtree
	open  map[hashtree.Node]opening
}

// opening is a proved node, below which the file has not been checked.
type opening struct {
	hashtree.Subtree
	lacked bool // the file does not have its children
}

func (t *tree) current() (disk.File, []hashtree.Subtree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.file, t.roots
}

func (t *tree) read(n hashtree.Node) (hash canon.Hash, err error) {
	if file, _ := t.current(); file != nil && uint64(n) < math.MaxInt64/uint64(2*nodeBytes) {
		err = readFull(file, int64(n)*int64(nodeBytes), hash[:])
	}
	if errors.Is(err, errDamaged) { // the file ends before it
		return canon.Hash{}, nil
	}
	return hash, err
}

// children is a hashtree.Source. What cannot be read proves nothing, and is written again.
func (t *tree) children(parent hashtree.Node) (left, right canon.Hash) {
	l, r := parent.Children()
	left, _ = t.read(l)
	right, _ = t.read(r)
	return left, right
}

// former returns the file that a spare has replaced, if it can be read again. It may be the only copy.
func (t *tree) former() *tree {
	former := new(tree)
	if file, err := t.dir.fs.openFormer(t.dir.join(treeName)); err == nil {
		former.file = file
	}
	return former
}

func (t *tree) write(n hashtree.Node, hash canon.Hash) error {
	file, _ := t.current()
	_, err := file.WriteAt(hash[:], int64(n)*int64(nodeBytes))
	return err
}

// advance makes a block the head. Unless it follows the last, all before it must be checked. The caller holds the lock on keeping.
func (t *tree) advance(b *proof.Block) error {
	if b.Header.Version < ledger.Protocol4 {
		return nil
	}
	file, before := t.current()
	if file == nil {
		if err := t.begin(); err != nil {
			return err
		}
	}
	named, roots := hashtree.Named(b), hashtree.Roots(b)
	follows := len(before) > 0 && before[0] == hashtree.Subtree{Node: hashtree.Leaf(b.Header.Height - 1), Hash: b.Header.Previous}
	for _, n := range slices.Sorted(maps.Keys(named)) {
		if follows && n.Last() < b.Header.Height {
			continue
		}
		if err := t.write(n, named[n]); err != nil {
			return err
		}
	}
	t.mu.Lock()
	t.roots = roots
	t.mu.Unlock()
	if !follows {
		t.doubt()
	}
	return nil
}

func (t *tree) begin() error {
	file, err := t.dir.fs.editOrSpare(t.dir.join(treeName))
	if err != nil {
		return err
	}
	t.mu.Lock()
	t.file = file
	t.mu.Unlock()
	return t.dir.sync()
}

// doubt has the whole file checked again.
func (t *tree) doubt() {
	t.mu.Lock()
	t.open = map[hashtree.Node]opening{}
	roots := t.roots
	t.mu.Unlock()
	t.settle(nil, roots)
}

// doubtIfChecked lets a check that is under way end, or the oldest part of a large file would never have its turn.
func (t *tree) doubtIfChecked() {
	if len(t.openings(func(n hashtree.Node) bool { return !t.open[n].lacked })) == 0 {
		t.doubt()
	}
}

// settle replaces an opening, if there is one, by those below it.
func (t *tree) settle(old *hashtree.Node, below []hashtree.Subtree) {
	var openings []opening
	for _, s := range below {
		if _, _, held := s.Split(t.children); !s.Ends() {
			openings = append(openings, opening{s, !held})
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if old != nil {
		delete(t.open, *old)
	}
	for _, o := range openings {
		t.open[o.Node] = o
	}
}

// openings returns some of them, lowest level first, so that whoever works on the first few keeps them few.
// It calls wanted with mu held.
func (t *tree) openings(wanted func(hashtree.Node) bool) (some []hashtree.Subtree) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range t.open {
		if wanted(o.Node) {
			some = append(some, o.Subtree)
		}
	}
	slices.SortFunc(some, func(a, b hashtree.Subtree) int { return cmp.Or(a.Level()-b.Level(), cmp.Compare(b.Node, a.Node)) })
	return some
}

// descend checks the file below a proved subtree, wherever goOn allows, and mends it from some sources. It returns where it stopped.
func (t *tree) descend(s hashtree.Subtree, goOn func(hashtree.Node) bool, sources ...hashtree.Source) (stops []hashtree.Subtree, err error) {
	for stack := []hashtree.Subtree{s}; len(stack) > 0 && err == nil; {
		if s, stack = stack[len(stack)-1], stack[:len(stack)-1]; s.Ends() {
			continue
		} else if !goOn(s.Node) {
			stops = append(stops, s)
		} else if left, right, ok := s.Split(t.children); ok {
			stack = append(stack, left, right)
		} else if left, right, ok := s.Split(sources...); ok {
			stack, err = append(stack, left, right), cmp.Or(t.write(left.Node, left.Hash), t.write(right.Node, right.Hash))
		} else {
			stops = append(stops, s)
		}
	}
	return stops, err
}

// mend descends from some openings.
func (t *tree) mend(openings []hashtree.Subtree, goOn func(hashtree.Node) bool, sources ...hashtree.Source) error {
	for _, s := range openings {
		stops, err := t.descend(s, goOn, sources...)
		if err != nil {
			return err
		}
		t.settle(&s.Node, stops)
	}
	return nil
}

// offer takes whichever of some nodes are true and lacking.
func (t *tree) offer(nodes hashtree.Nodes) error {
	offered := func(n hashtree.Node) bool { _, ok := nodes[n]; return ok }
	return t.mend(t.openings(offered), offered, nodes.Children)
}

func (t *tree) find(n hashtree.Node) (_ canon.Hash, proved bool) {
	_, roots := t.current()
	return hashtree.Find(roots, n, t.children)
}

func (t *tree) sync() error {
	if file, _ := t.current(); file != nil {
		return file.SyncData()
	}
	return nil
}

func (t *tree) close() {
	if file, _ := t.current(); file != nil {
		_ = file.Close()
	}
}
