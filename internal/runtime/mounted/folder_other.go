//go:build !linux

package mounted

import "io/fs"

// folderWatch learns nothing without inotify, and no file is known to be whole.
type folderWatch struct{}

func (*folderWatch) take([]string, string) (renamed, touched bool) { return false, false }

func (*folderWatch) touchedSince() bool { return false }

func (*folderWatch) close() {}

func mayBeWrittenElsewhere(fs.FileInfo) bool { return true }

func wasLinkedAfterwards([]string, fs.FileInfo, bool) bool { return false }
