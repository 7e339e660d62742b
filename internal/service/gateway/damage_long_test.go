//go:build long

package gateway_test

import "testing"

func TestHundredsOfDamagedFolders(t *testing.T) {
	t.Parallel()
	testDamagedFolders(t, 8, 300)
}
