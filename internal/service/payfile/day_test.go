package payfile_test

import (
	"os"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

// A gateway would spend the identifiers of a file that is five minutes early. One that is a second early only has to wait.
func TestTheLogsClockSaysWhetherAFilesDayHasCome(t *testing.T) {
	text, err := os.ReadFile("../../../docs/pain.001.xml")
	if err != nil {
		t.Fatal(err)
	}
	for early, taken := range map[time.Duration]bool{5 * time.Minute: false, time.Second: true} {
		directory := &api.Directory{Currency: "EUR", Digits: 2, Time: time.Date(2026, 3, 2, 0, 0, 0, 0, time.UTC).Add(-early)}
		if _, err := payfile.ReadInitiation(text, directory, 0); (err == nil) != taken {
			t.Errorf("%v before its day, the file gives %v", early, err)
		}
	}
}
