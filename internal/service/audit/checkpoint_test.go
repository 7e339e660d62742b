package audit

import (
	"errors"
	"os"
	"testing"
)

func TestOnlyTheDraftsThatNobodyWillFinishAreSwept(t *testing.T) {
	folder := t.TempDir()
	begin := func(state string) *checkpointDraft {
		d, err := newCheckpointDraft(folder, state)
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	kill := func(d *checkpointDraft) *checkpointDraft {
		if err := errors.Join(d.file.Close(), d.folder.Close()); err != nil {
			t.Fatal(err)
		}
		return d
	}
	exists := func(d *checkpointDraft) bool {
		_, err := os.Stat(d.file.Name())
		return err == nil
	}
	saved, running := kill(begin("state")), begin("")
	killed := kill(begin(""))
	if !exists(kill(running)) {
		t.Error("a running audit has lost its draft")
	}
	if kill(begin("")); exists(killed) || !exists(saved) {
		t.Errorf("the killed audit's draft is there: %t; the saved one's: %t", exists(killed), exists(saved))
	}
}
