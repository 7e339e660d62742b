package payments

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
)

func TestNoFinalRefusalCoversAPartThatMayHaveBeenPaid(t *testing.T) {
	for _, passing := range []error{client.ErrOverloaded, client.ErrUnavailable} {
		if got := refusalOf([]error{client.ErrNotReturnable, passing, client.ErrNotReturnable}); !errors.Is(got, passing) {
			t.Errorf("with %v, the request gets %v", passing, got)
		}
	}
}
