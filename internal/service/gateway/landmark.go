package gateway

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// landmarkFile says where the validators were last, and which keys have left the roster. Like all of the folder, it may be lost.
func (g *gateway) landmarkFile() string { return filepath.Join(g.DataDir, "roster.json") }

func (g *gateway) loadLandmark() *client.Landmark {
	landmark := new(client.Landmark)
	text, err := os.ReadFile(g.landmarkFile())
	if err == nil {
		err = json.Unmarshal(text, landmark)
	}
	if err == nil {
		return landmark
	}
	if !errors.Is(err, os.ErrNotExist) {
		g.Logger.Warn("the saved roster is passed over", "file", g.landmarkFile(), "error", err)
	}
	return nil
}

// keepLandmark saves the client's landmark whenever it has changed, and once more when the returned function is called.
func (g *gateway) keepLandmark(loaded *client.Landmark) (stop func()) {
	saved := g.client.Landmark()
	var failed *client.Landmark
	save := func() {
		latest := g.client.Landmark()
		// A gateway that is learning passes through old rosters, whose validators may all be gone.
		passing := latest != nil && loaded != nil && len(latest.Amendments) < len(loaded.Amendments) && g.client.Progress().State == client.Learning
		if latest == saved || passing {
			return
		}
		if err := durable.WriteJSON(g.landmarkFile(), latest, 0o600); err == nil {
			saved = latest
		} else if failed != latest {
			failed = latest
			g.Logger.Error("the roster cannot be saved", "error", err)
		}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer save()
		for tick := time.Tick(50 * time.Millisecond); ; {
			select {
			case <-tick:
				save()
			case <-stopping:
				return
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}
