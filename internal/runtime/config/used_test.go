package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
)

func TestAValidatorThatMayHaveVotedIsNotCreated(t *testing.T) {
	s, err := resolve(found(t))
	must(t, err)
	unreadable := filepath.Join(t.TempDir(), "loop")
	must(t, os.Symlink(unreadable, unreadable))
	wantError(t, s.UseMark(unreadable+"/node.toml").Once(func() error { return nil }), "may have voted")

	s.Founding.Genesis.Founded = 0
	wantError(t, s.CheckFounder(), "may have voted")
	s.Founding.Genesis.Founded = 1
	must(t, s.CheckFounder())
	s.Key += ".later"
	must(t, config.NewKey(config.Validator).Write(s.Key))
	wantError(t, s.CheckFounder(), "may have voted")
}
