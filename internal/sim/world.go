package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/testnet"
	"github.com/tidewater-ledger/tidewater/internal/validator"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Shape is the network that a run starts with.
type Shape struct {
	Committees, Size, Reserves int
	Window, EpochRounds        uint64
	Storm                      time.Duration
	BLS                        bool // real vote signatures
	Encoded                    bool // messages go through their encoding, and not by pointer
}

func (s Shape) String() string {
	text := fmt.Sprintf("%dx%d+%d, window %d, epochs of %d", s.Committees, s.Size, s.Reserves, s.Window, s.EpochRounds)
	if s.BLS {
		text += ", BLS"
	}
	if s.Encoded {
		text += ", encoded"
	}
	return text
}

const (
	round      = 200 * ms
	processors = 3
	// newcomers is how many validators amendments may add in one run.
	newcomers = 4
)

// world is one run.
type world struct {
	network
	shape    Shape
	random   *rand.Rand
	now      time.Duration
	agenda   agenda
	secrets  *testnet.Network
	founding *ledger.Roster
	scheme   keys.Scheme
	machines []*machine // those of genesis by ID; twins and newcomers follow
	sender   *sender
	referee  *referee
	result   Result

	stormy  bool          // until the healing
	calm    bool          // once every honest validator votes again
	remedy  []func()      // undoes each fault of the storm
	fsync   time.Duration // the longest that one takes
	probing time.Duration // when validators next notice changed links

	trace         io.Writer
	traceMessages bool
}

func newWorld(seed uint64, shape Shape, random *rand.Rand, options Options) *world {
	secrets := testnet.New(testnet.Shape{
		Seed: seed, Committees: shape.Committees, Size: shape.Size, Reserves: shape.Reserves, Regions: len(oneWay),
		Processors: processors, EpochRounds: shape.EpochRounds, BLS: shape.BLS,
		Edit: func(g *ledger.Genesis) { g.Params.Window, g.Params.CheckpointEpochs = shape.Window, 1+seed%2 },
	})
	w := &world{
		network: network{byPeer: map[wire.Peer][]*host{}},
		shape:   shape, random: random, secrets: secrets, founding: secrets.Roster, scheme: secrets.Scheme,
		result: Result{Seed: seed, Shape: shape, Events: map[string]int{}},
		stormy: true, fsync: 4 * ms, trace: options.Trace, traceMessages: options.Messages,
	}
	w.referee = newReferee(w)
	for _, id := range w.founding.Fleet {
		w.addMachine(id, "")
	}
	return w
}

// begin starts the validators, not quite together, and the clients.
func (w *world) begin() {
	w.tracef(nil, "seed %d: %s, %v", w.result.Seed, w.result.Scenario, w.shape)
	w.tracePlan(w.referee.head().Epoch.Plan)
	for _, m := range w.machines {
		w.after(w.between(0, 50*ms), m.start)
	}
	w.sender = newSender(w, 0)
}

func (w *world) validators() int { return len(w.founding.Validators) + newcomers }

func (w *world) regionOf(id ledger.ValidatorID) int {
	region := w.founding.Validators[int(id)%len(w.founding.Validators)].Region
	return int(region[len(region)-1] - '0')
}

func (w *world) configOf(id ledger.ValidatorID) validator.Config {
	return validator.Config{
		Self: id, Identity: w.secrets.Identities[id], Voter: w.secrets.Voters[id], Scheme: w.scheme,
		Timing: validator.DefaultTiming(round),
	}
}

func (w *world) machineAt(h *host) *machine {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.host == h }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

func (w *world) lies(h *host) bool {
	m := w.machineAt(h)
	return m != nil && m.faulty
}

func (w *world) faultyAmong(ids []ledger.ValidatorID) (n int) {
	for _, id := range ids {
		if w.machines[id].faulty {
			n++
		}
	}
	return n
}

func (w *world) after(delay time.Duration, action func()) {
	w.agenda.push(w.now+delay, event{action: action})
}

// every repeats an action at uneven intervals, for as long as it returns true.
func (w *world) every(mean time.Duration, action func() bool) {
	w.after(w.between(mean/4, mean*7/4), func() {
		if action() {
			w.every(mean, action)
		}
	})
}

func (w *world) runFor(length time.Duration) {
	end := w.now + length
	for w.agenda.due(end) {
		var e event
		if w.now, e = w.agenda.pop(); e.action != nil {
			e.action()
		} else {
			w.arrive(e.from, e.to, e.message)
		}
	}
	w.now = end
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) fill(data []byte) {
	for i := range data {
		data[i] = byte(w.random.Uint32())
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func shuffled[T any](random *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}
