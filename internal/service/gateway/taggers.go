package gateway

import (
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
)

// keepTaggers saves the gateway's at once, and after each rotation or recovery, until the returned function is called.
func (g *gateway) keepTaggers(folder *memos.TaggerFolder) (stop func()) {
	failing := false
	save := func() {
		held, _, _ := g.escrow.Taggers() // the others come once an HSM is back
		err := folder.Keep(held)
		if err != nil && !failing {
			g.Logger.Warn("a memo key's tagger cannot be saved, so messages would wait for the authority if that key were lost", "error", err)
		}
		failing = err != nil
	}
	save()
	return repeat(watchEvery, save)
}
