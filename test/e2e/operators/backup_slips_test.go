//go:build long

package operators

import (
	"os/exec"
	"strings"
	"testing"
)

func TestTheGuidesBackupsSurviveLinksAndSlips(t *testing.T) {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip("rsync is not on the PATH")
	}
	t.Parallel()
	guide := commandsOf(t, "backups.md", 4)
	for i, c := range []struct{ key, files, folder string }{
		{"validator-first.key", "genesis.json first.toml", "data"},
		{"processor-bank.key", "genesis.json gateway.grants", "gateway"},
	} {
		f := &founder{t, t.TempDir(), []string{
			"NAME=bank", "BACKUP=" + t.TempDir(), "VOLUME=" + t.TempDir(), "KEY=" + c.key, "FILES=" + c.files, "FOLDER=" + c.folder,
		}}
		backUp := guide[2*i]
		restore, _, _ := strings.Cut(guide[2*i+1], "tidewater ")
		wantRestored := func(when, key string) {
			t.Helper()
			if got := f.run(restore + "cat $KEY $FOLDER/block"); got != key+"\nblock\n" {
				t.Errorf("%s, restoring %s gives %q", when, c.folder, got)
			}
		}
		f.run(`(cd "$VOLUME"; mkdir $FOLDER; echo block > $FOLDER/block; echo first | tee $KEY $FILES); ln -s "$VOLUME"/* .`)
		f.run(backUp)
		f.run(`rm -r "$VOLUME" $KEY $FILES $FOLDER`)
		wantRestored("after a backup of links", "first")
		f.run("echo second > $KEY; rm -r $FOLDER")
		wantRestored("beside a later key", "second")
		f.run(backUp + "rm -r $KEY $FOLDER")
		if f.shell(backUp).Run() == nil {
			t.Errorf("a backup without %s succeeds", c.key)
		}
		wantRestored("after a backup that lacked the key", "second")
		if got := f.run(`tar -xOf "$BACKUP"/*.tar.~1~ $KEY`); got != "first\n" {
			t.Errorf("the earlier archive has %q", got)
		}
	}
}
