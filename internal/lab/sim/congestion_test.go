//go:build long

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// The steady load gives each slot slotBytes, which would take half of a leader's uplink if it sent them whole.
	// A full batch would then take 680 ms to send, which is far beyond the grace.
	slotBytes, bundleBytes, headroom = 300 << 10, 20 << 10, 2
	disturbance, drainLimit          = 2 * time.Second, 20 * time.Second
	// A load is flowing while no bundle has waited longer than this.
	flowing = 5 * beat
)

// load offers bundles at a steady rate, whatever becomes of them. They hold one large entry each, since it
// is their bytes that matter here.
type load struct {
	*world
	frugal  bool // see sender
	senders []*sender
	due     [][]time.Duration // by sender and number: when each bundle was offered
}

func congestible(seed uint64, frugal bool) *load {
	return congestibleOf(ledger.LatestProtocol, 7, seed, frugal)
}

func congestibleOf(protocol ledger.Protocol, size int, seed uint64, frugal bool) *load {
	// Each committee has a slot in every beat.
	shape := Shape{Committees: 4, Size: size, Round: beat / 2, Window: 16, EpochRounds: 600, BatchBytes: 2 << 20, Protocol: protocol}
	w := quietWorld(seed, shape)
	copies := shape.Size - 1 + shape.Committees - 1 // for its row and its column
	for _, m := range w.machines {
		m.uplink = &uplink{rate: headroom * copies * slotBytes * int(time.Second/beat)}
	}
	return &load{world: w, frugal: frugal}
}

// play starts the network and the load, and goes on with a test.
func (l *load) play(t *testing.T, test func()) {
	if l.guard(func() { l.start(); test() }); l.result.Failure != "" {
		t.Error(l.result.Failure)
	}
}

// connect starts the network, and waits until every processor can submit.
func (l *load) connect() {
	l.begin()
	l.senders = []*sender{l.sender}
	for p := range ledger.ProcessorID(processors - 1) {
		l.senders = append(l.senders, newSender(l.world, p+1))
	}
	for _, s := range l.senders {
		s.frugal = l.frugal
	}
	l.await("starting", func() string {
		for _, s := range l.senders {
			if !s.ready() {
				return "a generation has not begun"
			}
		}
		return l.laggard(1)
	})
	l.due = make([][]time.Duration, len(l.senders))
}

func (l *load) start() {
	l.connect()
	gap := beat * bundleBytes * processors / time.Duration(l.shape.Committees*slotBytes)
	for i := range l.senders {
		l.every(gap, func() bool { l.offer(i); return true })
	}
}

var padding = make(canon.Hex, bundleBytes)

// offer adds a bundle, and sends all that the writer's window has room for.
func (l *load) offer(i int) {
	s := l.senders[i]
	l.due[i] = append(l.due[i], l.now)
	for s.writer.Next <= uint64(len(l.due[i])) && s.writer.Next < s.oldest()+ledger.BundleWindow {
		entry := ledger.Entry{Kind: ledger.Amend, Key: ledger.KeyOf(s.writer.Next), Body: padding}
		l.referee.model.offer(s.writer.Processor, entry)
		s.await(s.writer.Bundle(entry))
	}
}

// oldest returns the number of the first bundle that is not logged.
func (s *sender) oldest() uint64 {
	if len(s.pending) > 0 {
		return s.pending[0].bundle.ID.Number
	}
	return s.writer.Next
}

// wait returns how long the oldest bundle has waited.
func (l *load) wait() (longest time.Duration) {
	for i, s := range l.senders {
		if n := s.oldest(); n <= uint64(len(l.due[i])) {
			longest = max(longest, l.now-l.due[i][n-1])
		}
	}
	return longest
}

// drain runs until the load has flowed for three seconds, and returns how long it took before it did.
func (l *load) drain(limit time.Duration) time.Duration {
	began, since := l.now, l.now
	for ; l.now-since < 3*time.Second; l.runFor(beat / 4) {
		if l.wait() > flowing {
			since = l.now
		}
		if since-began > limit {
			l.fail("the oldest bundle has waited %v, %v after the load should have begun to flow", l.wait().Round(ms), since-began)
		}
	}
	return since - began
}

var disturbances = map[string]func(*world) (remedy func()){
	"one committee is cut off": func(w *world) func() {
		s := side{}
		for _, m := range w.machines {
			s[m.host] = m.sits(1)
		}
		return w.sever(func(from, to *host, m wire.Message) bool {
			_, proposal := m.(*wire.Proposal)
			return proposal && s[from] && s[to]
		})
	},
	"nothing can be submitted": func(w *world) func() {
		return w.sever(func(from, _ *host, _ wire.Message) bool { return from.peer.Role == wire.Processor })
	},
}

// withEitherSender runs a test with a sender that keeps to the library's rules, and with one that tells whole
// committees of every overdue bundle.
func withEitherSender(t *testing.T, test func(t *testing.T, frugal bool)) {
	t.Parallel()
	for name, frugal := range map[string]bool{"frugal": true, "wasteful": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, frugal)
		})
	}
}

// With shards, the usual load takes a quarter of a leader's uplink. Here it takes more.
func TestALoadFlowsOnANarrowerUplink(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]int{"a third": 3, "half": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := congestible(0, true)
			for _, m := range l.machines {
				m.uplink.rate = m.uplink.rate * share / 4
			}
			l.play(t, func() {
				l.runFor(5 * time.Second)
				remedy := disturbances["nothing can be submitted"](l.world)
				l.runFor(disturbance)
				remedy()
				l.runFor(drainLimit)
				expected.Require(t, l.wait() <= flowing, "the oldest bundle has waited %v", l.wait().Round(ms))
			})
		})
	}
}

// Bundles grow old in a backlog, while the batches are far from the largest allowed. That is no censorship.
func TestABacklogDrainsUnderLoad(t *testing.T) { withEitherSender(t, backlogDrains) }

func backlogDrains(t *testing.T, frugal bool) {
	for name, disturb := range disturbances {
		for seed := range *seeds / 300 {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				l := congestible(seed, frugal)
				l.play(t, func() {
					l.drain(0)
					remedy := disturb(l.world)
					l.runFor(disturbance)
					if remedy(); l.wait() < disturbance*3/4 {
						l.fail("there is no backlog")
					}
					t.Logf("drained in %v", l.drain(drainLimit))
					if n := l.result.Events["censorship_suspected"]; n > 0 {
						l.fail("honest leaders were suspected of censorship %d times, with their last slot sealed", n)
					}
				})
			})
		}
	}
}

// A censor lets a slot be fenced now and then, so that the other processors' bundles make its batches count
// as full. It must still go within the rounds that the censorship bound allows one leader.
func TestAFenceDoesNotShieldACensor(t *testing.T) { withEitherSender(t, fenceShieldsNoCensor) }

func fenceShieldsNoCensor(t *testing.T, frugal bool) {
	// The slot that it lets fail can bring it down before it has censored anything. That must be rare, and the
	// seed must then show something with the next slot.
	const soonest = 10
	runs, replayed := *seeds/300, uint64(0)
	for seed := range runs {
		if censorLasts(t, seed, 20, frugal) >= soonest {
			continue
		}
		if replayed++; replayed > runs/20 || censorLasts(t, seed, 22, frugal) < soonest {
			t.Errorf("seed %d: the censor went too soon for censorship to have been the reason", seed)
		}
	}
}

// withCensor returns a load in which committee 1's leader censors processor 0 from a round on.
func withCensor(protocol ledger.Protocol, seed, from uint64, frugal bool) *load {
	l := congestibleOf(protocol, 7, seed, frugal)
	liar := l.byID[l.referee.head().Epoch.Plan.Committees[1].Leader(0)]
	liar.faulty = true
	liar.withhold(func(_ wire.Peer, m wire.Message) bool {
		p, ok := m.(*wire.Proposal)
		return ok && p.Sequence%32 == from-4
	})
	liar.ignore(func(m wire.Message) bool {
		submit, ok := m.(*wire.Submit)
		return ok && submit.Bundles[0].ID.Processor == 0 && l.referee.head().Epoch.Round >= from
	})
	return l
}

// The lane's other committee orders some of the victim's bundles. The censor must go just as soon.
func TestAStandInDoesNotShieldACensor(t *testing.T) { standInShieldsNoCensor(t, ledger.LatestProtocol) }

func TestAStandInDoesNotShieldACensorUnderProtocol3(t *testing.T) {
	standInShieldsNoCensor(t, ledger.Protocol3)
}

func standInShieldsNoCensor(t *testing.T, protocol ledger.Protocol) {
	withEitherSender(t, func(t *testing.T, frugal bool) {
		const from = 20
		stayed, longest := 0, time.Duration(0)
		for seed := range *seeds / 300 {
			l := withCensor(protocol, seed, from, frugal)
			l.play(t, func() {
				leadsFor := func(rounds uint64) bool {
					for ; l.referee.head().Epoch.Views[1] == 0; l.runFor(beat) {
						if l.referee.head().Epoch.Round > from+rounds {
							return true
						}
					}
					return false
				}
				if limit := 3*l.shape.Window + 8; leadsFor(limit) {
					stayed, longest = stayed+1, max(longest, l.wait())
				}
			})
		}
		if stayed > 0 {
			t.Errorf("the censor still leads in %d runs, where a bundle has waited %v", stayed, longest.Round(ms))
		}
	})
}

// censorLasts returns for how many rounds a leader stays that censors from a given one.
func censorLasts(t *testing.T, seed, from uint64, frugal bool) int {
	l := withCensor(ledger.LatestProtocol, seed, from, frugal)
	// The victim cannot reach the lane's other committee.
	l.sever(func(sender, to *host, m wire.Message) bool {
		_, submit := m.(*wire.Submit)
		return submit && sender.peer.Role == wire.Processor && sender.peer.ID == 0 && l.referee.head().Epoch.Round >= from &&
			l.byID[to.peer.ID].sits(3)
	})
	l.play(t, func() {
		for ; l.referee.head().Epoch.Views[1] == 0; l.runFor(beat) {
			if now := l.referee.head().Epoch.Round; now > from+3*l.shape.Window+8 {
				l.fail("seed %d: the censor still leads in round %d", seed, now)
			}
		}
	})
	lasted := int(l.referee.head().Epoch.Round - from)
	t.Logf("the censor lasted %d rounds", lasted)
	return lasted
}
