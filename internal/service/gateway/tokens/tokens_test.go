package tokens

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFileRecognisesTokensThatItDoesNotHold(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	must(t, os.WriteFile(path, []byte("# ours"), 0o600))
	reader, err := Add(path, "reader", Read)
	must(t, err)
	payer, err := Add(path, "payer", Pay, Administer)
	must(t, err)
	text, err := os.ReadFile(path)
	must(t, err)
	if strings.Contains(string(text), reader) || !strings.HasPrefix(string(text), "# ours\n") {
		t.Errorf("the file holds %q", text)
	}
	set, err := Open(path)
	must(t, err)
	if g, _ := set.Find("bearer " + reader); g == nil || !g.Allows(Read) || g.Allows(Pay) {
		t.Errorf("the reader's grant is %+v", g)
	}
	hash := strings.Fields(string(text))[4]
	for _, header := range []string{"", "Bearer ", "Bearer # ours", "Bearer " + reader[1:], "Basic " + reader, "Bearer " + hash} {
		if admits(set, header) {
			t.Errorf("%q was admitted", header)
		}
	}

	must(t, revoke(path, "reader"))
	must(t, set.Reload())
	if admits(set, "Bearer "+reader) || !admits(set, "Bearer "+payer) {
		t.Error("after a revocation, the set is not as the file has it")
	}
	must(t, os.WriteFile(path, []byte("a slip"), 0o600))
	if set.Reload() == nil || admits(set, "Bearer "+reader) || admits(set, "Bearer "+payer) {
		t.Error("after a slip, a token still works")
	}
	must(t, os.WriteFile(path, []byte(byteOrderMark+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	if err := set.Reload(); err != nil || !admits(set, "Bearer "+payer) {
		t.Errorf("the file as Windows saves it gives %v", err)
	}
}

func admits(set *Set, header string) bool {
	grant, _ := set.Find(header)
	return grant != nil
}

func TestBadFilesAreRefusedWithoutBeingQuoted(t *testing.T) {
	hash := hashPrefix + strings.Repeat("ab", 32)
	for _, text := range []string{
		"", "# none\n", "SECRETSECRETSECRET\n", "a read SECRETSECRETSECRET", "a read sha256:abcd", "a write " + hash,
		"a read, " + hash, "a read " + hash + "\nb pay " + hash,
	} {
		path := filepath.Join(t.TempDir(), "tokens")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := Open(path); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestEditsAtOnceAreAllKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	var editors sync.WaitGroup
	for i := range 8 {
		editors.Go(func() {
			if _, err := Add(path, fmt.Sprint("t", i), Read); err != nil {
				t.Error(err)
			}
		})
	}
	editors.Wait()
	if grants, err := Load(path); len(grants) != 8 {
		t.Errorf("the file has %d grants, %v", len(grants), err)
	}
}

// A pipe stands for a mount that hangs.
func TestNoTokenWorksWhileAReadHangs(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "tokens")
	token, err := Add(path, "payer", Pay)
	must(t, err)
	set, err := Open(path)
	must(t, err)
	must(t, os.Rename(path, path+".kept"))
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer time.AfterFunc(time.Minute, func() { os.Remove(path); pipe.Close() }).Stop()
	if err := set.Reload(); err == nil || !strings.Contains(err.Error(), "hangs") || admits(set, "Bearer "+token) {
		t.Fatalf("a read that hangs gives %v", err)
	}
	must(t, os.Rename(path+".kept", path))
	must(t, pipe.Close())
	_ = set.Reload() // takes the end of that read
	if must(t, set.Reload()); !admits(set, "Bearer "+token) {
		t.Error("the file is back, and its token does not work")
	}
}
