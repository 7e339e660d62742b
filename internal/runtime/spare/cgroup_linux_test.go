package spare

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestThrottlingIsSeenInTheProcessesOwnCgroups(t *testing.T) {
	const unit = "/system.slice/validator.service"
	v2 := procfs.Cgroup{Path: unit}
	v1 := procfs.Cgroup{HierarchyID: 3, Controllers: []string{"cpu", "cpuacct"}, Path: unit}
	for name, c := range map[string]struct {
		group                 procfs.Cgroup
		kind, root, throttled string
		seen                  bool
	}{
		"its unit":                   {v2, "cgroup2", "/", unit, true},
		"its slice":                  {v2, "cgroup2", "/", "system.slice", true},
		"another unit":               {v2, "cgroup2", "/", "system.slice/other.service", false},
		"its container":              {procfs.Cgroup{Path: "/"}, "cgroup2", "/", "", true},
		"its unit in version 1":      {v1, "cgroup", "/", unit, true},
		"its container in version 1": {v1, "cgroup", unit, "", true},
		"another's container":        {v1, "cgroup", "/other", "", false},
	} {
		mount := &procfs.MountInfo{FSType: c.kind, Root: c.root, MountPoint: t.TempDir(), SuperOptions: map[string]string{"cpu": ""}}
		files := quotaFiles([]procfs.Cgroup{c.group}, []*procfs.MountInfo{mount})
		after := func(stat string) string {
			dir := filepath.Join(mount.MountPoint, c.throttled)
			if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "cpu.stat"), []byte(stat), 0o600)); err != nil {
				t.Fatal(err)
			}
			return readThrottled(files)
		}
		before := after("nr_periods 10\nnr_throttled 3\n")
		if after("nr_periods 20\nnr_throttled 3\n") != before {
			t.Errorf("%s seems throttled, and is not", name)
		}
		if seen := after("nr_periods 30\nnr_throttled 4\n") != before; seen != c.seen {
			t.Errorf("throttling of %s: seen is %v", name, seen)
		}
	}
}
