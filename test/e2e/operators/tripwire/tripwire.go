// Package tripwire kills the validator that it is linked into, just before a chosen write of a switch of protocol.
package tripwire

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// Variable names, in the environment, a file with the hash of a roster and a number. Writes are counted from the first that has that
// hash, which is of the last header before that roster. The process dies before the write with that number.
const Variable = "TRIPWIRE"

func init() {
	if os.Getenv(Variable) != "" {
		disk.OS = wiredFS{disk.OS}
	}
}

var writes atomic.Int64

func trip(data []byte) {
	var roster []byte
	var fatal int64
	order, _ := os.ReadFile(os.Getenv(Variable)) // without one, nothing is scanned
	if _, err := fmt.Sscanf(string(order), "%x %d", &roster, &fatal); err != nil {
		return
	}
	if (writes.Load() > 0 || bytes.Contains(data, roster)) && writes.Add(1) >= fatal {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}

type wiredFS struct{ disk.FS }

func (w wiredFS) Create(path string) (disk.File, error) { trip(nil); return wired(w.FS.Create(path)) }
func (w wiredFS) Edit(path string) (disk.File, error)   { return wired(w.FS.Edit(path)) }
func (w wiredFS) Rename(from, to string) error          { trip(nil); return w.FS.Rename(from, to) }
func (w wiredFS) Remove(path string) error              { trip(nil); return w.FS.Remove(path) }
func (w wiredFS) SyncDir(path string) error             { trip(nil); return w.FS.SyncDir(path) }

type wiredFile struct{ disk.File }

func wired(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return wiredFile{file}, nil
}

func (w wiredFile) Write(data []byte) (int, error) { trip(data); return w.File.Write(data) }
func (w wiredFile) SyncData() error                { trip(nil); return w.File.SyncData() }

func (w wiredFile) WriteAt(data []byte, at int64) (int, error) {
	trip(data)
	return w.File.WriteAt(data, at)
}
