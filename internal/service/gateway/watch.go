package gateway

import (
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

const (
	watchEvery = 500 * time.Millisecond
	// keyPatience is how long validators must have refused the key before the gateway says that it is wrong.
	// They also refuse it for a moment when it is rotated.
	keyPatience = 2 * time.Second
	// maxSilence is how long a gateway may go without a block and still be ready. Even an idle network seals
	// one about every second.
	maxSilence  = 10 * time.Second
	remindEvery = 30 * time.Second
)

// watch takes up changes of the token file, and tells the operator of whatever keeps the gateway from working.
func (g *gateway) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var reminded time.Time
	keyAccepted := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		keyErr := g.client.KeyError()
		if keyErr == nil {
			keyAccepted = time.Now()
			g.keyError.Store(nil)
		} else if time.Since(keyAccepted) >= keyPatience {
			g.keyError.Store(&keyErr)
		}

		tokenErr, trouble := g.tokens.Reload(), g.trouble()
		if tokenErr == nil && trouble == nil {
			reminded = time.Time{}
			continue
		}
		if time.Since(reminded) < remindEvery {
			continue
		}
		reminded = time.Now()
		if tokenErr != nil {
			g.Logger.Error("the token file cannot be read, so the tokens stay as they were", "error", tokenErr)
		}
		if trouble != nil {
			g.Logger.Error(trouble.Detail)
		}
	}
}

// wrongKey returns a problem if validators do not accept the gateway's key as its processor's.
func (g *gateway) wrongKey() *api.Problem {
	err := g.keyError.Load()
	if err == nil {
		return nil
	}
	return api.Problemf(api.WrongKey, "%v; restart the gateway with the present key of processor %d as --key-file",
		*err, g.Processor)
}

// trouble says why no blocks are coming, if none are.
func (g *gateway) trouble() *api.Problem {
	if p := g.wrongKey(); p != nil {
		return p
	}
	silence := g.silence()
	if silence > max(maxSilence, silentRounds*g.Genesis.Params.Round) {
		return api.Problemf(api.Unavailable, "no block has come for %v: the log is stalled, or this gateway is cut off "+
			"from the validators; the console shows which", silence.Round(time.Second))
	}
	return nil
}
