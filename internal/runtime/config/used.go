package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// UseMark is a file that says that a validator has been created or started in a network. It outlasts data_dir, so that a lost disk
// is not taken for a validator that has never voted.
type UseMark struct {
	paths []string // where it may be, the best first; keys and configurations are often mounted read-only
}

// UseMark returns the validator's mark, given the path of its configuration file.
func (s *Setup) UseMark(configFile string) UseMark {
	return s.markOf(s.Founding.Network, s.Key, s.RosterFile, configFile)
}

// OrderMark is UseMark for the votes under a restart order, given the hash of its roster. Its absence is believed by the
// trail, so it lies beside that if it can.
func (s *Setup) OrderMark(configFile string, order canon.Hash) UseMark {
	return s.markOf(order, s.RosterFile, s.Key, configFile)
}

func (s *Setup) markOf(order canon.Hash, neighbours ...string) (m UseMark) {
	name := fmt.Sprintf("validator-%d-%x.used", s.ID, order[:8])
	for _, neighbour := range neighbours {
		if path := filepath.Join(filepath.Dir(neighbour), name); !s.isInDataDir(path) && !slices.Contains(m.paths, path) {
			m.paths = append(m.paths, path)
		}
	}
	return m
}

// Find returns the mark's path, or "" if it is not set or, with an error, if that cannot be told.
func (m UseMark) Find() (found string, failures error) {
	for _, path := range m.paths {
		if _, err := os.Lstat(path); err == nil {
			return path, nil
		} else if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			failures = errors.Join(failures, err)
		}
	}
	return "", failures
}

// Set makes the mark durable, unless it is set already.
func (m UseMark) Set() (failures error) {
	if path, _ := m.Find(); path != "" { // a second mark does no harm
		return nil
	}
	const text = "This validator may have voted. While this file exists, neither tidewater node create nor --restart says that it has not.\n"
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

// CheckFounder refuses a validator that may have voted although no mark is found. One that was not created with a mark has only
// that of its starts, which may lie beside a roster_file that only its service knows.
func (s *Setup) CheckFounder() error {
	key, err := LoadKey(s.Key, Validator)
	if err != nil {
		return err
	}
	founders := s.Founding.Validators
	if s.Founding.Genesis.Founded == 0 || int(s.ID) >= len(founders) || founders[s.ID].Identity != key.Public() {
		return errors.New("this validator joins by amendment, or an earlier release has founded its network, so it may have voted; " +
			"just start it on an empty data_dir")
	}
	return nil
}

// Once runs create under a new mark, which stays unless that fails.
func (m UseMark) Once(create func() error) error {
	if path, err := m.Find(); err != nil {
		return fmt.Errorf("this validator may have voted: %w", err)
	} else if path != "" {
		return fmt.Errorf("this validator has been created or started before, as %s records, and may have voted; "+
			"after a lost disk, just start it on an empty data_dir", path)
	}
	if err := m.Set(); err != nil {
		return err
	}
	if err := create(); err != nil {
		path, failure := m.Find()
		return errors.Join(err, failure, os.Remove(path))
	}
	return nil
}
