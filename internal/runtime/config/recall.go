package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// A service may be given roster_file by its environment, which a command that is typed by hand lacks. That command would miss the
// validator's anchor, its trail and its marks. So data_dir remembers the path.

func (s *Setup) rosterNote() string { return filepath.Join(s.DataDir, "roster-file") }

// FormerRosterFile returns the path that the last start was given. It is "" if that had the default, or if the folder is gone.
func (s *Setup) FormerRosterFile() string {
	text, err := os.ReadFile(s.rosterNote())
	path, whole := strings.CutSuffix(string(text), "\n")
	if err != nil || !whole || !filepath.IsAbs(path) {
		return ""
	} else if _, err := os.Stat(filepath.Dir(path)); errors.Is(err, os.ErrNotExist) {
		return ""
	}
	return path
}

// RememberRosterFile makes this start's path the default of later commands.
func (s *Setup) RememberRosterFile() error {
	path, err := filepath.Abs(s.RosterFile)
	former := s.FormerRosterFile()
	switch byDefault := s.RosterFile == RosterFileOf(s.Key); {
	case err != nil || byDefault && former == "" || !byDefault && former == path:
		return err
	case byDefault:
		return errors.Join(os.Remove(s.rosterNote()), durable.SyncDir(s.DataDir))
	}
	return durable.WriteFile(s.rosterNote(), []byte(path+"\n"), 0o644)
}
