package accesslog

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestASubmissionWaitsForItsSync(t *testing.T) {
	f, err := Open(filepath.Join(t.TempDir(), "log"), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.sync = func(*os.File) error { return syscall.EIO }
	if f.write([]byte("submit\n")) {
		t.Error("a line that is not on the disk counts as written")
	}
}

func TestASubmissionPassesABacklogOfAnswers(t *testing.T) {
	f, answer := &File{next: new(batch)}, append(make([]byte, maxQuery), '\n')
	for range 500 {
		f.add(answer)
	}
	f.next.text = []byte("submit\n")
	_, first := f.take(nil)
	f.next.drains = true
	_, rest := f.take(nil)
	if len(first) > 2*answersAtOnce || !bytes.HasSuffix(first, []byte("\nsubmit\n")) || bytes.Count(first, answer)+bytes.Count(rest, answer) != 500 {
		t.Errorf("the first write has %d bytes, and the last %d", len(first), len(rest))
	}
}

func TestAStreamToTheSameFileWritesOverNoLine(t *testing.T) {
	stream, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	_ = os.WriteFile(stream.Name(), []byte("submit\n"), 0o600)
	info, _ := stream.Stat()
	err = shareWith(int(stream.Fd()), info)
	_, _ = stream.WriteString("other\n")
	if text, _ := os.ReadFile(stream.Name()); string(text) != "submit\nother\n" {
		t.Errorf("the file has %q: %v", text, err)
	}
}
