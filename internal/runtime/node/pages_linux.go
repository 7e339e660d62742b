package node

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// useHugePages asks the kernel to back the balances with huge pages, so that a transfer between random
// accounts does not also miss the TLB. It is only advice: where it is refused, execution is slower.
//
// The advice is widened to whole huge pages, or a tenth of a 20 MB book would be left out at its ends. It
// changes no byte, so it does no harm to the neighbours.
func useHugePages(books [][]int64) {
	books = slices.Clone(books) // the state goes on changing its own
	// Collapsing copies every page, which is too slow to wait for.
	go func() {
		for _, balances := range books {
			if size := 8 * uintptr(len(balances)); size >= hugePage {
				at := uintptr(unsafe.Pointer(unsafe.SliceData(balances)))
				start, end := at&^(hugePage-1), (at+size+hugePage-1)&^(hugePage-1)
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
			}
		}
	}()
}
