package ledger_test

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheDateNamesTheNetworkAndDealsNoSeat(t *testing.T) {
	undated, dated := testnet.New(testnet.Shape{Protocol: ledger.Protocol3}), testnet.New(testnet.Shape{Protocol: ledger.Protocol4})
	if undated.Roster.Protocol != ledger.Protocol3 || dated.Roster.Protocol != ledger.Protocol4 {
		t.Errorf("they begin with protocols %d and %d", undated.Roster.Protocol, dated.Roster.Protocol)
	}
	for name, edit := range map[string]func(*ledger.Genesis){
		"protocol":     func(g *ledger.Genesis) { g.Protocol-- },
		"date":         func(g *ledger.Genesis) { g.Founded++ },
		"trust period": func(g *ledger.Genesis) { g.TrustPeriod-- },
	} {
		g := *dated.Genesis
		edit(&g)
		text, _ := json.Marshal(&g)
		read, err := ledger.ParseGenesis(text)
		if err != nil {
			t.Fatal(err)
		}
		if r := ledger.NewRoster(read); r.Network != g.Hash() || r.Network == dated.Roster.Network || r.Seed != undated.Roster.Seed {
			t.Errorf("another %s gives network %v and seed %v", name, r.Network, r.Seed)
		}
	}
}

func TestGenesisHasExactlyTheFieldsOfItsVersion(t *testing.T) {
	dated := testnet.New(testnet.Shape{Protocol: ledger.Protocol4}).Genesis
	for name, edit := range map[string]func(*ledger.Genesis){
		"a date that is not hashed": func(g *ledger.Genesis) { g.Version = ledger.UndatedGenesisVersion },
		"no date":                   func(g *ledger.Genesis) { g.Founded = 0 },
		"no trust period":           func(g *ledger.Genesis) { g.TrustPeriod = 0 },
		"endless trust":             func(g *ledger.Genesis) { g.TrustPeriod = ledger.MaxTrustPeriod + 1 },
		"no protocol":               func(g *ledger.Genesis) { g.Protocol = 0 },
		"an unknown protocol":       func(g *ledger.Genesis) { g.Protocol = ledger.LatestProtocol + 1 },
	} {
		g := *dated
		if edit(&g); g.Check() == nil {
			t.Errorf("a genesis with %s passed", name)
		}
	}
	if _, err := ledger.ParseGenesis([]byte(`{"novelty": 1, "version": 99}`)); !errors.Is(err, ledger.ErrOutdated) {
		t.Errorf("a later version gave %v", err)
	}
}
