package config

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOnlyTheDataFolderItselfIsPrivate(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	parent := filepath.Join(t.TempDir(), "tidewater")
	if err := MakeDataDir(parent + "/validator-a/"); err != nil {
		t.Fatal(err)
	}
	for path, mode := range map[string]os.FileMode{parent: 0o755, parent + "/validator-a": 0o700} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != mode {
			t.Errorf("%s is %v, with the error %v", path, info, err)
		}
	}
}
