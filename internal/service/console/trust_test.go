package console

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAnExpiredConsoleTakesUpANewAnchor(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1})
	synctest.Test(t, func(t *testing.T) {
		config := Config{AnchorFile: filepath.Join(t.TempDir(), "anchor"), Logger: slog.New(slog.DiscardHandler)}
		c := &Console{config: config, picture: newPicture(n.Roster, nil), reader: newReader(proof.Trust{Roster: n.Roster}, n.Auditor)}
		defer c.reader.pool.Close()
		c.reader.send = func(wire.Message, ...ledger.ValidatorID) {}
		go c.renewTrust(t.Context())
		time.Sleep(time.Minute)
		if err := anchors.Write(config.AnchorFile, n.Trust()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * renewWait)
		if err := c.reader.trusted().Check(time.Now()); err != nil {
			t.Error(err)
		}
	})
}
