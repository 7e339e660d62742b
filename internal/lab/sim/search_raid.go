package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// raid is one run of a plot. The network is timely and no honest validator fails, so all harm is the liars' doing.
// They start within the load, go on for as long as they keep somebody waiting, and then stop.
type raid struct {
	w         *world
	plot      *Plot
	client    *client
	processor *host
	press     *press
	verdicts

	began time.Duration
	over  bool
	// work stands for the simulator's own CPU time, in messages.
	work int

	// What the liars know, and share.
	seats      []seat // by validator
	sealLeader *machine
	digests    map[proof.Instance]canon.Hash // the latest that was proposed or voted for
	largest    *wire.Proposal
	votes      map[proof.Statement]proof.Signers
	certifies  bool // some move needs those
	listeners  []*author
	overheard  map[*Move]wire.Message
	written    map[wire.Message]bool
	heldBack   []func()
	linkFreeAt map[wire.Peer]time.Duration
}

type seat struct {
	row, column int
	leads       bool
}

const (
	workOfSignature = 12
	// A plot that has done no harm for so much work ends early. One that goes on hurting is followed until mostWork.
	usualWork = 60_000
	mostWork  = 3_000_000
	// longestRaid ends a raid that keeps everyone waiting, each within the bound.
	longestRaid = 90 * time.Second
	glance      = 50 * ms
)

// Outcome is how a plot went.
type Outcome struct {
	Result
	// Harm is the largest share of any limit that the liars used up.
	Harm float64
	Work int
	// CutShort means that it cost too much to follow to its end.
	CutShort bool
}

// Verdict names the limit or the promise that was broken, or is empty.
func (o *Outcome) Verdict() string {
	verdict, _, _ := strings.Cut(o.Failure, ":")
	if len(verdict) > 32 {
		return "safety"
	}
	return verdict
}

// Play runs a plot.
func (p *Plot) Play(options Options) Outcome {
	w := newWorld(p.Seed, p.Shape, rand.New(rand.NewPCG(p.Seed, 0x72616964)), options)
	w.result.Scenario, w.stormy, w.closing = "search", false, true // the raid offers the work
	r := &raid{
		w: w, plot: p, client: w.clients[0], seats: make([]seat, len(w.byID)),
		press:   &press{w: w, writer: w.secrets.Writer(accomplice, 1), future: w.secrets.Writer(accomplice, 998), stock: map[string][]*ledger.Bundle{}},
		digests: map[proof.Instance]canon.Hash{}, votes: map[proof.Statement]proof.Signers{}, overheard: map[*Move]wire.Message{},
		written: map[wire.Message]bool{}, linkFreeAt: map[wire.Peer]time.Duration{},
	}
	r.processor = w.addHost("accomplice", wire.Peer{Role: wire.Processor, ID: accomplice, Connection: 1}, 0)
	for _, m := range w.machines {
		m.config.TrustJournal = true // any may come to lie, and no disk is harmed
	}
	var cutShort bool
	w.guard(func() {
		if r.warmUp(); p.plant != nil {
			p.plant(w)
		}
		r.corrupt()
		if cutShort = !r.attack(); !cutShort {
			r.recover()
		}
	})
	return Outcome{Result: w.finish(), Harm: r.harm, Work: r.spent(), CutShort: cutShort}
}

func (r *raid) spent() int { return r.work + r.w.result.Messages }

func (r *raid) warmUp() {
	w := r.w
	for _, m := range w.machines {
		m.charge()
	}
	w.begin()
	w.sender.frugal = true
	r.client.start()
	for _, m := range w.machines {
		m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
			if inner := unwrapped(message); !r.written[inner] {
				r.overhear(inner)
			}
			return message
		})
	}
	r.client.offer()
	w.await("starting", func() string {
		_, begun := w.referee.model.bundles[r.press.writer.Swap.ID]
		if !begun {
			r.submitSwap()
			return "the accomplice has no generation"
		}
		return w.laggard(1) + w.unanswered()
	})
	w.calm = true
	r.offerWork()
	if r.plot.Load == Busy {
		w.runFor(4 * beat)
	}
	r.usual = median(w.result.Waits)
}

func (r *raid) submitSwap() {
	swap := r.press.writer.Swap
	round, _, leader := r.w.sender.nextSlot(swap.ID, 0)
	r.w.send(r.processor, wire.Envelope{To: wire.ToValidator(leader), Message: &wire.Submit{Round: round, Bundles: []*ledger.Bundle{swap}}})
}

// offerWork has the sender keep one bundle in play, as the bound assumes, and gives the client its transfers.
func (r *raid) offerWork() {
	w, s, pause := r.w, r.w.sender, 10*beat
	if r.plot.Load == Watched {
		pause = beat / 2
	}
	w.every(pause, func() bool {
		if len(s.pending) == 0 && !r.finished {
			s.await(s.sign())
		}
		return true
	})
	if pace := map[Load]time.Duration{Idle: 10 * beat, Busy: w.params().Round}[r.plot.Load]; pace > 0 {
		w.every(pace, func() bool {
			if len(r.client.requests) < 64 && !r.finished {
				r.client.offer()
			}
			return true
		})
	}
}

func (r *raid) corrupt() {
	w, p := r.w, r.plot
	r.look()
	r.began = w.now
	clear(w.result.Events)
	liars := r.chooseLiars()
	for _, m := range liars {
		m.faulty, m.cpu.free = true, true
		w.tracef(m.host, "begins to lie")
	}
	r.leaders = nil
	r.look()
	// The last to wrap a machine is the first to see its messages, and edits come before delays.
	for _, edits := range []bool{false, true} {
		for i := range p.Moves {
			move, players := &p.Moves[i], liars
			if move.Processor {
				players = []*machine{nil}
			}
			if edits != (move.Verb == Alter || move.Verb == Add) {
				continue
			}
			r.certifies = r.certifies || move.Kind == "Certified"
			for i, m := range players {
				a := &author{Move: move, raid: r, by: m, kind: kindNamed(move.Kind)}
				if a.play(); i == 0 && move.Overheard {
					r.listeners = append(r.listeners, a)
				}
			}
		}
	}
}

// chooseLiars takes validators in the placing's order, but for those that would be too many for their committee.
func (r *raid) chooseLiars() (liars []*machine) {
	w, at := r.w, r.w.referee.head().Epoch
	turnAtSeal := func(m *machine) int {
		order := at.Plan.Succession
		return (slices.Index(order, m.id) - slices.Index(order, at.SealLeader) + len(order)) % len(order)
	}
	turnInCommittee := func(m *machine) int {
		c := r.seats[m.id].row
		return (slices.Index(at.Plan.Committees[c].Succession, m.id) + w.shape.Size - int(at.Views[c])%w.shape.Size) % w.shape.Size
	}
	rank := map[Placing]func(*machine) int{
		SealLeaders:      turnAtSeal,
		SealSuccessors:   func(m *machine) int { return (turnAtSeal(m) + len(w.byID) - 1) % len(w.byID) },
		CommitteeLeaders: turnInCommittee,
		Bystanders:       func(m *machine) int { return -min(turnAtSeal(m), turnInCommittee(m)) },
		EveryColumn: func(m *machine) int {
			s := r.seats[m.id]
			return (s.column + (w.shape.Size-faults(w.shape.Size))*s.row) % w.shape.Size
		},
		Sources: func(m *machine) int {
			return -slices.IndexFunc(m.followers, func(f *follower) bool { return f.peer == r.client.peer })
		},
		Anywhere: func(*machine) int { return 0 },
	}[r.plot.Placing]
	all, inRow := shuffled(w.random, w.byID), map[int]int{}
	slices.SortStableFunc(all, func(a, b *machine) int { return cmp.Compare(rank(a), rank(b)) })
	for _, m := range all {
		if row := r.seats[m.id].row; len(liars) < min(r.plot.Liars, faults(len(all))) && inRow[row] < faults(w.shape.Size) {
			inRow[row]++
			liars = append(liars, m)
		}
	}
	return liars
}

// look finds out who sits and leads where, as the honest see it.
func (r *raid) look() {
	w, at := r.w, r.w.referee.head().Epoch
	var heights []uint64
	for _, m := range w.machines {
		if !m.faulty {
			heights = append(heights, m.height)
		}
	}
	r.height = median(heights)
	var sealViews []uint32
	var leaders []*machine
	for c, committee := range at.Plan.Committees {
		var views []uint32
		for _, id := range committee.Members {
			if m := w.byID[id]; !m.faulty && m.height == r.height {
				status := m.core.Status()
				views, sealViews = append(views, status.CommitteeView), append(sealViews, status.SealView)
			}
		}
		leader := committee.Leader(max(median(views), at.Views[c]))
		for column, id := range committee.Members {
			r.seats[id] = seat{c, column, id == leader}
		}
		leaders = append(leaders, w.byID[leader])
	}
	r.sealLeader = w.leaderOf(proof.Instance{Committee: proof.Fleet, Term: r.height + 1}, median(sealViews))
	r.noteLeaders(append(leaders, r.sealLeader))
}

func median[T cmp.Ordered](list []T) (middle T) {
	if len(list) > 0 {
		middle = slices.Sorted(slices.Values(list))[len(list)/2]
	}
	return middle
}

// advance runs for a moment, and returns whether somebody is being kept waiting.
func (r *raid) advance() bool {
	r.w.runFor(glance)
	r.look()
	return r.judge()
}

// attack returns false if it had to give up.
func (r *raid) attack() bool {
	w, before := r.w, r.spent()
	for troubledAt := -time.Hour; w.now < r.began+longestRaid; {
		if terms := r.terms; r.advance() {
			troubledAt = max(troubledAt, w.now)
		} else if r.terms > terms && r.plot.Load != Busy { // liars that are gaining offices may do harm yet
			troubledAt = w.now + 2*w.tenure()
		}
		if r.spent() > mostWork {
			return false
		}
		tried := w.now >= r.began+r.plot.Length || r.spent()-before > usualWork && w.now > r.began+time.Second
		if tried && (w.now > troubledAt+beat || w.now > r.began+r.plot.Length+6*w.tenure() && !r.nearsLimit()) {
			break
		}
	}
	return true
}

// recover stops the liars, and requires that they leave nothing behind.
func (r *raid) recover() {
	w := r.w
	w.tracef(nil, "THE LIARS STOP")
	r.over = true
	for _, send := range r.heldBack {
		send()
	}
	if r.plot.Load == Busy {
		r.checkScar()
	}
	r.finished = true
	for deadline := w.now + w.patience(); w.unanswered() != ""; r.advance() {
		if w.now > deadline {
			w.fail("no progress in answering: %s", w.unanswered())
		}
	}
}
