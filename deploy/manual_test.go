package deploy_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestThePackagesManualHasNoDeadLinkAndEverySample(t *testing.T) {
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip("perl is not on the PATH")
	}
	root, links := t.TempDir(), 0
	if output, err := exec.Command("../scripts/manual", root).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	link, sample := regexp.MustCompile(`\]\(([^():#\s]+)[#)]`), regexp.MustCompile(`[ @](docs/[\w.]+\.(?:csv|xml|py))`)
	err := filepath.WalkDir(root, func(page string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		text, err := os.ReadFile(page)
		for folder, pattern := range map[*string]*regexp.Regexp{new(filepath.Dir(page)): link, &root: sample} {
			for _, match := range pattern.FindAllSubmatch(text, -1) {
				if _, err := os.Stat(filepath.Join(*folder, string(match[1]))); err != nil {
					t.Errorf("%s: %v", page, err)
				}
				links++
			}
		}
		return err
	})
	if err != nil || links < 500 {
		t.Errorf("%d links are left: %v", links, err)
	}
}
