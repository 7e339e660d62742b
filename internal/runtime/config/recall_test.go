package config

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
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

// An empty disk believes that it has not begun an order if the trail is there and the mark is not.
func TestAnOrdersMarkOutlivesTheKeysFolder(t *testing.T) {
	s := &Setup{Node: Node{Key: filepath.Join(t.TempDir(), "key"), DataDir: t.TempDir(), RosterFile: filepath.Join(t.TempDir(), "roster.json")}}
	if err := s.OrderMark(s.Key, canon.Hash{1}).Set(); err != nil {
		t.Fatal(err)
	}
	s.Key = filepath.Join(t.TempDir(), "key")
	if path, err := s.OrderMark(s.Key, canon.Hash{1}).Find(); path == "" {
		t.Errorf("it is gone: %v", err)
	}
}
