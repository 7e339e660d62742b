package tokens

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func revoke(path, name string) error {
	_, err := Revoke(path, name)
	return err
}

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
	must(t, revoke(path, "stolen"))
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
		failure := revoke(path+"-too", "stolen")
		grants, err := Load(path)
		must(t, err)
		if failure != nil || len(grants) != 1 {
			t.Errorf("through a %s link, the error is %v and %d tokens are left", kind, failure, len(grants))
		}
	}
}

func TestARevokedLineIsLoggedAndALineThatIsCommentedOutIsNot(t *testing.T) {
	path := fileWithTokens(t)
	grants, err := Load(path)
	must(t, err)
	first, err := Revoke(path, "stolen")
	must(t, err)
	_, err = Add(path, "stolen", Pay)
	must(t, err)
	both, err := Revoke(path, "stolen")
	must(t, err)
	again, err := Revoke(path, "stolen")
	if err != nil || len(first) != 1 || first[0] != grants[1].ID() || len(both) != 2 || both[0] != first[0] || !slices.Equal(again, both) {
		t.Fatalf("it revokes %v, then %v, then %v: %v", first, both, again, err)
	}
	set, err := Open(path)
	must(t, err)
	set.Revoked, err = OpenRevoked(t.TempDir())
	must(t, err)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append([]byte("# "), text...), 0o600))
	must(t, set.Reload())
	if set.Revoked.Add(both[0]); !slices.Equal(set.Revoked.Unlogged()[Owner], both[1:]) {
		t.Errorf("%v are left to log, of %v", set.Revoked.Unlogged(), both)
	}
}

func TestARepeatedRevocationSparesALineThatIsCommentedOut(t *testing.T) {
	path := fileWithTokens(t)
	_, other, err := New("tolen", Pay)
	must(t, err)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append([]byte("#"+other.Line()), text...), 0o600))
	for range 2 {
		if ids, err := Revoke(path, "stolen"); err != nil || len(ids) != 1 || ids[0] == other.ID() {
			t.Errorf("it revokes %v: %v", ids, err)
		}
	}
}
