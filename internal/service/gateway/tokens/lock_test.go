package tokens

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestTheLockIsOpenToJustThoseWhoMayWriteTheFile(t *testing.T) {
	user, group := os.Getuid(), os.Getgid()
	if user == 0 {
		user, group = 65532, 65533
	}
	for mode, want := range map[os.FileMode]os.FileMode{0o644: 0o600, 0o664: 0o660} {
		path := filepath.Join(t.TempDir(), "grants")
		err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, user, group), os.Chmod(path, mode))
		_, failure := Add(path, "shop", Pay)
		var lock syscall.Stat_t
		if err = errors.Join(err, failure, syscall.Stat(path+".lock", &lock)); err != nil {
			t.Fatal(err)
		}
		if got := os.FileMode(lock.Mode).Perm(); got != want || int(lock.Uid) != user || int(lock.Gid) != group {
			t.Errorf("the lock of a file with mode %v has %v, and is of %d:%d", mode, got, lock.Uid, lock.Gid)
		}
	}
}
