//go:build !linux

package hugepages

// Want does nothing outside Linux.
func Want([][]int64) {}
