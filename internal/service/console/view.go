package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// lately is how many of a committee's slots, or how many seconds of the clients' waits, the present is judged by.
const lately = 10

// view is what the page shows. It has no account, key or amount, so it needs no token.
type view struct {
	Network struct {
		Name          string     `json:"name"`
		Hash          canon.Hash `json:"hash"`
		Committees    uint16     `json:"committees"`
		CommitteeSize uint16     `json:"committee_size"`
		Wave          uint16     `json:"wave"`
		EpochRounds   uint64     `json:"epoch_rounds"`
	} `json:"network"`
	Head struct {
		Height     uint64             `json:"height"`
		Round      uint64             `json:"round"`
		Position   uint64             `json:"position"`
		Epoch      uint64             `json:"epoch"`
		FirstRound uint64             `json:"first_round"`
		Progress   float64            `json:"epoch_progress"` // from 0 to 1
		SealLeader ledger.ValidatorID `json:"seal_leader"`
		Roster     canon.Hash         `json:"roster"`
		Fleet      int                `json:"fleet"`
		Quorum     int                `json:"quorum"`
		Watched    int                `json:"watched"`
	} `json:"head"`
	Verdict verdict `json:"verdict"`
	// ClientWait is the highest p99 of any recent second at the watched gateways, or zero if none is known.
	ClientWait float64     `json:"client_wait_ms"`
	Gateways   gateways    `json:"gateways"`
	Cycles     []cycle     `json:"cycles"`
	Committees []committee `json:"committees"`
	Health     []health    `json:"health"` // by validator
	Laggards   []laggard   `json:"laggards"`
	Moved      []move      `json:"moved"`
	Samples    []sample    `json:"samples"`
}

type gateways struct {
	Watched   int `json:"watched"`
	Answering int `json:"answering"`
}

type committee struct {
	Members []ledger.ValidatorID `json:"members"`
	Leader  ledger.ValidatorID   `json:"leader"`
	View    uint32               `json:"view"`
	Benched bool                 `json:"benched"`
	Stalled bool                 `json:"stalled"`
	Misses  int                  `json:"misses"` // slots that were fenced or withheld lately
}

type laggard struct {
	ID     int    `json:"id"` // -1 if it has never answered
	URL    string `json:"url"`
	Health health `json:"health"`
	Behind uint64 `json:"behind"`
}

// view returns a view that shares nothing changeable with the picture.
func (p *picture) view(now time.Time) *view {
	v := &view{
		Cycles: p.grid.snapshot(), Moved: append([]move{}, p.moved...), Samples: append([]sample{}, p.samples...),
		Health: slices.Repeat([]health{unknown}, len(p.roster.Validators)), Laggards: []laggard{}, Gateways: p.gateways,
	}
	g, n, h := p.roster.Genesis, &v.Network, &v.Head
	n.Name, n.Hash, n.EpochRounds = g.Name, p.roster.Network, g.Params.EpochRounds
	n.Committees, n.CommitteeSize, n.Wave = g.Params.Committees, g.Params.CommitteeSize, g.Params.Wave
	h.Height, h.Round, h.Position, h.Roster = p.height, p.grid.round, p.position, p.roster.Hash
	h.Epoch, h.FirstRound, h.SealLeader = p.plan.Epoch, p.plan.FirstRound, p.proposer
	rounds := n.EpochRounds - (max(h.FirstRound, 1)-1)%n.EpochRounds // fewer after an epoch that was cut short
	h.Progress = min(1, float64(max(h.Round+1, h.FirstRound)-h.FirstRound)/float64(rounds))
	h.Fleet, h.Quorum = len(p.roster.Fleet), ledger.Quorum(len(p.roster.Fleet))
	for _, s := range p.samples[max(0, len(p.samples)-lately):] {
		v.ClientWait = max(v.ClientWait, s.P99)
	}
	p.viewTargets(v)
	v.Committees = p.committees()
	v.Verdict = p.judge(v, now)
	return v
}

func (p *picture) viewTargets(v *view) {
	for _, t := range p.targets {
		if t.id >= 0 && !p.roster.Has(ledger.ValidatorID(t.id)) {
			continue // it has left, or has yet to join
		}
		if v.Head.Watched++; t.id >= 0 {
			v.Health[t.id] = t.health
		}
		if t.health != inStep && t.health != unknown {
			v.Laggards = append(v.Laggards, laggard{t.id, redacted(t.url), t.health, t.behind})
		}
	}
	slices.SortStableFunc(v.Laggards, func(a, b laggard) int { return cmp.Or(cmp.Compare(a.Health, b.Health), cmp.Compare(a.ID, b.ID)) })
}

func (p *picture) committees() []committee {
	list := make([]committee, p.roster.Genesis.Params.Committees)
	for c := range list {
		list[c].Members = []ledger.ValidatorID{}
		if p.plan.Committees != nil {
			planned := &p.plan.Committees[c]
			list[c] = committee{Members: planned.Members, Leader: planned.Leader, View: p.views[c], Benched: planned.Benched}
		}
		list[c].Stalled = slices.Contains(p.source.Stalled, c)
		list[c].Misses, _ = p.grid.misses(c)
	}
	return list
}
