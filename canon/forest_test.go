package canon

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestAForestHasTheRootsOfWideTrees(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var f Forest
	add := func(tree int) (leaf Hash) {
		source.Read(leaf[:])
		f.Add(tree, &leaf)
		return leaf
	}
	counts := []int{0, 1, 2, 15, 16, 17, 32, 255, 256, 257, 272, 4096, 4097}
	for range 10 {
		random.Shuffle(len(counts), func(i, j int) { counts[i], counts[j] = counts[j], counts[i] })
		leaves := make([][]Hash, len(counts)-random.IntN(3))
		f.Reset(len(leaves))
		for step := range 4097 * len(leaves) {
			if tree := step % len(leaves); len(leaves[tree]) < counts[tree] {
				leaves[tree] = append(leaves[tree], add(tree))
			}
			if random.IntN(2+step/20) == 0 {
				mark := f.Mark()
				for range random.IntN(300) {
					add(random.IntN(len(leaves)))
				}
				f.Rewind(mark)
			}
		}
		for tree, root := range f.Roots() {
			var want Hash
			if counts[tree] > 0 {
				want = NewWideTree(leaves[tree]).Root()
			}
			if root != want {
				t.Fatalf("a tree of %d leaves has another root", counts[tree])
			}
		}
	}
}

// The levels are written over one another, so the counts reach beyond one instalment.
func TestRootsWithoutTreesAreThoseOfTrees(t *testing.T) {
	var m Many
	for _, count := range []int{0, 1, 2, 3, 5, 15, 16, 17, 33, 191, 192, 193, 255, 256, 257, 385, 2047, 2048, 4097, 9001} {
		add := func(m *Many) {
			for i := range count {
				m.Add("leaf", binary.AppendUvarint(nil, uint64(i)))
			}
		}
		leaves := SumMany(add)
		root, tree := RootOf(add), NewTree(leaves)
		if root != tree.Root() {
			t.Errorf("%d leaves have another root", count)
		}
		if count == 0 {
			continue
		}
		add(&m)
		wideRoot, wide := m.WideRoot(m.Sums()), NewWideTree(leaves)
		for _, i := range []int{0, count / 2, count - 1} { // a path is followed one hash at a time
			path, widePath := tree.Path(i), wide.Path(i)
			if got, _ := widePath.Root(leaves[i]); got != wideRoot || !path.Proves(leaves[i], root) {
				t.Errorf("leaf %d of %d does not lead to both roots", i, count)
			}
		}
	}
}
