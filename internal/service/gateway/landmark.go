package gateway

import (
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A gateway keeps its anchor twice: in its folder, and in RosterFile, which outlives the folder.

func (g *gateway) folderAnchor() string { return filepath.Join(g.DataDir, "roster.json") }

func (g *gateway) loadLandmark() (*client.Landmark, error) {
	trust, err := anchors.Load(proof.TrustGenesis(ledger.NewRoster(g.Genesis)), g.Logger, g.AnchorFile, g.RosterFile, g.folderAnchor())
	return trust.Anchor(), err
}

// keepLandmark saves the client's trust as it moves on, and once more when the returned function is called.
func (g *gateway) keepLandmark(loaded *client.Landmark) (stop func()) {
	keepers := []*anchors.Keeper{{Path: g.folderAnchor(), Log: g.Logger}, {Path: g.RosterFile, Log: g.Logger}}
	save := func() {
		trust := g.client.Trust()
		// One that was only told whom to dial passes through old rosters, whose validators may all be gone.
		if len(trust.Roster.Amendments) < len(loaded.Amendments) && g.client.Progress().State == client.Learning {
			return
		}
		for _, k := range keepers {
			k.Keep(trust)
		}
	}
	return repeat(50*time.Millisecond, save)
}
