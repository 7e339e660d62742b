package webhooks

import (
	"os"
	"testing"
)

func TestACursorThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	s := new(sender)
	s.Dir, s.Name = t.TempDir(), "books"
	if err := os.Symlink(s.cursorPath(), s.cursorPath()); err != nil {
		t.Fatal(err)
	}
	if s.load() == nil {
		t.Error("the webhook starts from the beginning")
	}
}
