//go:build long

package disasters

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// A network of four has no coded history. A validator's disk fills, and its operator then names two archives.
func TestArchivesFreeAFullDisk(t *testing.T) { nameArchivesOnAFullDisk(t, false) }

func TestAFullDiskIsNotPrunedOnTheWordOfTooFewArchives(t *testing.T) {
	nameArchivesOnAFullDisk(t, true)
}

func nameArchivesOnAFullDisk(t *testing.T, oneIsDown bool) {
	if !testdisk.MayMount(t) {
		return
	}
	draw(t, 1, 1, four, func(d *disaster) {
		v := d.Validators[3]
		d.trade(1)
		folder := v.BackUp()
		if err := syscall.Mount("tmpfs", v.DataDir, "tmpfs", 0, "size=64m,mode=0700"); err != nil {
			d.t.Skip(err)
		}
		defer syscall.Unmount(v.DataDir, syscall.MNT_DETACH)
		d.must(os.CopyFS(v.DataDir, os.DirFS(folder)))
		v.Settings = []string{"segment_kib=16"}
		v.Start()
		time.Sleep(30 * time.Second)
		d.awaitComplete(d.Validators)
		v.Stop()

		filler := filepath.Join(v.DataDir, "filler")
		if err := os.WriteFile(filler, make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			d.t.Fatalf("the disk is not full: %v", err)
		}
		v.Settings = append(v.Settings, "retention.archives=0,1", "retention.keep=1s")
		settings, err := config.Load(d.Dir.ValidatorConfig(v.ID), v.Settings...)
		d.must(err)
		setup, err := settings.Resolve()
		d.must(err)
		before, _ := filepath.Glob(filepath.Join(v.DataDir, "log", "*.journal"))
		if oneIsDown {
			d.Validators[1].Stop()
		}
		ctx, cancel := context.WithTimeout(d.t.Context(), 20*time.Second)
		defer cancel()
		err = node.Run(ctx, setup, node.Options{Log: slog.New(slog.DiscardHandler), Dial: v.Dial, Listen: v.Listen})
		if oneIsDown {
			if after, _ := filepath.Glob(filepath.Join(v.DataDir, "log", "*.journal")); !errors.Is(err, syscall.ENOSPC) || len(after) < max(len(before), 2) {
				d.t.Errorf("it ends with %v, and has %d of %d segments", err, len(after), len(before))
			}
			return
		} else if ctx.Err() == nil {
			d.t.Fatalf("it ends with: %v", err)
		}

		d.must(os.Remove(filler))
		v.Start()
		time.Sleep(20 * time.Second)
		v.Stop()
		if log, err := os.ReadFile(v.Log); !strings.Contains(string(log), "pruned a segment") {
			d.t.Errorf("even with room it prunes nothing: %v", err)
		}
	})
}
