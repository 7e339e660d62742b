package history

import (
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOlderProgramsCannotLockAFolderThatHasSwitchedToProtocol5(t *testing.T) {
	f, dir := newFixtureUnder(ledger.Protocol3, 10, 1), t.TempDir()
	for _, protocol := range []ledger.Protocol{ledger.Protocol4, ledger.Protocol5} {
		f.sealer.Switch(protocol)
		f.sealer.Seal()
		for range 2 {
			s := f.open(t, dir)
			f.feed(t, s)
			if _, err := Open(dir, f.options(0)); err == nil {
				t.Fatalf("under protocol %d, the folder is opened twice at once", protocol)
			}
			must(t, s.Close())
			older := flock.New(filepath.Join(dir, "lock"))
			if locked, err := older.TryLock(); locked != (protocol == ledger.Protocol4) {
				t.Fatalf("under protocol %d, an older program's lock gives %v, %v", protocol, locked, err)
			}
			must(t, older.Close())
		}
	}
}
