package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
)

// Each command meets a disk with room for none, one or two of its files.
func TestEveryStepOfFoundingCanBeRepeatedAfterAFullDisk(t *testing.T) {
	if !testdisk.MayMount(t) {
		return
	}
	var steps []string // each begins with its folder
	for i := range 4 {
		steps = append(steps, fmt.Sprintf("%d keygen operator p%[1]d", i), fmt.Sprintf("%d keygen validator v --region r%[1]d --address 127.0.0.1:700%[1]d", i))
	}
	steps = append(steps, "0 keygen processor p --accounts 10", ". keygen authority clearing",
		". genesis assemble --name trial --currency EUR:2 --committees 1 --committee-size 4 "+
			"0/descriptor.json 1/descriptor.json 2/descriptor.json 3/descriptor.json descriptor.json",
		". configure --key 0/validator-v.key --data-dir data --out v.toml", ". node create --config v.toml",
		". token add first --scopes pay --token-file grants")
	for pages := range int64(3) {
		dir := t.TempDir()
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=4m"); err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
		for _, step := range steps {
			words := strings.Fields(step)
			if err := os.MkdirAll(filepath.Join(dir, words[0]), 0o700); err != nil {
				t.Fatal(err)
			}
			t.Chdir(filepath.Join(dir, words[0]))
			try := func() error { return run(t.Context(), &output{stdout: io.Discard}, words[1:]) }
			var disk syscall.Statfs_t
			if err := syscall.Statfs(dir, &disk); err != nil {
				t.Fatal(err)
			}
			filled := os.WriteFile("filler", make([]byte, (int64(disk.Bavail)-pages)*disk.Bsize), 0o600)
			failure := try()
			if err := errors.Join(filled, os.Remove("filler")); err != nil || pages == 0 && failure == nil {
				t.Fatalf("%s has met no full disk: %v", step, err)
			}
			if failure != nil {
				if err := try(); err != nil {
					t.Fatalf("%s gives %v, and then with room: %v", step, failure, err)
				}
			}
		}
	}
}
