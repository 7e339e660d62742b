package testdisk

import (
	"archive/zip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Unpack returns a fresh copy of the folder in one of the archives of test/e2e/stored.
func Unpack(t *testing.T, archive string) string {
	files, err := zip.OpenReader(archive)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	private := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600) // keys are refused if others can read them
	}
	if err := errors.Join(os.CopyFS(dir, files), files.Close(), filepath.WalkDir(dir, private)); err != nil {
		t.Fatal(err)
	}
	return dir
}

// EachStored runs a test on a copy of each of those archives whose name matches a pattern. Root is the path of the repository.
func EachStored(t *testing.T, root, pattern string, test func(t *testing.T, dir string)) {
	folder := filepath.Join(root, "test/e2e/stored/testdata") + "/"
	archives, err := filepath.Glob(folder + "*/" + pattern + ".zip")
	if err != nil || len(archives) == 0 {
		t.Fatal("there are no fixtures: ", err)
	}
	for _, archive := range archives {
		t.Run(strings.TrimSuffix(strings.TrimPrefix(archive, folder), ".zip"), func(t *testing.T) {
			t.Parallel()
			test(t, Unpack(t, archive))
		})
	}
}
