package tokens

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func fileWithTokens(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "grants")
	for _, name := range []string{"kept", "stolen"} {
		_, err := Add(path, name, Pay)
		must(t, err)
	}
	return path
}

// A gateway may run as another user than whoever revokes.
func TestARevocationLeavesTheFileReadable(t *testing.T) {
	path := fileWithTokens(t)
	defer syscall.Umask(syscall.Umask(0o077))
	must(t, Revoke(path, "stolen"))
	info, err := os.Stat(path)
	must(t, err)
	if info.Mode().Perm() != 0o644 {
		t.Errorf("the mode is %#o", info.Mode().Perm())
	}
}

// A gateway may know the file by another name than whoever revokes.
func TestARevocationHoldsUnderEveryNameOrFails(t *testing.T) {
	for kind, link := range map[string]func(old, name string) error{"symbolic": os.Symlink, "hard": os.Link} {
		path := fileWithTokens(t)
		must(t, link(path, path+"-too"))
		failure := Revoke(path+"-too", "stolen")
		grants, err := Load(path)
		must(t, err)
		if failure != nil || len(grants) != 1 {
			t.Errorf("through a %s link, the error is %v and %d tokens are left", kind, failure, len(grants))
		}
	}
}
