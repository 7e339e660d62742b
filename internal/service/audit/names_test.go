package audit

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

func TestAnAuditWritesOverNothingThatItUses(t *testing.T) {
	s := history(testnet.Shape{}, 5)
	for name, c := range map[string]struct {
		input, state string
		files        Files
	}{
		"the input":                      {input: "x", files: Files{History: "x"}},
		"the input's seals":              {input: "x", files: Files{Raw: "x.seals"}},
		"those by a symbolic link":       {input: "x", files: Files{Balances: "soft"}},
		"those by a hard link":           {input: "x", files: Files{Entries: "hard"}},
		"the input, as seals":            {input: "y.seals", files: Files{Raw: "y"}},
		"the input, as a note":           {input: "y.state", files: Files{History: "y"}},
		"the input, as the progress":     {input: "saved/progress.new", state: "saved"},
		"the input, as a copy":           {input: "y.before-audit", files: Files{History: "y"}},
		"the input, as a later copy":     {input: "y.before-audit-2", files: Files{Raw: "y"}},
		"another export's copy":          {input: "x", files: Files{History: "y", Entries: "y.before-audit"}},
		"that copy's draft":              {input: "x", files: Files{History: "y", Entries: "y.before-audit.partial"}},
		"a key":                          {input: "x", files: Files{Balances: "key"}},
		"another export":                 {input: "x", files: Files{History: "y", Raw: "./y"}},
		"another export's note":          {input: "x", files: Files{History: "y", Entries: "y.state"}},
		"that by a link that dangles":    {input: "x", files: Files{History: "dangling", Entries: "y.state"}},
		"the progress":                   {input: "x", state: "saved", files: Files{Balances: "saved/progress"}},
		"that, in a folder to be made":   {input: "x", state: "y", files: Files{History: "dangling/progress.new"}},
		"the input, through that folder": {input: "x", state: "new", files: Files{Raw: "new/../x"}},
		"the saved keys":                 {input: "x", state: "saved", files: Files{History: "saved/keys/00"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			if err := os.MkdirAll("saved/keys", 0o700); err != nil {
				t.Fatal(err)
			}
			o := options(s)
			o.Files = Files{Raw: c.input}
			run(t, o)
			write(t, "key", "secret")
			input, err := OpenFile(c.input)
			if err := errors.Join(err, os.Symlink(SealsOf(c.input), "soft"), os.Link(SealsOf(c.input), "hard"), os.Symlink("y", "dangling")); err != nil {
				t.Fatal(err)
			}
			defer input.Close()
			before := filesHere(t)
			o.Sources, o.Spare, o.State, o.Files = []Source{input}, []string{"key"}, c.state, c.files
			if _, err := Run(t.Context(), o); !errors.Is(err, ErrSameFile) {
				t.Errorf("the audit gave %v", err)
			}
			if !maps.Equal(filesHere(t), before) {
				t.Error("it has changed the files")
			}
		})
	}
}

func TestAnExportCannotReplaceWhatAnotherAuditHasSaved(t *testing.T) {
	t.Chdir(t.TempDir())
	s := history(testnet.Shape{}, 5)
	first := options(s)
	first.State = "saved"
	run(t, first)
	if err := os.Symlink("saved/progress", "soft"); err != nil {
		t.Fatal(err)
	}
	before, second := filesHere(t), options(s)
	for _, second.Files = range []Files{
		{History: "saved/progress"}, {Balances: "soft"}, {Raw: "saved/sent"}, {Entries: shardIn(keysIn("saved"), 0)},
	} {
		if _, err := Run(t.Context(), second); !errors.Is(err, ErrSameFile) || !maps.Equal(filesHere(t), before) {
			t.Errorf("with %+v the audit gave %v, or has changed the files", second.Files, err)
		}
	}
	second.Files = Files{History: "saved/history", Entries: "progress"}
	run(t, second)
}

func filesHere(t *testing.T) map[string]string {
	files := map[string]string{}
	if err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path] = read(t, path)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestAnAuditThatIsSavedExportsToAPipe(t *testing.T) {
	s, dir := history(testnet.Shape{}, 10), t.TempDir()
	whole, pipe := options(s), filepath.Join(dir, "pipe")
	whole.Files = filesIn(t.TempDir())
	run(t, whole)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	o, piped := options(s), ""
	o.State, o.Files = dir, Files{History: pipe, Entries: os.DevNull, Balances: os.DevNull}
	for _, o.Until = range []*uint64{&s.Blocks[4].Header.Position, nil} {
		got := make(chan []byte, 1)
		go func() {
			var data []byte
			if r, err := os.Open(pipe); err == nil {
				data, _ = io.ReadAll(r)
				r.Close()
			}
			got <- data
		}()
		run(t, o)
		piped += string(<-got)
	}
	if want := read(t, whole.Files.History); piped != want {
		t.Errorf("two runs gave\n%s\nand not\n%s", piped, want)
	}
}

// Progress is saved before the block in which Until falls, and a pipe cannot be cut back to there.
func TestAPipeGetsNothingTwiceAfterAStopInsideABlock(t *testing.T) {
	s, dir := history(testnet.Shape{}, 10), t.TempDir()
	whole, o := options(s), options(s)
	whole.State, whole.Files = t.TempDir(), filesIn(t.TempDir())
	whole.Files.Entries = filepath.Join(t.TempDir(), "entries.csv")
	run(t, whole)
	o.State, o.Files = t.TempDir(), Files{History: dir + "/history", Entries: dir + "/entries", Raw: dir + "/raw"}
	want := map[string]string{o.Files.History: whole.Files.History, o.Files.Entries: whole.Files.Entries, o.Files.Raw: whole.Files.Raw}
	var readers sync.WaitGroup
	var held []*os.File // so that the readers see no end between runs
	for pipe, file := range want {
		if err := syscall.Mkfifo(pipe, 0o600); err != nil {
			t.Fatal(err)
		}
		w, err := os.OpenFile(pipe, os.O_RDWR, 0)
		r, other := os.Open(pipe)
		if err := errors.Join(err, other); err != nil {
			t.Fatal(err)
		}
		held = append(held, w)
		want := read(t, file)
		readers.Go(func() {
			defer r.Close()
			if got, err := io.ReadAll(r); string(got) != want {
				t.Errorf("%s got %d bytes, which are not the %d of a file (%v)", pipe, len(got), len(want), err)
			}
		})
	}
	defer readers.Wait()
	for _, w := range held {
		defer w.Close()
	}
	first, end := s.Blocks[3].Header.Position+1, s.Blocks[4].Header.Position
	if end < first+3 {
		t.Fatal("the block is too small for this test")
	}
	for _, until := range []uint64{0, 1, first + 1, first, end - 1, end - 1, end + 1} {
		o.Until = &until
		run(t, o)
	}
	o.Until = nil
	run(t, o)
}

// A backup that is copied over the folder leaves the file that says what a later run has sent.
func TestOlderProgressIsNotSparedWhatALaterRunSent(t *testing.T) {
	s := history(testnet.Shape{}, 10)
	o, backup := options(s), t.TempDir()
	o.State, o.Files = t.TempDir(), Files{History: filepath.Join(t.TempDir(), "history")}
	if err := syscall.Mkfifo(o.Files.History, 0o600); err != nil {
		t.Fatal(err)
	}
	until := func(position uint64) string {
		w, err := os.OpenFile(o.Files.History, os.O_RDWR, 0)
		r, other := os.Open(o.Files.History)
		if err := errors.Join(err, other); err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		go func() {
			defer w.Close()
			o.Until = &position
			if _, err := Run(t.Context(), o); err != nil {
				t.Error(err)
			}
		}()
		got, _ := io.ReadAll(r)
		return string(got)
	}
	until(s.Blocks[2].Header.Position)
	if err := os.CopyFS(backup, os.DirFS(o.State)); err != nil {
		t.Fatal(err)
	}
	inside := s.Blocks[4].Header.Position - 1
	first := until(inside)
	if err := os.Rename(sentIn(o.State), sentIn(backup)); err != nil {
		t.Fatal(err)
	}
	o.State = backup
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	if again := until(inside); again != first || first == "" {
		t.Errorf("from the same progress, the pipe got %d bytes, and then %d", len(first), len(again))
	}
	// The first of these runs ends just before the block that the note is about.
	o.State = copied
	if again := until(s.Blocks[3].Header.Position) + until(inside); again != first {
		t.Errorf("from the same progress, the pipe got %d bytes, and then %d in two runs", len(first), len(again))
	}
}

func TestAPipeHasNoCopyToDelete(t *testing.T) {
	t.Chdir(t.TempDir())
	write(t, "y.before-audit", "the input")
	a := auditor{Options: Options{Files: Files{History: "y"}}, exports: new(exports)}
	made := syscall.Mkfifo("y", 0o600)
	_, settling := a.settleEarlier(t.Context(), true)
	if err := errors.Join(made, settling); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat("y.before-audit"); err != nil {
		t.Error(err)
	}
}
