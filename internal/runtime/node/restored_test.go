package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// /dev/null refuses every sync, and the store never opens a file of this name.
func TestMarkRestoredSyncsEveryFileOfTheCopy(t *testing.T) {
	setup := *start(t, Options{}).setup
	setup.DataDir = t.TempDir()
	must(t, Create(&setup))
	must(t, os.Symlink(os.DevNull, filepath.Join(setup.DataDir, "checkpoints", "unsyncable")))
	if _, err := MarkRestored(&setup, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "unsyncable") {
		t.Errorf("it ended with %v", err)
	}
}
