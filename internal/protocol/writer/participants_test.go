package writer

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTotalsRestOnNoValidatorsWordAndGoOnlyToTheAuthority(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start(func(c *Config) { c.Processor, c.Key = ledger.Authority, w.Network.Authority })
	u.reach(Standby)
	lies := []func(*wire.Tips){
		func(m *wire.Tips) { m.Tips[1].Total.Add(1) },
		func(m *wire.Tips) { m.Tips[1], m.Tips[2] = m.Tips[2], m.Tips[1] },
		func(m *wire.Tips) { m.Tips = nil },
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Tips); ok && len(lies) > 0 {
			lies[0](answer)
			lies = lies[1:]
		}
		return m
	}
	request := u.request()
	u.Participants(request, 0)
	list := u.reply(request).Members.Participants
	if len(lies) > 0 || len(list) != len(w.Network.Roster.Processors) || *list[0].Total != w.State.Books().Of(0).Total {
		t.Errorf("it lists %v, with %d lies untold", list, len(lies))
	}
	answer := catchup.Serve(w.past, wire.Peer{Role: wire.Processor}, &wire.GetTips{Height: 1})
	if refusal, refused := answer.(*wire.Refusal); !refused || refusal.Reason != wire.Forbidden {
		t.Errorf("a processor gets %+v", answer)
	}
}
