package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
)

// distantKey is a long-term key in an HSM that can be cut off.
type distantKey struct {
	keys.Signer
	down  bool
	asked int
}

func (k *distantKey) SignMessage(message []byte) (keys.Signature, error) {
	if k.asked++; k.down {
		return keys.Signature{}, errors.New("the HSM is down")
	}
	return k.Signer.SignMessage(message)
}

func TestWorkWaitsForALongTermKeyThatIsDownAndThenNoLongerNeedsIt(t *testing.T) {
	w := newWorld(t, testnet.Shape{EpochRounds: 1000})
	key := &distantKey{Signer: w.Network.Processors[0], down: true}
	u := w.start(func(c *Config) { c.Key = key })
	u.reach(Standby)
	results := u.submit(pay(1, 1))
	w.run(10 * time.Second)
	if len(w.logged()) != 0 || key.asked < 2 || key.asked > 11 {
		t.Fatalf("in 10 s, %d entries were logged and the key was asked %d times", len(w.logged()), key.asked)
	}
	key.down = false
	w.await(results)
	key.down = true
	u.commit(payments(2, 100)...)
}
