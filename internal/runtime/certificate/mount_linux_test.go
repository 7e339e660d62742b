package certificate

import (
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
)

func TestAuthoritiesThatAreReplacedOutsideTheirMountAreNotTrusted(t *testing.T) {
	if !testdisk.MayMount(t) {
		return
	}
	outside, inside := filepath.Join(t.TempDir(), "authorities"), filepath.Join(t.TempDir(), "authorities")
	must(t, errors.Join(os.WriteFile(outside, nil, 0o600), os.WriteFile(inside, nil, 0o600)))
	if err := syscall.Mount(outside, inside, "", syscall.MS_BIND, ""); err != nil {
		t.Skip(err)
	}
	defer syscall.Unmount(inside, 0)
	synctest.Test(t, func(t *testing.T) {
		removed := issue(t, 1).chain
		shown, err := parseCertificates("shown", removed)
		must(t, errors.Join(err, os.WriteFile(outside, []byte(removed), 0o600)))
		authorities, err := WatchAuthorities(t.Context(), inside, slog.New(slog.DiscardHandler))
		must(t, errors.Join(err, os.WriteFile(outside+".new", []byte(issue(t, 2).chain), 0o600), os.Rename(outside+".new", outside)))
		time.Sleep(2 * readEvery)
		if _, err := authorities.Verify(nil, func() []*x509.Certificate { return shown }); !errors.Is(err, ErrNoAuthority) {
			t.Errorf("the removed authority gets %v", err)
		}
	})
}
