package rotation

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
)

const remindEvery = 30 * time.Second

// watchedKey tells the operator when an HSM fails. To the client that is only one more dial that did not work.
type watchedKey struct {
	*config.LongTermKey
	log       *slog.Logger
	reminders rate.Sometimes
}

func watched(key *config.LongTermKey, log *slog.Logger) *watchedKey {
	return &watchedKey{LongTermKey: key, log: log, reminders: rate.Sometimes{Interval: remindEvery}}
}

func (k *watchedKey) SignMessage(message []byte) (keys.Signature, error) {
	signature, err := k.LongTermKey.SignMessage(message)
	if err != nil {
		k.reminders.Do(func() {
			k.log.Error("the long-term key does not sign, so the gateway can neither open connections nor become the writer", "error", err)
		})
	}
	return signature, err
}
