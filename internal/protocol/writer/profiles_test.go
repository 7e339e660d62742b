package writer

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestProfileNeedsMoreVoicesThanLiars(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 7})
	u := w.start()
	u.commit(pay(1, 10))
	answers := 0
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if profile, ok := m.(*wire.Profile); ok {
			switch answers++; answers {
			case 1, 2:
				profile.Data = []byte("false")
			case 3:
				return &wire.Refusal{Request: profile.Request, Reason: wire.Gone}
			}
		}
		return m
	}
	u.Profile(u.request(), testnet.Account("0:1"))
	if got := u.reply(u.requests).Profile; string(got) != "of 0:1" {
		t.Errorf("the profile is %q", got)
	}
}
