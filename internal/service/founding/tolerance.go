package founding

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Tolerance says what a fleet survives.
type Tolerance struct {
	// Safety is how many may lie before two histories can be sealed.
	Safety Margin `json:"safety"`
	// Liveness is how many may be down before nothing can be sealed.
	Liveness Margin `json:"liveness"`
	// HonestCommittees is how many may lie before some committee has more liars than it tolerates.
	// That can delay transfers and forge a balance read, but never a receipt.
	HonestCommittees Margin `json:"honest_committees"`
	// LiveCommittees is how many may be down before some committee lacks a quorum, and is fenced.
	LiveCommittees Margin `json:"live_committees"`
	Random         []Odds `json:"random"`
	// Epochs is how many draws the figures about committees rest on.
	Epochs int `json:"epochs"`
}

// Margin counts the faults that are survived even if an adversary picks them. Each field stands alone.
type Margin struct {
	Validators int `json:"validators"`
	Operators  int `json:"operators"`
	Regions    int `json:"regions"`
}

// Odds gives the chance that an epoch has an overfilled committee, when faulty validators are
// scattered at random.
type Odds struct {
	Faulty int `json:"faulty"`
	// Captured and Stalled are exact, for faults that the draw knows nothing of: a committee has too
	// many liars, or too many members down.
	Captured float64 `json:"captured"`
	Stalled  float64 `json:"stalled"`
	// StalledLater is measured, once the draw has had four epochs to spread the absent.
	StalledLater float64 `json:"stalled_later"`
}

// A trial of the draw lets every seat be dealt once, and then counts this many epochs.
const (
	settlingEpochs = 4
	trialEpochs    = 8
)

// Assess works out a roster's tolerance, by running the validators' own draw for some epochs.
func Assess(roster *ledger.Roster, epochs int) Tolerance {
	n, size := len(roster.Fleet), int(roster.Genesis.Params.CommitteeSize)
	t := Tolerance{
		Safety:   margin(roster, roster.Fleet, ledger.Faults(n)),
		Liveness: margin(roster, roster.Fleet, n-ledger.Quorum(n)),
		Epochs:   epochs,
	}
	liars, down := ledger.Faults(size), size-ledger.Quorum(size)
	t.HonestCommittees, t.LiveCommittees = Margin{liars, n, n}, Margin{down, n, n}
	random := rand.New(rand.NewChaCha8(roster.Network))
	state, nobody := epoch.New(roster), make([]bool, len(roster.Validators))
	for range epochs {
		for _, committee := range state.Plan.Committees {
			t.HonestCommittees.lower(margin(roster, committee.Members, liars))
			t.LiveCommittees.lower(margin(roster, committee.Members, down))
		}
		state = nextEpoch(roster, state, nobody, random)
	}
	for _, percent := range []int{5, 10, 20, 30} {
		faulty := n * percent / 100
		if faulty == 0 || len(t.Random) > 0 && t.Random[len(t.Random)-1].Faulty == faulty {
			continue
		}
		t.Random = append(t.Random, Odds{
			Faulty: faulty, Captured: overfilled(roster, faulty, liars), Stalled: overfilled(roster, faulty, down),
			StalledLater: stalledLater(roster, faulty, epochs, random),
		})
	}
	return t
}

func (m *Margin) lower(to Margin) {
	m.Operators, m.Regions = min(m.Operators, to.Operators), min(m.Regions, to.Regions)
}

// margin returns how many of the largest operators, or regions, hold no more than limit of the members.
func margin(roster *ledger.Roster, members []ledger.ValidatorID, limit int) Margin {
	operators, regions := map[uint16]int{}, map[string]int{}
	for _, id := range members {
		operators[roster.Validators[id].Operator]++
		regions[roster.Validators[id].Region]++
	}
	return Margin{limit, largestWithin(operators, limit), largestWithin(regions, limit)}
}

func largestWithin[K comparable](sizes map[K]int, limit int) int {
	for i, size := range slices.SortedFunc(maps.Values(sizes), func(a, b int) int { return cmp.Compare(b, a) }) {
		if limit -= size; limit < 0 {
			return i
		}
	}
	return len(sizes)
}

// overfilled returns the chance that some committee has more than limit of the faulty. However the
// seats were drawn, every set of faulty validators is as likely as any other, so this is counting.
func overfilled(roster *ledger.Roster, faulty, limit int) float64 {
	params := roster.Genesis.Params
	size, left := int(params.CommitteeSize), len(roster.Fleet)
	// within[k] is the chance that no committee so far is overfilled, and k faulty are yet to be placed.
	within, over := make([]float64, faulty+1), 0.0
	within[faulty] = 1
	for range params.Committees {
		next := make([]float64, faulty+1)
		for k, chance := range within {
			for here := max(0, k-(left-size)); chance > 0 && here <= min(k, size); here++ {
				p := chance * math.Exp(logChoose(size, here)+logChoose(left-size, k-here)-logChoose(left, k))
				if here > limit {
					over += p
				} else {
					next[k-here] += p
				}
			}
		}
		within, left = next, left-size
	}
	return min(over, 1)
}

func logChoose(n, k int) float64 {
	all, _ := math.Lgamma(float64(n + 1))
	chosen, _ := math.Lgamma(float64(k + 1))
	rest, _ := math.Lgamma(float64(n - k + 1))
	return all - chosen - rest
}

// stalledLater returns the share of epochs in which a committee lacks a quorum, some time after
// random validators went down for good.
func stalledLater(roster *ledger.Roster, faulty, epochs int, random *rand.Rand) float64 {
	trials, stalled := max(1, epochs/trialEpochs), 0
	first := epoch.New(roster)
	for range trials {
		down := make([]bool, len(roster.Validators))
		for _, i := range random.Perm(len(roster.Fleet))[:faulty] {
			down[roster.Fleet[i]] = true
		}
		state := first
		for i := range settlingEpochs + trialEpochs {
			state = nextEpoch(roster, state, down, random)
			lacksQuorum := func(c proof.Committee) bool { return attend(&c, down) == ledger.Attendance{} }
			if i >= settlingEpochs && slices.ContainsFunc(state.Plan.Committees, lacksQuorum) {
				stalled++
			}
		}
	}
	return float64(stalled) / float64(trials*trialEpochs)
}

// reportedBatches is how many batches of each committee a trial shows the draw. A real epoch has far more.
const reportedBatches = 4

// nextEpoch shows the draw some slots of each committee, as they would be closed, and ends the epoch.
func nextEpoch(roster *ledger.Roster, state *epoch.State, down []bool, random *rand.Rand) *epoch.State {
	header := proof.Header{Version: roster.Protocol, Round: state.Plan.LastRound, Proposer: state.SealLeader}
	binary.BigEndian.PutUint64(header.Reveal[:], random.Uint64())
	var slots []proof.Filled
	for c, committee := range state.Plan.Committees {
		slot := proof.Filled{Slot: proof.Slot{Closing: proof.Closing{Committee: uint16(c), State: proof.Fenced}, Members: committee.Members}}
		if attendance := attend(&committee, down); attendance != (ledger.Attendance{}) {
			slot.State, slot.Batch = proof.Ordered, &ledger.Batch{Attendance: attendance}
		}
		slots = append(slots, slices.Repeat([]proof.Filled{slot}, reportedBatches)...)
	}
	if header.Version >= ledger.Protocol5 {
		state = state.Witnessed(proof.FleetOf(roster), sealWithout(roster, down, random))
	}
	return state.After(roster, &header, slots)
}

// sealWithout returns the votes of a random quorum of those that are up.
func sealWithout(roster *ledger.Roster, down []bool, random *rand.Rand) *proof.Votes {
	up := slices.DeleteFunc(random.Perm(len(roster.Fleet)), func(seat int) bool { return down[roster.Fleet[seat]] })
	signers := proof.NewSigners(len(roster.Fleet))
	for _, seat := range up[:min(len(up), ledger.Quorum(len(roster.Fleet)))] {
		signers.Add(seat)
	}
	return &proof.Votes{Seal: proof.Certificate{Signers: signers}}
}

// attend returns what a committee's leader would report of a batch, or nothing if too few members are up to prepare one.
func attend(committee *proof.Committee, down []bool) (attendance ledger.Attendance) {
	missing := ledger.Quorum(len(committee.Members))
	for seat, id := range committee.Members {
		switch {
		case down[id]:
		case missing > 0:
			attendance.Prompt |= 1 << seat
			missing--
		default:
			attendance.Late |= 1 << seat
		}
	}
	if missing > 0 {
		return ledger.Attendance{}
	}
	return attendance
}

// Imagine returns a roster without keys, for Assess: validators are dealt evenly to operators, and each
// operator's evenly to regions.
func Imagine(params ledger.Params, validators, operators, regions int) *ledger.Roster {
	g := &ledger.Genesis{Params: params, Operators: make([]ledger.Party, operators)}
	for i := range validators {
		operator := i % operators
		region := (operator + i/operators) % regions
		g.Validators = append(g.Validators, ledger.Validator{Operator: uint16(operator), Region: string(rune('A' + region))})
	}
	return ledger.NewRoster(g)
}
