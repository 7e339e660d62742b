package node

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// useHugePages asks the kernel to back the balances with huge pages, so that a transfer between random
// accounts does not also miss the TLB. It is only advice: where it is refused, execution is slower.
func useHugePages(books [][]int64) {
	page := os.Getpagesize()
	var ranges [][]byte
	for _, balances := range books {
		if 8*len(balances) >= hugePage {
			start := unsafe.Pointer(unsafe.SliceData(balances))
			skip := int(-uintptr(start) % uintptr(page))
			ranges = append(ranges, unsafe.Slice((*byte)(start), 8*len(balances))[skip:])
		}
	}
	go func() { // collapsing copies every page, which is too slow to wait for
		for _, r := range ranges {
			_ = unix.Madvise(r, unix.MADV_HUGEPAGE)
			_ = unix.Madvise(r, unix.MADV_COLLAPSE)
		}
	}()
}
