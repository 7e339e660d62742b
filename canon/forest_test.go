package canon

import (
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
