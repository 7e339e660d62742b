package stamp

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

type machine struct {
	*testing.T
	folder, trail string
	id            ledger.ValidatorID
}

func (m *machine) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *machine) open() *Keeper {
	k, err := Open(m.folder, m.trail, m.id)
	m.must(err)
	return k
}

// run starts the validator, has it vote at each place, and stops it.
func (m *machine) run(votes ...Reach) {
	k := m.open()
	for _, synced := range votes {
		m.must(k.Voting(synced))
	}
	ctx, stop := context.WithCancel(m.Context())
	stop()
	k.Run(ctx, slog.New(slog.DiscardHandler))
}

// settle starts the validator on a folder that is doubted.
func (m *machine) settle() {
	k := m.open()
	m.must(k.Disown())
	m.must(k.Settle(slog.New(slog.DiscardHandler)))
}

func (m *machine) on(folder string) *machine { return &machine{m.T, folder, m.trail, m.id} }

func (m *machine) copy() string {
	to := m.TempDir()
	m.must(os.CopyFS(to, os.DirFS(m.folder)))
	return to
}

func TestOnlyAFolderThatMayLackVotesIsDoubted(t *testing.T) {
	const copied, behind = "is a copy", "a later vote"
	voted, later := Reach{3, 900}, Reach{4, 10}
	for name, c := range map[string]struct {
		then  func(*machine)
		end   Reach
		doubt string
	}{
		"a restart":                             {func(*machine) {}, voted, ""},
		"a start that cast no vote":             {func(m *machine) { m.run() }, later, ""},
		"a start on an empty mount point":       {func(m *machine) { m.on(m.TempDir()).run() }, voted, ""},
		"a trail that missed the last run":      {func(m *machine) { m.must(m.open().Voting(later)) }, later, ""},
		"a lost trail":                          {func(m *machine) { m.must(os.Remove(m.trail)) }, voted, "is missing"},
		"a torn trail":                          {func(m *machine) { m.must(os.WriteFile(m.trail, []byte("9999999999999999999 9 9 00\n"), 0o600)) }, voted, "damaged"},
		"a machine without a place for one":     {func(m *machine) { m.trail = filepath.Join(m.TempDir(), "none", "trail"); m.settle(); m.run(later) }, later, ""},
		"a marked folder":                       {func(m *machine) { m.must(m.open().Disown()) }, later, "marked"},
		"a marked folder that has been started": {func(m *machine) { m.settle() }, later, ""},
		"a new disk that has voted":             {func(m *machine) { m.folder = m.TempDir(); m.run(Reach{1, 5}) }, Reach{1, 5}, ""},
		"a renamed folder":                      {func(m *machine) { m.must(os.Rename(m.folder, m.folder+"x")); m.folder += "x" }, voted, ""},
		"a copy":                                {func(m *machine) { m.folder = m.copy() }, voted, copied},
		"a copy on a new machine":               {func(m *machine) { m.folder = m.copy(); m.trail += "x" }, voted, copied},
		"a copy that has voted since":           {func(m *machine) { m.folder = m.copy(); m.run(later) }, later, ""},
		"an adopted copy":                       {func(m *machine) { m.folder = m.copy(); m.must(Adopt(m.folder, m.id)) }, voted, ""},
		"an adopted copy that is old":           {func(m *machine) { m.folder = m.copy(); m.must(Adopt(m.folder, m.id)) }, Reach{3, 899}, behind},
		"a snapshot from the same segment":      {func(*machine) {}, Reach{3, 899}, behind},
		"a snapshot from an earlier segment":    {func(*machine) {}, Reach{2, 5000}, behind},
		"a disk that another has stood in for":  {func(m *machine) { m.on(m.TempDir()).run(Reach{1, 5}) }, voted, behind},
		"a folder from before any stamp":        {func(m *machine) { m.folder = m.TempDir() }, later, behind},
		"another validator's folder":            {func(m *machine) { m.id++; m.trail += "x" }, voted, "validator 7"},
		"a copy laid over the folder": {func(m *machine) {
			old := m.copy()
			m.run(later)
			m.must(os.CopyFS(m.folder, os.DirFS(old)))
		}, later, copied},
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{t, t.TempDir(), filepath.Join(t.TempDir(), "trail"), 7}
			m.run(Reach{3, 100}, voted)
			c.then(m)
			doubt, err := m.open().Doubt(Journal{End: c.end, Sealed: time.Now().Add(-time.Minute)})
			if m.must(err); !strings.Contains(doubt, c.doubt) || (doubt == "") != (c.doubt == "") {
				t.Errorf("the doubt is %q, want %q", doubt, c.doubt)
			}
		})
	}
}

func TestATrailIsFoundWhereTheLastStartKeptIt(t *testing.T) {
	m := &machine{t, t.TempDir(), filepath.Join(t.TempDir(), "trail"), 7}
	m.run(Reach{3, 100})
	for end, doubted := range map[Reach]bool{{3, 100}: false, {3, 99}: true} {
		k, err := Open(m.folder, m.trail+"x", m.id, m.trail)
		m.must(err)
		if doubt, err := k.Doubt(Journal{End: end}); err != nil || (doubt != "") != doubted {
			t.Errorf("at %v the doubt is %q: %v", end, doubt, err)
		}
	}
}

func TestATrailThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	if k, err := Open(t.TempDir(), t.TempDir(), 0); err != nil || k.Unread() == nil {
		t.Errorf("the start gave %v", err)
	}
}
