package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestALockHasOneHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	for range 2 {
		lock, err := OS.Lock(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := OS.Lock(path); err == nil {
			t.Fatal("it was taken twice")
		}
		lock.Close()
	}
}

func TestOnlyCreateEmptiesAFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	if _, err := OS.Open(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	for _, step := range []struct {
		open        func(string) (File, error)
		write, want string
	}{{OS.Edit, "first", "first"}, {OS.Edit, "wo", "worst"}, {OS.Create, "new", "new"}} {
		file, err := step.open(path)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Write([]byte(step.write))
		err = errors.Join(err, file.SyncData(), file.Close(), OS.SyncDir(dir))
		if got, _ := os.ReadFile(path); err != nil || string(got) != step.want {
			t.Errorf("%q, not %q: %v", got, step.want, err)
		}
	}
	if free, total, err := OS.Space(dir); err != nil || free == 0 || free > total {
		t.Errorf("%d of %d bytes are free: %v", free, total, err)
	}
}

func TestALockNeedsNoFileThatOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	if err := OS.MkdirAll(path); err != nil { // which makes opening it fail, as a bad sector would
		t.Fatal(err)
	}
	first, err := OS.Lock(path)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := OS.Lock(path); err == nil {
		t.Error("two hold the lock")
	}
}
