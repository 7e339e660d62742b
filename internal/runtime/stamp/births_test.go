package stamp

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// The files are made now. So a copy is a journal whose contents are of the past, and an original one whose contents are yet to come.
func TestAFolderWithoutAStampIsJudgedByItsBirth(t *testing.T) {
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	start := func(m *machine, j Journal) string {
		k := m.open()
		doubt, err := k.Doubt(j)
		m.must(err)
		m.must(k.Loaded())
		return doubt
	}
	for name, c := range map[string]struct {
		then    func(*machine, *Journal)
		doubted bool
	}{
		"the original":                 {func(*machine, *Journal) {}, false},
		"a restart in a stall":         {func(_ *machine, j *Journal) { j.Voted = time.Time{} }, false},
		"a clock that is a bit ahead":  {func(_ *machine, j *Journal) { j.Voted = time.Now().Add(-j.Skew / 2) }, false},
		"a copy with its times":        {func(m *machine, j *Journal) { m.must(os.Chtimes(j.Newest, past, past)) }, true},
		"a copy without them":          {func(_ *machine, j *Journal) { j.Sealed, j.Voted = past, time.Time{} }, true},
		"a segment that was copied in": {func(_ *machine, j *Journal) { j.Voted = past }, true},
		"an adopted copy":              {func(m *machine, j *Journal) { j.Sealed = past; m.must(Adopt(m.folder, m.id)) }, false},
		"a stamped backup":             {func(m *machine, _ *Journal) { m.stampAsACopy() }, true},
		"a new folder that has caught up in a stall": {func(m *machine, j *Journal) {
			start(m, Journal{})
			j.Labelled, j.Sealed = true, past
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{t, t.TempDir(), filepath.Join(t.TempDir(), "trail"), 7}
			j := Journal{Newest: filepath.Join(m.folder, "segment"), Sealed: future, Voted: future, Skew: time.Minute}
			m.must(os.WriteFile(j.Newest, nil, 0o600))
			if made, err := identityOf(j.Newest); err == nil && made.born == 0 {
				t.Skip("this file system has no times of birth")
			}
			c.then(m, &j)
			for range 2 {
				if doubt := start(m, j); (doubt != "") != c.doubted {
					t.Errorf("the doubt is %q", doubt)
				}
			}
		})
	}
}

func (m *machine) stampAsACopy() {
	m.must(os.WriteFile(filepath.Join(m.folder, stamp{m.id, 1, identity{1, 1}}.name()), nil, 0o600))
}

// The margin is all that a test need wait for: files that were written in the past would look like copies.
func TestAnUnlabelledJournalThatWasMovedIntoPlaceIsDoubted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only there is a file's time of change read")
	}
	const skew = moveTakes
	segment := filepath.Join("log", "segment")
	exchange := func(name string) func(own, other *machine) {
		return func(own, other *machine) {
			own.must(os.RemoveAll(filepath.Join(own.folder, name)))
			own.must(os.Rename(filepath.Join(other.folder, name), filepath.Join(own.folder, name)))
		}
	}
	for name, c := range map[string]struct {
		then    func(own, other *machine)
		doubted bool
	}{
		"a neighbour's segment": {exchange(segment), true},
		"a neighbour's log":     {exchange("log"), true},
		"the original":          {func(_, _ *machine) {}, false},
		"a renamed folder":      {func(m, _ *machine) { m.must(os.Rename(m.folder, m.folder+"x")); m.folder += "x" }, false},
		"a later file":          {func(m, _ *machine) { m.must(os.WriteFile(filepath.Join(m.folder, segment+".index"), nil, 0o600)) }, false},
		"new modes": {func(m, _ *machine) {
			for _, name := range []string{".", "log", segment} {
				m.must(os.Chmod(filepath.Join(m.folder, name), 0o770))
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var both [2]*machine
			for i := range both {
				both[i] = &machine{t, filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "trail"), 7}
				both[i].must(os.MkdirAll(filepath.Join(both[i].folder, "log"), 0o700))
				both[i].must(os.WriteFile(filepath.Join(both[i].folder, segment), nil, 0o600))
			}
			time.Sleep(3 * skew)
			own := both[0]
			c.then(own, both[1])
			doubt, err := own.open().Doubt(Journal{Newest: filepath.Join(own.folder, segment), Skew: skew})
			if own.must(err); (doubt != "") != c.doubted {
				t.Errorf("the doubt is %q", doubt)
			}
		})
	}
}

func TestAMoveIsNoticedThoughTheClockTicksDuringIt(t *testing.T) {
	moved := time.Unix(1e9, 0)
	segment := times{written: moved.Add(-time.Hour), changed: moved}
	for earlier, want := range map[time.Duration]bool{-time.Minute: true, 0: true, 10 * time.Millisecond: true, time.Second: false} {
		if got := segment.movedInto(times{written: moved.Add(-earlier)}, time.Minute); got != want {
			t.Errorf("with its directory written %v before it changed, that it was moved is %v", earlier, got)
		}
	}
}
