// Package hugepages makes random access to balances quicker.
package hugepages

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// Want asks the kernel to back the balances with huge pages when they are first touched. Filling them is then
// quicker, and a transfer between random accounts does not also miss the TLB. Asking afterwards would have the kernel
// copy them all, which takes seconds from every process on the machine.
//
// It widens the advice to whole huge pages, or a tenth of a 20 MB book would be left out at its ends. That changes no
// byte, so it does no harm to the neighbours. Where it is refused, execution is only slower.
func Want(books [][]int64) {
	for _, balances := range books {
		if size := 8 * uintptr(len(balances)); size >= hugePage {
			at := uintptr(unsafe.Pointer(unsafe.SliceData(balances)))
			start, end := at&^(hugePage-1), (at+size+hugePage-1)&^(hugePage-1)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
		}
	}
}
