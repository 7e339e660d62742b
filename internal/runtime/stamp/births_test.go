package stamp

import (
	"os"
	"path/filepath"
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
		"the original":                                         {func(*machine, *Journal) {}, false},
		"a restart in a stall":                                 {func(_ *machine, j *Journal) { j.Voted = time.Time{} }, false},
		"a clock that is a bit ahead":                          {func(_ *machine, j *Journal) { j.Voted = time.Now().Add(-j.Skew / 2) }, false},
		"a copy with its times":                                {func(m *machine, j *Journal) { m.must(os.Chtimes(j.Newest, past, past)) }, true},
		"a copy without them":                                  {func(_ *machine, j *Journal) { j.Sealed, j.Voted = past, time.Time{} }, true},
		"a segment that was copied in":                         {func(_ *machine, j *Journal) { j.Voted = past }, true},
		"an adopted copy":                                      {func(m *machine, j *Journal) { j.Sealed = past; m.must(Adopt(m.folder, m.id)) }, false},
		"a stamped backup that has voted since without stamps": {func(m *machine, _ *Journal) { m.stampAsACopy() }, false},
		"one that has not":                                     {func(m *machine, j *Journal) { m.stampAsACopy(); j.Voted = time.Time{} }, true},
		"such a backup at its second start": {func(m *machine, j *Journal) {
			m.stampAsACopy()
			m.must(writeTrail(m.trail, step{1, Reach{9, 9}}, false))
			start(m, *j)
			j.Labelled = true
		}, false},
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
