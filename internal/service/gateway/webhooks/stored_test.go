package webhooks

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAStoredCursorHolds(t *testing.T) {
	testdisk.EachStored(t, "../../../..", "all-files-*", func(t *testing.T, dir string) {
		genesis, err := config.LoadGenesis(dir + "/genesis.json")
		if err != nil {
			t.Fatal(err)
		}
		hooks, err := Load(dir + "/side/webhooks.toml")
		if err != nil {
			t.Fatal(err)
		}
		s := &sender{
			Options: Options{Network: genesis.Hash(), Processor: ledger.Authority, Dir: dir + "/side/quiet/webhooks"},
			Webhook: hooks[0], log: slog.New(slog.DiscardHandler), position: prometheus.NewGauge(prometheus.GaugeOpts{}),
		}
		if err := s.load(); err != nil || s.at.After <= s.after() || s.skip != (skip{0, s.after()}) {
			t.Errorf("it begins after %d, with the notes %+v: %v", s.at.After, s.notes, err)
		}
	})
}
