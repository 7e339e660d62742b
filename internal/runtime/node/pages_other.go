//go:build !linux

package node

func wantHugePages([][]int64) {}
