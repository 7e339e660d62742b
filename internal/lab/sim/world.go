package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Shape is the network that a run starts with.
type Shape struct {
	Committees, Size, Reserves int
	Operators                  int // Size if zero
	Computers                  int // that the validators of each region share; if zero, each has its own
	Window, EpochRounds        uint64
	OpenHolds, HoldSeconds     uint32        // each processor's quota; the usual one if zero
	BatchBytes                 uint32        // 256 KiB if zero
	BatchWork                  uint32        // each processor's quota; the usual one if zero
	Round                      time.Duration // the usual one if zero; faults and clients keep their pace whatever it is
	Storm                      time.Duration
	Eve                        time.Duration   // how long before a midnight it begins
	BLS                        bool            // real vote signatures
	Encoded                    bool            // messages go through their encoding, and not by pointer
	Protocol                   ledger.Protocol // to begin with; the latest if zero
}

func (s Shape) String() string {
	text := fmt.Sprintf("%dx%d+%d, window %d, epochs of %d", s.Committees, s.Size, s.Reserves, s.Window, s.EpochRounds)
	if s.Round != 0 {
		text += fmt.Sprint(", rounds of ", s.Round)
	}
	if s.Computers > 0 {
		text += fmt.Sprintf(", %d computers a region", s.Computers)
	}
	if s.Protocol != 0 {
		text += fmt.Sprint(", protocol ", s.Protocol)
	}
	if s.BLS {
		text += ", BLS"
	}
	if s.Encoded {
		text += ", encoded"
	}
	return text
}

const (
	// beat is the pace of faults and clients, and the unit of their times. It is four of the usual rounds.
	beat       = 200 * ms
	processors = 3
	// newcomers is how many validators amendments may add in one run.
	newcomers = 4
)

// world is one run.
type world struct {
	network
	shape     Shape
	random    *rand.Rand
	now       time.Duration
	agenda    agenda
	secrets   *testnet.Network
	founding  *ledger.Roster
	scheme    keys.Scheme
	machines  []*machine
	byID      []*machine // without twins
	clients   []*client
	sender    *sender
	authority *sender    // nil unless the world is governed
	coalition *coalition // nil unless liars collude
	coding    *coding    // nil unless history is coded
	referee   *referee
	result    Result

	stormy  bool          // until the healing
	calm    bool          // once every honest validator votes again
	mayHalt bool          // the storm is beyond what progress is promised for
	closing bool          // once no more work is offered
	remedy  []func()      // undoes each fault of the storm
	fsync   time.Duration // the longest that one takes
	probing time.Duration // when validators next notice changed links

	drawsOptions bool      // those of its clients that change nothing that the referee expects; options.go draws the others
	datesKeys    bool      // as a horizon requires
	soundArchive *machine  // nil unless validators prune
	onConfig     func(any) // if not nil, it sees the configuration of each process that starts

	// spareKeys are the long-term keys that amendments may give the clients' processors, in turn.
	spareKeys map[ledger.ProcessorID][]*keys.Private

	orders   func() []ledger.Entry        // if not nil, it adds to each of the authority's bundles
	numbers  uint32                       // the last given to a request or a connection
	reseated bool                         // amendments add and remove validators, and count on being the only ones
	amending *ledger.Bundle               // holds the latest amendment
	onWrite  func(*machine, []wal.Record) // if not nil, it sees each write to a journal
	onResume func(*machine)               // the same for each validator that resumes
	watching []ledger.ProcessorID         // those with a gateway that only follows the log, and never fails
	smallest int                          // the fewest validators that the fleet has had, or may come to have

	trace         io.Writer
	traceMessages bool
}

func newWorld(seed uint64, shape Shape, random *rand.Rand, options Options) *world {
	secrets := testnet.New(testnet.Shape{
		Seed: seed, Committees: shape.Committees, Size: shape.Size, Reserves: shape.Reserves, Regions: len(oneWay),
		Operators: shape.Operators, Processors: processors, EpochRounds: shape.EpochRounds, BLS: shape.BLS, Protocol: shape.Protocol,
		Edit: func(g *ledger.Genesis) {
			g.Params.Window, g.Params.CheckpointEpochs, g.Params.BatchBytes = shape.Window, 1+seed%2, cmp.Or(shape.BatchBytes, 256<<10)
			g.Params.Round = cmp.Or(shape.Round, ledger.DefaultRound)
			g.Quota = ledger.DefaultQuota(g.Params)
			g.Quota.OpenHolds = cmp.Or(shape.OpenHolds, g.Quota.OpenHolds)
			g.Quota.BatchWork = cmp.Or(shape.BatchWork, g.Quota.BatchWork)
			g.Quota.HoldSeconds = cmp.Or(shape.HoldSeconds, g.Quota.HoldSeconds)
			house(g.Validators, shape.Computers)
		},
	})
	w := &world{
		network: network{byPeer: map[wire.Peer][]*host{}},
		shape:   shape, random: random, secrets: secrets, founding: secrets.Roster, scheme: secrets.Scheme,
		result: Result{Seed: seed, Shape: shape, Events: map[string]int{}},
		stormy: true, fsync: 4 * ms, trace: options.Trace, traceMessages: options.Messages,
	}
	w.smallest = len(w.founding.Fleet)
	w.referee = newReferee(w)
	for _, id := range w.founding.Fleet {
		w.addMachine(id)
	}
	w.addClient(1)
	w.watching = []ledger.ProcessorID{2}
	return w
}

// house gives validators their addresses, from which the protocol tells who shares a computer.
func house(validators []ledger.Validator, computers int) {
	inRegion := map[string]int{}
	for i := range validators {
		v := &validators[i]
		computer := inRegion[v.Region]
		inRegion[v.Region]++
		if computers > 0 {
			computer %= computers
		}
		v.Address = fmt.Sprintf("computer-%d.%s:%d", computer, v.Region, 20000+i)
	}
}

func (w *world) params() *ledger.Params { return &w.founding.Genesis.Params }

// begin starts the validators, not quite together, and the clients.
func (w *world) begin() {
	w.tracef(nil, "seed %d: %s, %v", w.result.Seed, w.result.Scenario, w.shape)
	w.tracePlan(w.referee.head().Epoch.Plan)
	for _, m := range w.machines {
		w.after(w.between(0, 50*ms), m.start)
	}
	for _, c := range w.clients {
		w.after(w.between(0, 5*beat), c.start)
	}
	w.sender = newSender(w, 0)
}

func (w *world) validators() int { return len(w.founding.Validators) + newcomers }

func (w *world) lies(h *host) bool {
	return h.peer.Role == wire.Validator && w.byID[h.peer.ID].faulty
}

func (w *world) faultyAmong(ids []ledger.ValidatorID) (n int) {
	for _, id := range ids {
		if w.byID[id].faulty {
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
		switch w.now, e = w.agenda.pop(); {
		case e.action != nil:
			e.action()
		case e.wake != nil:
			e.wake.onWake()
		default:
			w.arrive(e.from, e.to, e.message)
		}
	}
	w.now = end
}

// note counts an event.
func (w *world) note(h *host, kind, detail string) {
	w.result.Events[kind]++
	if w.trace != nil {
		w.tracef(h, "%s: %s", kind, detail)
	}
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
