package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// UseMark is a file that says that a validator has been created or started in a network. It outlasts data_dir, so that a lost disk
// is not taken for a validator that has never voted.
type UseMark struct {
	paths []string // where it may be, the best first; keys and configurations are often mounted read-only
}

// UseMark returns the validator's mark, given the path of its configuration file.
func (s *Setup) UseMark(configFile string) (m UseMark) {
	name := fmt.Sprintf("validator-%d-%x.used", s.ID, s.Founding.Network[:8])
	for _, neighbour := range []string{s.Key, s.RosterFile, configFile} {
		if path := filepath.Join(filepath.Dir(neighbour), name); !s.isInDataDir(path) && !slices.Contains(m.paths, path) {
			m.paths = append(m.paths, path)
		}
	}
	return m
}

// Find returns the mark's path, or "" if it is not set.
func (m UseMark) Find() string {
	for _, path := range m.paths {
		if _, err := os.Lstat(path); err == nil {
			return path
		}
	}
	return ""
}

// Set makes the mark durable, unless it is set already.
func (m UseMark) Set() (failures error) {
	if m.Find() != "" {
		return nil
	}
	const text = "This validator may have voted. While this file exists, tidewater node create refuses to say that it has not.\n"
	for _, path := range m.paths {
		err := durable.WriteFile(path, []byte(text), 0o644)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return invalid(fmt.Errorf("no folder outside data_dir can note that this validator exists; set roster_file to a path that "+
		"it can write, on another disk: %w", failures))
}

// Once runs create under a new mark, which stays unless that fails.
func (m UseMark) Once(create func() error) error {
	if path := m.Find(); path != "" {
		return fmt.Errorf("this validator has been created or started before, as %s records, and may have voted; "+
			"after a lost disk, just start it on an empty data_dir", path)
	}
	if err := m.Set(); err != nil {
		return err
	}
	if err := create(); err != nil {
		return errors.Join(err, os.Remove(m.Find()))
	}
	return nil
}
