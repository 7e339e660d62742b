//go:build long

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
)

func copyOf(t *testing.T, folder string) string {
	copied := t.TempDir()
	noError(t, os.CopyFS(copied, os.DirFS(folder)))
	return copied
}

func removeTrail(n *Network, v devnet.Validator) error { return os.Remove(n.trail(v.ID)) }

// awaitVotes waits until each validator has a block, and has noted a new vote after it. A quorum goes on without the slowest.
func awaitVotes(n *Network) {
	n.t.Helper()
	for _, v := range n.Validators {
		Eventually(n.t, "a voter with a block", func() bool { s := n.Status(v.ID); return s != nil && s.Voting && s.Height > 1 })
		before, _ := os.ReadFile(n.trail(v.ID))
		Eventually(n.t, "its next vote", func() bool {
			now, _ := os.ReadFile(n.trail(v.ID))
			return !bytes.Equal(now, before)
		})
	}
}

// Nobody runs mark-restored. Each case leaves the validators only one of their ways to tell.
func TestOldCopiesDoNotStartTheLogAgain(t *testing.T) {
	t.Parallel()
	for reason, hideTheOther := range map[string]func(*Network, devnet.Validator) error{
		"it is a copy":         removeTrail,
		"records a later vote": func(_ *Network, v devnet.Validator) error { return stamp.Adopt(v.DataDir, v.ID) },
		"its files are younger": func(n *Network, v devnet.Validator) error {
			stamps, _ := filepath.Glob(filepath.Join(v.DataDir, "stamp-*"))
			for _, stamp := range stamps {
				if err := os.Remove(stamp); err != nil {
					return err
				}
			}
			return removeTrail(n, v)
		},
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			n := Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0")
			all, copies := n.Processes()[:len(n.Validators)], []string{}
			awaitVotes(n)
			n.Kill(all...)
			for _, v := range n.Validators {
				copies = append(copies, copyOf(t, v.DataDir))
			}
			n.Restart(all...)
			awaitVotes(n)
			height := n.Status(0).Height
			Eventually(t, "blocks that no copy has", func() bool { return n.Status(0).Height > height+3 })

			n.Wipe(all...)
			for i, v := range n.Validators {
				noError(t, os.CopyFS(v.DataDir, os.DirFS(copies[i])))
				noError(t, hideTheOther(n, v))
			}
			n.Restart(all...)
			for i := range n.Validators {
				v := &n.Validators[i]
				Eventually(t, "a stall, or a vote", func() bool {
					s := n.Status(v.ID)
					return s != nil && (s.Current || logged(v, "the log has stalled") > 0)
				})
				if s := n.Status(v.ID); s.Current || logged(v, reason) != 1 {
					t.Errorf("validator %d has not found out that its folder is old: %+v", v.ID, s)
				}
			}
		})
	}
}

func TestDevGoesOnInACopyOfItsWholeFolder(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0")
	Eventually(t, "some blocks", func() bool { return n.Status(0).Height > 2 })
	height := n.Status(0).Height
	n.KillAll()
	for _, v := range n.Validators {
		copied := copyOf(t, v.DataDir)
		noError(t, os.RemoveAll(v.DataDir))
		noError(t, os.CopyFS(v.DataDir, os.DirFS(copied)))
	}
	n.Resume()
	Eventually(t, "further blocks", func() bool { return n.Status(0).Height > height+2 })
}
