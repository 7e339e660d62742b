package tokens

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
)

func TestNoChangeOutsideAMountLeavesATokenWorking(t *testing.T) {
	if !testdisk.MayMount(t) {
		return
	}
	for name, c := range map[string]struct {
		change         func(path string) error
		folder, usable bool
	}{
		"revoked":    {change: func(path string) error { return revoke(path, "stolen") }, usable: true},
		"deleted":    {change: os.Remove},
		"moved away": {change: func(path string) error { return os.Rename(path, path+"~") }},
		"replaced": {change: func(path string) error {
			return errors.Join(os.WriteFile(path+".new", nil, 0o600), os.Rename(path+".new", path))
		}},
		"its folder moved away": {folder: true, change: func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+"~") }},
	} {
		t.Run(name, func(t *testing.T) {
			outside, inside := filepath.Join(t.TempDir(), "grants"), filepath.Join(t.TempDir(), "grants")
			stolen, err := Add(outside, "stolen", Pay)
			must(t, err)
			kept, err := Add(outside, "kept", Pay)
			must(t, errors.Join(err, os.WriteFile(inside, nil, 0o600)))
			source, target := outside, inside
			if c.folder {
				source, target = filepath.Dir(outside), filepath.Dir(inside)
			}
			if err := syscall.Mount(source, target, "", syscall.MS_BIND, ""); err != nil {
				t.Skip(err)
			}
			defer syscall.Unmount(target, 0)
			set, err := Open(inside)
			must(t, errors.Join(err, c.change(outside)))
			if err := set.Reload(); (err == nil) != c.usable || admits(set, "Bearer "+kept) != c.usable {
				t.Errorf("reading it again gives %v", err)
			}
			if admits(set, "Bearer "+stolen) {
				t.Error("the token still works")
			}
		})
	}
}

// Only the log can bring it there. TestARevocationReachesAStaleMountWhateverBlocksItsGatewayReads shows that it does.
func TestARevocationReachesAMountWhoseLinkHasChanged(t *testing.T) {
	if !testdisk.MayMount(t) {
		return
	}
	t.Chdir(t.TempDir())
	stolen, err := Add("first", "stolen", Pay)
	must(t, errors.Join(err, os.Symlink("first", "link"), os.WriteFile("inside", nil, 0o600)))
	if err := syscall.Mount("link", "inside", "", syscall.MS_BIND, ""); err != nil {
		t.Skip(err)
	}
	defer syscall.Unmount("inside", 0)
	set, err := Open("inside")
	must(t, err)
	text, err := os.ReadFile("first")
	must(t, err)
	visible := func() (status syscall.Stat_t, mounts string) {
		table, err := os.ReadFile("/proc/self/mountinfo")
		must(t, errors.Join(err, syscall.Stat("inside", &status)))
		return status, string(table)
	}
	status, mounts := visible()
	must(t, errors.Join(os.WriteFile("second", text, 0o600), os.Remove("link"), os.Symlink("second", "link")))
	ids, err := Revoke("link", "stolen")
	must(t, err)
	if now, table := visible(); now != status || lastLine(table) != lastLine(mounts) {
		t.Error("the change shows inside the mount, so a gateway could notice it")
	}
	set.Revoked, err = OpenRevoked(t.TempDir())
	must(t, err)
	set.Revoked.Add(ids[0])
	if must(t, set.Reload()); admits(set, "Bearer "+stolen) {
		t.Error("the token still works")
	}
}

func lastLine(text string) string { return text[strings.LastIndex(strings.TrimSpace(text), "\n"):] }
