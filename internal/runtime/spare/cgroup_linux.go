package spare

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// ownQuotaFiles returns the quotaFiles of this process. If the system does not tell, there are none.
func ownQuotaFiles() []string {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	return quotaFiles(groups, mounts)
}

// quotaFiles returns the cpu.stat of a process's cgroup and of each above it, since the quota may be a unit's, a slice's or a pod's.
func quotaFiles(groups []procfs.Cgroup, mounts []*procfs.MountInfo) (files []string) {
	for _, mount := range mounts {
		_, hasCPU := mount.SuperOptions["cpu"]
		for _, group := range groups {
			v1 := mount.FSType == "cgroup" && hasCPU && slices.Contains(group.Controllers, "cpu")
			v2 := mount.FSType == "cgroup2" && group.HierarchyID == 0
			dir, err := filepath.Rel(mount.Root, group.Path)
			if !v1 && !v2 || err != nil || !filepath.IsLocal(dir) {
				continue
			}
			for ; dir != "."; dir = filepath.Dir(dir) {
				files = append(files, filepath.Join(mount.MountPoint, dir, "cpu.stat"))
			}
			files = append(files, filepath.Join(mount.MountPoint, "cpu.stat"))
		}
	}
	return files
}

// readThrottled returns a text that changes whenever one of the cgroups has met its quota.
func readThrottled(files []string) string {
	var counts []string
	for _, file := range files {
		stat, _ := os.ReadFile(file) // there may be none
		_, rest, _ := strings.Cut(string(stat), "nr_throttled ")
		count, _, _ := strings.Cut(rest, "\n")
		counts = append(counts, count)
	}
	return strings.Join(counts, " ")
}
