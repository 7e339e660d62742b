package tokens

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The test runs itself again in namespaces of its own, where it may mount.
func TestNoChangeOutsideAMountLeavesATokenWorking(t *testing.T) {
	const variable = "TIDEWATER_TEST_MAY_MOUNT"
	if os.Getenv(variable) == "" {
		again := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), variable+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := again.CombinedOutput()
		if errors.As(err, new(*exec.ExitError)) {
			t.Fatalf("%s", output)
		} else if err != nil || strings.Contains(string(output), "--- SKIP") {
			t.Skipf("this system allows no private mounts: %v %s", err, output)
		}
		return
	}
	for name, c := range map[string]struct {
		change         func(path string) error
		folder, usable bool
	}{
		"revoked":    {change: func(path string) error { return Revoke(path, "stolen") }, usable: true},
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
