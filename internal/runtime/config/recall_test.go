package config

import (
	"path/filepath"
	"testing"
)

func TestAFolderRemembersOnlyARosterFileThatWasGiven(t *testing.T) {
	s, given := &Setup{Node: Node{Key: "key", DataDir: t.TempDir()}}, filepath.Join(t.TempDir(), "roster.json")
	for _, start := range []struct{ has, remembers string }{
		{RosterFileOf(s.Key), ""}, {given, given}, {RosterFileOf(s.Key), ""}, {filepath.Join(t.TempDir(), "gone", "roster.json"), ""},
	} {
		s.RosterFile = start.has
		if err := s.RememberRosterFile(); err != nil || s.FormerRosterFile() != start.remembers {
			t.Errorf("after a start with %s it remembers %q: %v", start.has, s.FormerRosterFile(), err)
		}
	}
}
