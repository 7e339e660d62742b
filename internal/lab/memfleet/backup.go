package memfleet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// BackUp stops the program, and returns a copy of its folder.
func (p *Program) BackUp() (backup string) {
	p.Stop()
	backup = p.fleet.t.TempDir()
	p.fleet.must(os.CopyFS(backup, os.DirFS(p.DataDir)))
	return backup
}

// Restore stops the program, and puts a backup in place of its folder.
func (p *Program) Restore(backup string) {
	p.Wipe()
	p.fleet.must(os.CopyFS(p.DataDir, os.DirFS(backup)))
}

// MarkRestored stops the validator, and runs that command. It may find no folder.
func (v *Validator) MarkRestored() {
	v.Stop()
	setup, err := v.setup()
	v.fleet.must(err)
	if _, err = node.MarkRestored(setup, v.fleet.logger(v.Log)); !errors.Is(err, os.ErrNotExist) {
		v.fleet.must(err)
	}
}

// LoseMachine stops the validator, and deletes what it has written outside its folder: its anchor, its trail and its marks.
func (v *Validator) LoseMachine() {
	v.Stop()
	keys := filepath.Dir(v.fleet.Dir.ValidatorKey(v.ID))
	for _, pattern := range []string{"validator-%d.key.roster*", "voted-%d-*", "arrived-%d-*", "validator-%d-*.used"} {
		paths, err := filepath.Glob(filepath.Join(keys, fmt.Sprintf(pattern, v.ID)))
		v.fleet.must(err)
		for _, path := range paths {
			v.fleet.must(os.Remove(path))
		}
	}
}
