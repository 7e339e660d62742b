package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

func TestNoFileOfAnAuditReplacesAKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log.seals") // which no flag names
	written := os.WriteFile(path, []byte("-----BEGIN PRIVATE KEY-----\n"), 0o600)
	if _, err := openOutput(path, extent{}); written != nil || !errors.Is(err, durable.ErrKey) {
		t.Error(written, err)
	}
}
