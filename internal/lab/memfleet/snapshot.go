package memfleet

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing/synctest"
)

// Snapshot returns a function that stops the validator, and sets its whole machine back to this moment.
func (v *Validator) Snapshot() (restore func()) {
	synctest.Wait()
	taken := v.machine()
	return func() {
		v.Stop()
		for path := range v.machine() {
			v.fleet.must(os.Remove(path))
		}
		for path, content := range taken {
			v.fleet.must(os.MkdirAll(filepath.Dir(path), 0o700))
			v.fleet.must(os.WriteFile(path, content, 0o600))
		}
	}
}

// machine returns all that the validator writes, but for its stamp. A snapshot keeps that file's identity, so it stays in place.
func (v *Validator) machine() map[string][]byte {
	files := v.files()
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(filepath.Base(path), "stamp-") })
	setup, err := v.setup()
	v.fleet.must(err)
	trails, err := filepath.Glob(filepath.Join(filepath.Dir(setup.RosterFile), fmt.Sprintf("voted-%d-*", v.ID)))
	v.fleet.must(err)
	for _, path := range append(trails, setup.RosterFile) {
		if content, err := os.ReadFile(path); !os.IsNotExist(err) {
			v.fleet.must(err)
			files[path] = content
		}
	}
	return files
}
