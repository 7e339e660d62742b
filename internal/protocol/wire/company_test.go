package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A writer hears some folders, and is restarted now and then with what it had named. Its word must wait for each of them, and for no other.
func TestStandbysAreAmongFoldersOnlyIfEachIs(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		folders := make([]FolderID, 1+random.IntN(12))
		for i := range folders {
			folders[i] = FolderID(random.Uint32() | 1)
		}
		var named Standbys
		var ran []FolderID
		for range 1 + random.IntN(3) {
			heard := slices.DeleteFunc(slices.Clone(folders), func(FolderID) bool { return random.IntN(3) == 0 })
			all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(named[:], heard))))
			named, ran = StandbysOf(slices.DeleteFunc(all, func(f FolderID) bool { return f == 0 })), append(ran, heard...)
		}
		for _, absent := range append(slices.Clone(folders), 0) {
			others := slices.DeleteFunc(slices.Clone(folders), func(f FolderID) bool { return f == absent })
			if got, want := named.Among(others), !slices.Contains(ran, absent); got != want {
				t.Fatalf("seed %d: without %d, that %v are among %v is %t", seed, absent, named, others, got)
			}
		}
	}
}
