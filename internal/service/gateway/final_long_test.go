//go:build long

package gateway_test

import "testing"

func TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--protocol=3")
	uetr, _ := b.settle(t, 1, "10")
	b.misfits(t, uetr, "ACSC, ACSC, ACSC, ACSC")
}
