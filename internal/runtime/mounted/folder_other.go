//go:build !linux

package mounted

// folderWatch learns nothing without inotify.
type folderWatch struct{}

func (*folderWatch) wasCreated(string) bool { return false }

func (*folderWatch) close() {}
