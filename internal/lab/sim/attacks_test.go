//go:build long

package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// These tests are attacks on progress. The network is timely, no clock is wrong, and no committee has more than f liars.
// No liar forges a signature or signs two things for one place, so none is shunned or leaves evidence.

var (
	attackSeed       = flag.Uint64("attack.seed", 1, "the seed of the attacks")
	attackFor        = flag.Duration("attack.for", 0, "how long each attack lasts, in place of its usual time")
	attackCommittees = flag.Int("attack.committees", 0, "how many committees there are, in place of the usual number")
)

// production returns a shape with the default window, epoch and size of batches.
func production(committees, size int) Shape {
	if *attackCommittees > 0 {
		committees = *attackCommittees
	}
	params := ledger.DefaultParams(committees, size, ledger.DefaultRound, time.Minute)
	return Shape{
		Committees: committees, Size: size, Operators: 2 * size,
		Window: params.Window, EpochRounds: params.EpochRounds, BatchBytes: params.BatchBytes,
	}
}

// siege starts an attack on a healthy network, in which the sender then offers a bundle every second. None may
// wait for longer than the given time.
func siege(t *testing.T, shape Shape, length, longest time.Duration, attack func(*world)) *world {
	t.Parallel()
	if *attackFor > 0 {
		length = *attackFor
	}
	w := quietWorld(*attackSeed, shape)
	var offered int
	var worst, began time.Duration
	var height uint64
	w.guard(func() {
		w.begin()
		w.sender.frugal = true
		w.await("starting", func() string { return w.laggard(3) + w.unanswered() })
		clear(w.result.Events)
		began, height = w.now, w.referee.height()
		attack(w)
		w.every(time.Second, func() bool {
			w.sender.await(w.sender.sign())
			offered++
			return true
		})
		for ; w.now < began+length; w.runFor(beat / 4) {
			if pending := w.sender.pending; len(pending) > 0 {
				worst = max(worst, w.now-pending[0].since)
			}
		}
	})
	if w.result.Failure != "" {
		t.Fatal(w.result.Failure)
	}
	var gap time.Duration
	for i, s := range w.referee.log[height+1:] {
		gap = max(gap, s.at-w.referee.log[int(height)+i].at)
	}
	gap = max(gap, w.now-w.referee.head().at)
	liars, events := w.faultyAmong(w.founding.Fleet), w.result.Events
	t.Logf("%v, liars: %d, more than f in a committee: %t", shape, liars, w.overfilled(height, w.referee.height()))
	t.Logf("in %v, %d of %d bundles were logged; the longest wait was %v, and the longest time without a seal %v",
		length, offered-len(w.sender.pending), offered, worst.Round(ms), gap.Round(ms))
	t.Logf("slots ordered: %d, fenced: %d; peers shunned: %d; proofs of equivocation: %d",
		w.orderedSince(height), events["slot fenced"], events["peer_shunned"], events["equivocation"])
	t.Run("wait", func(t *testing.T) {
		expected.Require(t, worst <= longest, "a bundle waited %v, and may wait %v", worst.Round(ms), longest)
	})
	return w
}

func (w *world) machinesOf(operators []uint16) []*machine {
	return slices.DeleteFunc(slices.Clone(w.byID), func(m *machine) bool {
		return !slices.Contains(operators, w.founding.Validators[m.id].Operator)
	})
}

// The first nine operators in the seal's order do only what a slow leader would. The documented bound for that is 66 s.
func TestARowOfLeadersCannotRideTheBackOff(t *testing.T) {
	siege(t, production(8, 30), 80*time.Second, 66*time.Second, func(w *world) {
		var operators []uint16
		for n := range uint32(faults(w.shape.Size)) {
			operators = append(operators, w.founding.Validators[w.referee.sealLeader(w.referee.height()+1, n)].Operator)
		}
		w.corrupt(w.machinesOf(operators), liar{"staller", staller})
	})
}

// Eight operators have a validator in every column between them. Without the junk, the longest wait is under 3 s.
func TestSourcesCannotTakeUpEveryLeadersRoom(t *testing.T) {
	siege(t, production(8, 30), 70*time.Second, 66*time.Second, func(w *world) {
		committees := w.referee.head().Epoch.Plan.Committees
		covers := func(operator uint16, column int) bool {
			return slices.ContainsFunc(committees, func(c proof.Committee) bool {
				return w.founding.Validators[c.Members[column]].Operator == operator
			})
		}
		var operators []uint16
		for operator := uint16(0); int(operator) < w.shape.Operators; operator += 8 { // a column has eight of them
			operators = append(operators, operator)
		}
		for column := range w.shape.Size {
			if !slices.ContainsFunc(operators, func(operator uint16) bool { return covers(operator, column) }) {
				w.fail("operators %v have nobody in column %d", operators, column)
			}
		}
		w.corrupt(w.machinesOf(operators), liar{"ballaster", ballaster})
	})
}

// ballaster sends its column three large batches for each open slot of its own committee, in far views that it would
// lead. The true batch is the fourth offer, and it passes that on as usual. As a committee's leader, it censors.
func ballaster(m *machine) {
	w, params := m.w, m.w.params()
	signer, _ := testnet.NewGeneration(w.founding.Network, 2, 1, m.config.Identity, m.config.Identity)
	entry := (&ledger.Entry{Kind: ledger.Open, Body: make([]byte, ledger.MaxProfile)}).Append(nil)
	bundle, _ := signer.Sign(1, slices.Repeat(entry, 110))
	junk := slices.Repeat([]*ledger.Bundle{bundle}, int(params.BatchBytes)/bundle.Size())
	m.ignore(func(message wire.Message) bool { _, submit := message.(*wire.Submit); return submit })
	sent := map[uint64]uint64{} // by epoch: the last round
	w.every(params.Round/2, func() bool {
		at := w.referee.log[m.height].Epoch
		for _, plan := range []*proof.Plan{at.Plan, at.Early()} {
			if plan == nil {
				continue
			}
			c := slices.IndexFunc(plan.Committees, func(c proof.Committee) bool { return slices.Contains(c.Members, m.id) })
			column, turn := slices.Index(plan.Committees[c].Members, m.id), slices.Index(plan.Committees[c].Succession, m.id)
			round := params.NextSlot(c, max(sent[plan.Epoch], at.Round, plan.FirstRound-1))
			for ; round <= min(at.Horizon(*params), plan.LastRound); round = params.NextSlot(c, round) {
				sent[plan.Epoch] = round
				for n := range 3 {
					batch := &ledger.Batch{Epoch: plan.Epoch, Round: round, Committee: uint16(c), Nonces: []ledger.Nonce{{byte(n)}}, Bundles: junk}
					p := m.propose(proof.Statement{
						Instance: proof.Instance{Committee: uint16(c), Term: plan.Epoch}, Phase: proof.Prepare,
						View: uint32(turn + (1000+n)*w.shape.Size), Sequence: round, Digest: batch.Digest(),
					}, batch)
					for _, other := range plan.Committees {
						m.tell(other.Members[column], p)
					}
				}
			}
		}
		return true
	})
}

// One validator lies, and keeps within its allowance with every peer. The documented bound is 8 s here.
func TestHellosCannotUseUpAMembersAllowance(t *testing.T) {
	siege(t, production(16, 7), 20*time.Second, 8*time.Second, func(w *world) {
		order := w.referee.head().Epoch.Plan.Succession
		w.corrupt([]*machine{w.byID[order[len(order)-1]]}, liar{"greeter", greeter})
	})
}

// greeter sends each member 128 Hellos just before its slot. The member passes them all to its leader, which charges
// it for them, and so drops its vote. One committee is spared and seals the nonce, so that no member finds that overdue.
func greeter(m *machine) {
	w, params := m.w, m.w.params()
	hello := &wire.Hello{Nonce: ledger.Nonce{7}}
	var greet func(round uint64)
	greet = func(round uint64) {
		at := w.referee.head().Epoch
		for lane := range int(params.Wave) {
			c, plan, count := params.CommitteeAt(round, lane), at.PlanAt(round), 128
			if plan == nil {
				plan = at.Plan
			}
			if c == 0 {
				count = 1
			}
			for _, id := range plan.Committees[c].Members {
				w.after(oneWay[0][3]-oneWay[m.region][w.byID[id].region], func() {
					for range count {
						m.tell(id, hello)
					}
				})
			}
		}
		w.after(params.Round, func() { greet(round + 1) })
	}
	at := w.referee.head().Epoch
	first := at.RoundAt(*params, m.now()) + 3
	w.after(at.Due(*params, first).Sub(m.now())-oneWay[0][3]-10*ms, func() { greet(first) })
}

// Every validator is honest. The processor keeps within its quota, and signs only good bundles.
func TestAProcessorCannotDeposeHonestLeaders(t *testing.T) {
	w := siege(t, production(16, 7), 20*time.Second, 8*time.Second, func(w *world) {
		const p = 2
		host := w.addHost("framer", wire.Peer{Role: wire.Processor, ID: p, Connection: 1}, 0)
		f := &framer{
			writer: w.secrets.Writer(p, 1), entry: func() ledger.Entry { return w.transfer(p) },
			send: func(to ledger.ValidatorID, m wire.Message) {
				w.send(host, wire.Envelope{To: wire.ToValidator(to), Message: m})
			},
		}
		var tick func()
		tick = func() {
			f.tick(&w.referee.head().Committed, dawn.Add(w.now))
			w.after(w.params().Round, tick)
		}
		tick()
	})
	changes := w.result.Events["committee_view"] / w.shape.Size
	t.Logf("second tries: %d; slots withheld: %d", w.result.Events["second_try"], w.result.Events["slot withheld"])
	expected.Require(t, changes == 0, "%d honest leaders of committees were replaced", changes)
}

// framer books the same bundles for two rounds in a row. They fill its quota in the second batch too, where the merge
// skips them as repeated. Members of the second committee watch a later bundle, and take its absence for censorship.
type framer struct {
	writer *testnet.Writer
	entry  func() ledger.Entry
	send   func(ledger.ValidatorID, wire.Message)

	round   uint64 // the last that it has booked
	fillers []*ledger.Bundle
	booked  map[*ledger.Bundle]uint64
	baits   []*ledger.Bundle // one for each lane, numbered beyond the window
}

func (f *framer) tick(head *chain.Committed, now time.Time) {
	at, params := head.Epoch, head.Books.Roster.Genesis.Params
	round := at.RoundAt(params, now) + 3
	round += round % 2
	plan := at.PlanAt(round + 1)
	if round <= f.round || plan == nil {
		return
	}
	f.round = round
	book := func(round uint64, b *ledger.Bundle) {
		leader := at.Leader(plan, params.CommitteeAt(round, params.LaneOf(b.ID, plan.Epoch)))
		f.send(leader, &wire.Submit{Round: round, Bundles: []*ledger.Bundle{b}})
	}
	if !head.Books.Spent(f.writer.Swap.ID) {
		book(round, f.writer.Swap)
		return
	}
	for lane := len(f.baits); lane < int(params.Wave); lane++ {
		entry := ledger.Entry{From: ledger.Account{Processor: f.writer.Processor}, Amount: 1, Linked: true, Reference: strings.Repeat("x", 24)}
		bait, _ := f.writer.Signer.Sign(1<<40+uint64(lane), slices.Repeat(entry.Append(nil), ledger.MaxEntries))
		f.baits, f.booked = append(f.baits, bait), map[*ledger.Bundle]uint64{}
	}
	f.fillers = slices.DeleteFunc(f.fillers, func(b *ledger.Bundle) bool { return head.Books.Spent(b.ID) })
	free, needed := make([]int, params.Wave), int(head.Books.Quota(f.writer.Processor).BatchWork)-f.baits[0].Work()
	for i := 0; slices.Min(free) <= needed; i++ {
		if i == len(f.fillers) {
			if f.writer.Next >= head.Books.Of(f.writer.Processor).Watermark+ledger.BundleWindow {
				break
			}
			f.fillers = append(f.fillers, f.writer.Bundle(f.entry()))
		}
		b := f.fillers[i]
		if lane := params.LaneOf(b.ID, plan.Epoch); f.booked[b] <= at.Round && free[lane] <= needed {
			f.booked[b] = round + 1
			free[lane] += b.Work()
			book(round, b)
			book(round+1, b)
		}
	}
	for _, bait := range f.baits {
		for _, id := range plan.Committees[params.CommitteeAt(round+1, params.LaneOf(bait.ID, plan.Epoch))].Members {
			f.send(id, &wire.Submit{Bundles: []*ledger.Bundle{bait}})
		}
	}
}
