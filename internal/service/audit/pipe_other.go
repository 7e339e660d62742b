//go:build !linux

package audit

import "os"

const atomicWrite = 512 // the least PIPE_BUF that POSIX allows

func awaitRoom(*os.File, int) (bool, error) { return false, nil }
