package tokens

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// Each seed adds tokens under one name, and revokes them, comments them out or deletes their lines.
func TestARevocationByNameCoversTheLastTokenOfThatNameOrFails(t *testing.T) {
	for seed := range uint64(10) {
		random, path := rand.New(rand.NewPCG(seed, 0)), fileWithTokens(t)
		for range 4 {
			_, err := Add(path, "shop", Pay)
			must(t, err)
			grants, err := Load(path)
			must(t, err)
			text, err := os.ReadFile(path)
			must(t, err)
			last := grants[len(grants)-1]
			line := last.Line()
			edited := []string{line, "", "#" + line, "# " + line, "  ## " + line, "old" + fmt.Sprint(len(text)) + line}[random.IntN(6)]
			must(t, os.WriteFile(path, []byte(strings.Replace(string(text), line, edited, 1)), 0o600))
			for range 2 {
				ids, err := Revoke(path, "shop")
				if err == nil && !slices.Contains(ids, last.ID()) || err != nil && strings.Contains(" "+strings.ReplaceAll(edited, "#", " "), " shop ") {
					t.Fatalf("seed %d: after its line became %q, it revokes %v: %v", seed, edited, ids, err)
				}
				live, err := Load(path)
				if must(t, err); slices.ContainsFunc(live, func(g Grant) bool { return slices.Contains(ids, g.ID()) }) {
					t.Fatalf("seed %d: it revokes a token of another name", seed)
				}
			}
		}
	}
}
