package console

import (
	"os"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
)

func TestAStoredConsoleRemembersWhatItHasShown(t *testing.T) {
	testdisk.EachStored(t, "../../..", "all-files-*", func(t *testing.T, dir string) {
		genesis, err := config.LoadGenesis(dir + "/genesis.json")
		if err != nil {
			t.Fatal(err)
		}
		url, _ := os.ReadFile(dir + "/side/console.url") // New refuses an empty one
		c, err := New(Config{Genesis: genesis, StatusURLs: []string{string(url)}, ShownFile: dir + "/side/console.roster.shown"})
		if err != nil || (<-c.witnesses).shown.Height == 0 {
			t.Errorf("it has forgotten: %v", err)
		}
	})
}
