package reads

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Participants asks for the list of processors. The authority's has their totals, which one validator gives and the header proves.
func (rs *Reads) Participants(request, minPosition uint64) {
	var ticket follow.Ticket
	var list env.Participants
	var totals follow.Fetch // it has no question until the list is made
	step := func() (env.Reply, bool) {
		if head := rs.parts.Head; totals.Question == nil {
			if !rs.awaitPresent(&ticket) || head.Cursor().Position < minPosition || head.Roster().Hash != head.Cursor().Roster {
				return env.Reply{}, false
			}
			list = participantsAt(head)
			if rs.env.Config.Processor != ledger.Authority || head.Header().Version < ledger.Protocol6 {
				return env.Reply{Members: list}, true
			}
			totals = rs.fetchTotals(*head.Header(), list.Participants)
		}
		_, done := rs.parts.Fetcher.Step(&totals)
		return env.Reply{Members: list}, done
	}
	rs.begin(&read{request: request, step: step, asking: &totals.Request})
}

func participantsAt(head *follow.Head) env.Participants {
	list, suspended := env.Participants{Position: head.Cursor().Position}, head.Suspended()
	for i, party := range head.Roster().Processors {
		p := ledger.ProcessorID(i)
		list.Participants = append(list.Participants, env.Participant{Processor: p, Name: party.Name, Suspended: suspended.Has(p)})
	}
	return list
}

// fetchTotals fills in the participants' totals.
func (rs *Reads) fetchTotals(header proof.Header, participants []env.Participant) follow.Fetch {
	return follow.Fetch{
		Patience: rs.env.Unit,
		Question: func(request uint64) wire.Message { return &wire.GetTips{Request: request, Height: header.Height} },
		Accept: follow.Expect(func(answer *wire.Tips) error {
			if !header.HasTips(answer.Tips) {
				return follow.ErrWrongAnswer
			}
			for i := range participants {
				var tip ledger.Tip // of one that joins after this very block
				if book := participants[i].Processor.Book(); book < len(answer.Tips) {
					tip = answer.Tips[book]
				}
				participants[i].Total, participants[i].Held = &tip.Total, &tip.Held
			}
			return nil
		}),
	}
}
