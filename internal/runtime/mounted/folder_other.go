//go:build !linux

package mounted

import (
	"io/fs"
	"os"
)

// folderWatch learns nothing without inotify, and no file is known to be whole.
type folderWatch struct{}

func (*folderWatch) watch([]string, string) {}

func (*folderWatch) order() order { return order{} }

func (*folderWatch) forgetOthers() {}

func (*folderWatch) close() {}

func mayBeWrittenElsewhere(fs.FileInfo) bool { return true }

func wasLinkedAfterwards([]string, fs.FileInfo, bool) bool { return false }

func isBeingWritten(*os.File) (writing, known bool) { return false, false }
