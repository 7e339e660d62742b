package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// lately is the number of rounds over which a committee's fences are counted.
const lately = 10

// view is what the page shows. It has no account, key or amount, so it needs no token.
type view struct {
	Network struct {
		Name          string     `json:"name"`
		Hash          canon.Hash `json:"hash"`
		Committees    uint16     `json:"committees"`
		CommitteeSize uint16     `json:"committee_size"`
		EpochRounds   uint64     `json:"epoch_rounds"`
	} `json:"network"`
	Head struct {
		Height     uint64             `json:"height"`
		Round      uint64             `json:"round"`
		Position   uint64             `json:"position"`
		Epoch      uint64             `json:"epoch"`
		FirstRound uint64             `json:"first_round"`
		SealLeader ledger.ValidatorID `json:"seal_leader"`
		Roster     canon.Hash         `json:"roster"`
		Fleet      int                `json:"fleet"`
		Quorum     int                `json:"quorum"`
		Watched    int                `json:"watched"`
	} `json:"head"`
	Verdict    verdict     `json:"verdict"`
	Rounds     []round     `json:"rounds"`
	Committees []committee `json:"committees"`
	Health     []health    `json:"health"` // by validator
	Laggards   []laggard   `json:"laggards"`
	Moved      []move      `json:"moved"`
	Samples    []sample    `json:"samples"`
}

type committee struct {
	Members []ledger.ValidatorID `json:"members"`
	Leader  ledger.ValidatorID   `json:"leader"`
	View    uint32               `json:"view"`
	Benched bool                 `json:"benched"`
	Awaited bool                 `json:"awaited"`
	Fences  int                  `json:"fences"` // lately
}

type laggard struct {
	ID     int    `json:"id"` // -1 if it has never answered
	URL    string `json:"url"`
	Health health `json:"health"`
	Behind uint64 `json:"behind"`
}

// verdict is the one sentence that an operator needs first.
type verdict struct {
	Level string `json:"level"` // ok, late or bad
	Text  string `json:"text"`
}

// view returns a view that shares nothing changeable with the picture.
func (p *picture) view(now time.Time) *view {
	v := &view{
		Rounds: append([]round{}, p.rounds...), Moved: append([]move{}, p.moved...), Samples: append([]sample{}, p.samples...),
		Health: slices.Repeat([]health{unknown}, len(p.roster.Validators)), Laggards: []laggard{},
	}
	g, n, h := p.roster.Genesis, &v.Network, &v.Head
	n.Name, n.Hash, n.EpochRounds = g.Name, p.roster.Network, g.Params.EpochRounds
	n.Committees, n.CommitteeSize = g.Params.Committees, g.Params.CommitteeSize
	h.Height, h.Position, h.Roster = p.height, p.position, p.roster.Hash
	h.Epoch, h.FirstRound, h.SealLeader = p.plan.Epoch, p.plan.FirstRound, p.proposer
	h.Fleet, h.Quorum = len(p.roster.Fleet), ledger.Quorum(len(p.roster.Fleet))
	if len(p.rounds) > 0 {
		h.Round = p.rounds[len(p.rounds)-1].Round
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
			v.Laggards = append(v.Laggards, laggard{t.id, t.url, t.health, t.behind})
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
		list[c].Awaited = slices.Contains(p.source.Stalled, c)
		for _, r := range p.rounds[max(0, len(p.rounds)-lately):] {
			if r.Slots[c] == fencedSlot {
				list[c].Fences++
			}
		}
	}
	return list
}

// patience is how long a healthy network, even an idle one, may seem to seal nothing.
func (p *picture) patience() time.Duration {
	return 3 * validator.DefaultTiming(p.roster.Genesis.Params.Round).Heartbeat
}

// judge names the worst thing that is wrong.
func (p *picture) judge(v *view, now time.Time) verdict {
	holding := func(c committee) int { // nobody waits for a benched committee
		if c.Benched {
			return 0
		}
		return c.Fences
	}
	worst, others := 0, -1
	for c := range v.Committees {
		if holding(v.Committees[c]) > holding(v.Committees[worst]) {
			worst = c
		}
		others += min(1, holding(v.Committees[c]))
	}
	benched := slices.IndexFunc(v.Committees, func(c committee) bool { return c.Benched })
	switch quiet := now.Sub(p.advanced); {
	case now.Sub(p.heard) > p.patience()+askTimeout:
		return verdict{"bad", "No validator answers."}
	case p.height == 0:
		return verdict{"late", "Nothing has been sealed yet."}
	case quiet > p.patience():
		return verdict{"bad", fmt.Sprintf("Nothing sealed for %v: %s.", quiet.Round(time.Second), p.whyStalled(v))}
	case others >= 0:
		text := fmt.Sprintf("Committee %d is holding up the log: %d of its last %d slots fenced; %s.",
			worst, v.Committees[worst].Fences, min(lately, len(p.rounds)), p.whyLate(v, worst))
		if others > 0 {
			text += fmt.Sprintf(" %d more had fences.", others)
		}
		return verdict{"late", text}
	case benched >= 0:
		return verdict{"late", fmt.Sprintf("Committee %d is benched, and others do its work; %s.", benched, p.whyLate(v, benched))}
	case len(v.Laggards) > 0:
		return verdict{"ok", fmt.Sprintf("Every committee is on time; %d of %d validators out of step.", len(v.Laggards), v.Head.Watched)}
	}
	return verdict{"ok", "Every committee is on time."}
}

func (p *picture) whyStalled(v *view) string {
	if able := v.Head.Fleet - len(v.Laggards); able < v.Head.Quorum {
		return fmt.Sprintf("only %d validators can vote, and a seal needs %d", able, v.Head.Quorum)
	}
	if c := slices.IndexFunc(v.Committees, func(c committee) bool { return c.Awaited }); c >= 0 {
		return fmt.Sprintf("committee %d is awaited; %s", c, p.whyLate(v, c))
	}
	return fmt.Sprintf("the seal is in view %d, after %s", p.source.SealView, p.name(p.proposer))
}

func (p *picture) whyLate(v *view, c int) string {
	members, out := v.Committees[c].Members, 0
	for _, id := range members {
		if int(id) < len(v.Health) && v.Health[id] != inStep && v.Health[id] != unknown {
			out++
		}
	}
	if len(members)-out < ledger.Quorum(len(members)) {
		return fmt.Sprintf("%d of its %d members are out of step, so it has no quorum", out, len(members))
	}
	return "its leader is " + p.name(v.Committees[c].Leader)
}

func (p *picture) name(id ledger.ValidatorID) string {
	if !p.roster.Has(id) {
		return fmt.Sprint("validator ", id)
	}
	return fmt.Sprintf("validator %d (%s)", id, p.roster.Genesis.Operators[p.roster.Validators[id].Operator].Name)
}
