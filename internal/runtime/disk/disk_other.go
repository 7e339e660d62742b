//go:build !linux

package disk

import "golang.org/x/sys/unix"

func (f osFile) SyncData() error     { return f.Sync() }
func (osFile) Prefetch(int64, int64) {}
func (osFile) Uncache(int64)         {}

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }
