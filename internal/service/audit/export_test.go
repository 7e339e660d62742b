package audit

import (
	"errors"
	"os"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

func TestAnExportThatIsChangedWhileItIsWrittenFailsTheAudit(t *testing.T) {
	s := history(testnet.Shape{}, 5)
	for name, change := range map[string]func(path string) error{
		"cut":     func(path string) error { return os.Truncate(path, 0) },
		"removed": os.Remove,
		"replaced": func(path string) error {
			data, err := os.ReadFile(path)
			return errors.Join(err, os.Remove(path), os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := options(s)
			o.Files = filesIn(t.TempDir())
			o.Progress = func(p Progress) {
				if p.Height != 3 {
					return
				}
				if err := change(o.Files.History); err != nil {
					t.Error(err)
				}
			}
			if _, err := Run(t.Context(), o); err == nil {
				t.Error("the audit succeeded")
			}
		})
	}
}
