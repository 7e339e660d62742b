package devnet

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// Began waits for the network's first few blocks, and returns the time of the last of them. That is the same on every machine.
func Began(ctx context.Context, fleet []Validator) (began time.Time, err error) {
	const height = 3
	err = poll(ctx, time.Second, func() (bool, error) {
		var blocks []node.Block
		err := node.Get(ctx, fleet[rand.IntN(len(fleet))].StatusURL, fmt.Sprint("/blocks?after=", height-1), &blocks)
		if err == nil && len(blocks) > 0 && blocks[0].Height == height {
			began = blocks[0].Time
		}
		return !began.IsZero(), nil
	})
	return began, err
}

// Profile returns a CPU profile of a validator on this machine, of under ten seconds. It waits for one that is starting.
func (v *Validator) Profile(ctx context.Context, length time.Duration) (profile []byte, err error) {
	port, err := url.Parse(v.StatusURL)
	if err != nil {
		return nil, err
	}
	path := fmt.Sprint("/debug/pprof/profile?seconds=", int(length.Seconds()))
	err = poll(ctx, 100*time.Millisecond, func() (bool, error) {
		return node.Read(ctx, http.DefaultClient, "127.0.0.1:"+port.Port(), path, func(body io.Reader) (err error) {
			profile, err = io.ReadAll(body)
			return err
		}) == nil, nil
	})
	return profile, err
}
