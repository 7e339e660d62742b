package node

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// wantHugePages asks the kernel to back the balances with huge pages when they are first touched. Filling
// them is then quicker, and a transfer between random accounts does not also miss the TLB.
func wantHugePages(books [][]int64) { advise(books, unix.MADV_HUGEPAGE) }

// useHugePages does the same for those that have been touched already.
func useHugePages(books [][]int64) {
	books = slices.Clone(books) // the state goes on changing its own
	wantHugePages(books)
	go advise(books, unix.MADV_COLLAPSE) // it copies every small page, which is too slow to wait for
}

// advise widens the advice to whole huge pages, or a tenth of a 20 MB book would be left out at its ends. It
// changes no byte, so it does no harm to the neighbours. Where it is refused, execution is only slower.
func advise(books [][]int64, advice uintptr) {
	for _, balances := range books {
		if size := 8 * uintptr(len(balances)); size >= hugePage {
			at := uintptr(unsafe.Pointer(unsafe.SliceData(balances)))
			start, end := at&^(hugePage-1), (at+size+hugePage-1)&^(hugePage-1)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
		}
	}
}
