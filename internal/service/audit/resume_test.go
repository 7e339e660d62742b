package audit

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// newPipe returns a pipe's reader, which sees no end until held is closed.
func newPipe(t *testing.T, path string) (reader, held *os.File) {
	made := syscall.Mkfifo(path, 0o600)
	held, err := os.OpenFile(path, os.O_RDWR, 0)
	reader, other := os.Open(path)
	if err := errors.Join(made, err, other); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close() })
	return reader, held
}

// pipedHistory runs an audit whose history, which must be short, goes to a pipe.
func pipedHistory(t *testing.T, o Options) string {
	o.Files.History = t.TempDir() + "/pipe"
	reader, held := newPipe(t, o.Files.History)
	run(t, o)
	held.Close()
	rows, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	return string(rows)
}

func TestABackupFromJustBeforeABlockHasItsRowsSentAgain(t *testing.T) {
	s := history(testnet.Shape{}, 4)
	o := options(s)
	o.State, o.Until = t.TempDir(), &s.Blocks[1].Header.Position
	pipedHistory(t, o)
	backup := read(t, progressIn(o.State))
	o.Until = new(s.Blocks[2].Header.Position - 1)
	first := pipedHistory(t, o)
	write(t, progressIn(o.State), backup)
	if again := pipedHistory(t, o); again != first || first == "" {
		t.Errorf("from the same progress, the pipe got %d bytes, and then %d", len(first), len(again))
	}
}

func TestAPipeGetsOneHeadingThoughTheFirstRunIsKilled(t *testing.T) {
	o, left := options(history(testnet.Shape{}, 4)), t.TempDir()
	o.State, o.Progress = t.TempDir(), func(p Progress) {
		if p.Height == 2 {
			if err := os.CopyFS(left, os.DirFS(o.State)); err != nil {
				t.Error(err)
			}
		}
	}
	_, rows, _ := strings.Cut(pipedHistory(t, o), "\n")
	o.State, o.Progress = left, nil
	if again := pipedHistory(t, o); again != rows {
		t.Errorf("the second run began with %.80q", again)
	}
}

func TestBalancesAppearWholeOrNotAtAll(t *testing.T) {
	t.Chdir(t.TempDir())
	write(t, "balances", "old\n")
	linked := errors.Join(os.Symlink("balances", "link"), os.Chmod("balances", 0o640))
	w, err := prepareWhole("link")
	if err := errors.Join(linked, err); err != nil {
		t.Fatal(err)
	}
	err = w.write(func(o *output) {
		if o.write([]byte("new\n")); o.flush() != nil || read(t, "balances") != "old\n" {
			t.Errorf("meanwhile the file has %q", read(t, "balances"))
		}
	})
	info, other := os.Stat("balances")
	if err := errors.Join(err, other, w.close()); err != nil || info.Mode() != 0o640 || !maps.Equal(filesHere(t), map[string]string{"balances": "new\n"}) {
		t.Errorf("the files are %q, the first %v: %v", filesHere(t), info, err)
	}
}

func TestOneAuditsFolderCannotKeepAnotherFromSaving(t *testing.T) {
	t.Chdir(t.TempDir())
	o := options(history(testnet.Shape{}, 2))
	for _, o.State = range []string{"saved", "saved/inner", "later/progress.new"} {
		run(t, o)
	}
	if err := os.Symlink("saved/progress.new", "soft"); err != nil {
		t.Fatal(err)
	}
	for _, o.State = range []string{"saved/progress.new", "saved/progress.new/", "saved/progress.new/a/b", "soft", "saved/keys", "saved/anchor.json.new", "later"} {
		if _, err := Run(t.Context(), o); !errors.Is(err, ErrSameFile) {
			t.Errorf("in %s, the audit gave %v", o.State, err)
		}
	}
	o.State = "saved"
	run(t, o)
}

func TestProgressOfALaterVersionIsRefusedAndLeftAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	o := options(history(testnet.Shape{}, 2))
	o.State, o.Files = "saved", filesIn(".")
	run(t, o)
	saved := read(t, progressIn(o.State))
	body := strings.Replace(saved[:len(saved)-sha256.Size], `"Version":2,`, `"Version":9,`, 1)
	sum := sha256.Sum256([]byte(body))
	write(t, progressIn(o.State), body+string(sum[:]))
	before := filesHere(t)
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "version 9") || !maps.Equal(filesHere(t), before) {
		t.Errorf("the audit gave %v, or has changed the files", err)
	}
}

// That commit's program wrote the state and the exports, and stopped inside the last block.
func TestAnAuditThatC7b185cSavedGoesOn(t *testing.T) {
	fixture, err := os.OpenRoot("testdata/c7b185c")
	if err != nil {
		t.Fatal(err)
	}
	defer fixture.Close()
	restore := func() Options {
		t.Chdir(t.TempDir())
		copied := os.CopyFS(".", fixture.FS())
		write(t, "raw", read(t, "log.raw"))
		write(t, "raw.seals", read(t, "log.raw.seals"))
		genesis := new(ledger.Genesis)
		log, err := OpenFile("log.raw")
		if err := errors.Join(copied, err, json.Unmarshal([]byte(read(t, "genesis.json")), genesis)); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { log.Close() })
		return Options{
			Genesis: genesis, Trust: proof.Trust{Roster: ledger.NewRoster(genesis), AsOf: time.Now()}, // its genesis has no date
			Sources: []Source{log}, State: "state", Files: Files{History: "history.csv", Entries: "entries.csv", Raw: "raw"},
		}
	}
	exported := func() [3]string { return [3]string{read(t, "history.csv"), read(t, "entries.csv"), read(t, "raw")} }
	o := restore()
	had := read(t, "history.csv")
	o.State = "fresh"
	run(t, o)
	want := exported()
	if r := run(t, restore()); r.ResumedAt != 40 || exported() != want {
		t.Errorf("it resumed at %d, or its exports differ", r.ResumedAt)
	}
	if rest := pipedHistory(t, restore()); had+rest != want[0] {
		t.Errorf("a pipe got %q", rest)
	}
}
