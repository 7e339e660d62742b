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

func TestMarkRestoredTakesNoTomeOfTheCopyForChecked(t *testing.T) {
	setup := *start(t, Options{}).setup
	setup.DataDir = t.TempDir()
	must(t, Create(&setup))
	mark := filepath.Join(setup.DataDir, "volumes", "0000000000.checked-0")
	must(t, os.MkdirAll(filepath.Dir(mark), 0o700))
	must(t, os.WriteFile(mark, nil, 0o600))
	_, err := MarkRestored(&setup, slog.New(slog.DiscardHandler))
	must(t, err)
	if _, err := os.Stat(mark); !os.IsNotExist(err) {
		t.Errorf("the mark is still there: %v", err)
	}
}
