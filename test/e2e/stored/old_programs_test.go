//go:build long

package stored

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The network keeps its protocol, so only the first start of this release stands between the folders and the program that wrote them.
func TestAFolderTurnsAwayAllButThePreviousRelease(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"c7b185c", "e0575b3"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old, previous := e2e.Released(t, commit), e2e.Released(t, e2e.OfProtocol5)
			dir := devnet.Dir(testdisk.Unpack(t, filepath.Join("testdata", commit, "clean.zip")))
			n := revive(t, dir, notesIn(t, dir))
			n.Stop()
			for _, p := range []*devnet.Process{&n.Validators[0].Process, &n.Gateways[0].Process} {
				isNew := func(arg string) bool { return strings.HasPrefix(arg, "--settlement-account") }
				exitsAndChangesNothing(t, p.DataDir, old, slices.DeleteFunc(slices.Clone(p.Command[1:]), isNew))
			}
			n.Network = e2e.StartIn(t, dir, []string{"env", "TIDEWATER_PEERS=" + n.addresses, previous})
			n.checkOldAnswers()
			n.payAfresh()
		})
	}
}

func exitsAndChangesNothing(t *testing.T, folder, program string, args []string) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	before, command := contents(t, folder), exec.CommandContext(ctx, program, args...)
	said, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != 1 || !strings.Contains(string(said), filepath.Base(folder)) {
		t.Errorf("the old %s does not refuse its folder: it ends with code %d, and says %s", args[0], code, said)
	}
	if !maps.Equal(contents(t, folder), before) {
		t.Errorf("the old %s has changed its folder", args[0])
	}
}

// contents has an empty text for each directory.
func contents(t *testing.T, folder string) map[string]string {
	all := map[string]string{}
	check(t, fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if all[name] = ""; err == nil && !entry.IsDir() {
			all[name] = string(read(t, filepath.Join(folder, name)))
		}
		return err
	}))
	return all
}
