//go:build !linux

package node

func useHugePages([][]int64) {}

func wantHugePages([][]int64) {}
