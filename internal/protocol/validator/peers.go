package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// What each peer may spend of this validator's time in one round, and what its messages cost. An honest
// peer stays far below the allowance; over it, messages are dropped as a network might drop them.
const (
	allowance     = 1024
	costOfMessage = 8
	costOfHello   = 32
	costOfWant    = 32
)

// shunFor, in units of the seal timeout, is how long a peer that sent a forgery goes unheard.
const shunFor = 30

// peers is what this validator has learnt about others. All of it is hints that only save time.
type peers struct {
	down    map[ledger.ValidatorID]bool      // the connection broke, and nothing has come since
	poor    map[ledger.ValidatorID]time.Time // until when it is avoided as a source or aggregator
	shunned map[ledger.ValidatorID]time.Time // until when
	spent   map[wire.Peer]int
	refill  time.Time
}

func newPeers() peers {
	return peers{
		down: map[ledger.ValidatorID]bool{}, poor: map[ledger.ValidatorID]time.Time{},
		shunned: map[ledger.ValidatorID]time.Time{}, spent: map[wire.Peer]int{},
	}
}

// admit decides whether to look at a validator's message at all.
func (v *Validator) admit(from ledger.ValidatorID, m wire.Message) bool {
	if from == v.Self {
		return true
	}
	v.setDown(from, false)
	if v.now.Before(v.peers.shunned[from]) {
		return false
	}
	cost := costOfMessage
	switch m.(type) {
	case *wire.Submit, *wire.Found, *wire.Blocks: // cheap unless they are of use
		return true
	case *wire.Want, *wire.Status:
		cost = costOfWant
	}
	return v.afford(wire.ToValidator(from), cost)
}

func (v *Validator) afford(peer wire.Peer, cost int) bool {
	if !v.now.Before(v.peers.refill) {
		clear(v.peers.spent)
		v.peers.refill = v.now.Add(min(v.params.Round, 200*time.Millisecond))
	}
	peer.Connection = 0
	v.peers.spent[peer] += cost
	return v.peers.spent[peer] <= allowance
}

func (v *Validator) shun(id ledger.ValidatorID, why error) {
	if id != v.Self {
		v.peers.shunned[id] = v.after(shunFor * v.Timing.Seal)
		v.spread.review = true
		v.event("peer_shunned", "validator %d: %v", id, why)
	}
}

func (v *Validator) shunForgers(forgers []ledger.ValidatorID) {
	for _, id := range forgers {
		v.shun(id, proof.ErrInvalid)
	}
}

func (v *Validator) setDown(id ledger.ValidatorID, down bool) {
	if id != v.Self && v.peers.down[id] != down {
		v.peers.down[id], v.spread.review = down, true
	}
}

// gone reports whether nothing can be expected from a validator for now.
func (v *Validator) gone(id ledger.ValidatorID) bool {
	return v.peers.down[id] || v.now.Before(v.peers.shunned[id])
}

// serves reports whether a validator is fit to be a source or aggregator.
func (v *Validator) serves(id ledger.ValidatorID) bool {
	return !v.gone(id) && !v.now.Before(v.peers.poor[id])
}

// distrust avoids a validator as a source or aggregator for about two epochs.
func (v *Validator) distrust(id ledger.ValidatorID) {
	v.peers.poor[id] = v.now.Add(2 * time.Duration(v.params.EpochRounds) * v.params.Round)
}

// nearby reports whether a validator is in this one's region.
func (v *Validator) nearby(id ledger.ValidatorID) bool {
	validators := v.state.Roster().Validators
	return int(v.Self) < len(validators) && validators[id].Region == validators[v.Self].Region
}

// choose picks one of some other validators at random, preferring those that are reachable, then those
// that have served well, then those in this region. With no other to pick, it returns this validator.
func (v *Validator) choose(among []ledger.ValidatorID, except ...ledger.ValidatorID) ledger.ValidatorID {
	best, bestScore := v.Self, uint32(0)
	for _, id := range among {
		score := 1 + v.random.Uint32()>>8
		for bit, good := range [...]bool{
			v.nearby(id), !v.now.Before(v.peers.poor[id]), !v.gone(id), !slices.Contains(except, id),
		} {
			if good {
				score |= 1 << (26 + bit)
			}
		}
		if id != v.Self && score > bestScore {
			best, bestScore = id, score
		}
	}
	return best
}

// subject returns the instance that a message belongs to, and the round if it is about one slot.
func subject(m wire.Message) (instance proof.Instance, round uint64, ok bool) {
	switch m := m.(type) {
	case *wire.Proposal:
		return m.Instance, m.Sequence, true
	case *wire.Vote:
		return m.Instance, m.Sequence, true
	case *wire.Certified:
		return m.Instance, m.Sequence, true
	case *wire.NewView:
		return m.Instance, 0, true
	case *wire.Behind:
		return m.Instance, 0, true
	case *wire.Preview:
		if len(m.Certificates) > 0 {
			return proof.Instance{Term: m.Certificates[0].Term}, m.Certificates[0].Sequence, true
		}
	case *wire.Subscribe:
		return proof.Instance{Term: m.Epoch}, 0, true
	case *wire.Draft:
		return proof.Instance{Committee: proof.Fleet, Term: m.Header.Height}, 0, true
	case *wire.Relay:
		return subject(m.Inner)
	}
	return proof.Instance{}, 0, false
}

// timely reports whether a message is for the present. One for the future is kept until then.
func (v *Validator) timely(from ledger.ValidatorID, m wire.Message, instance proof.Instance, round uint64) bool {
	if instance.Committee != proof.Fleet {
		epoch := v.plan().Epoch
		if instance.Term > epoch || instance.Term == epoch && round > v.state.Horizon() {
			v.postpone(from, m)
			return false
		}
		return instance.Term == epoch && int(instance.Committee) < len(v.plan().Committees) &&
			(round == 0 || round > v.sealedRound()) && v.state.Roster().Has(from)
	}
	switch height := v.state.Height() + 1; {
	case instance.Term > height:
		v.postpone(from, m)
		v.onFutureSeal(from, m)
	case instance.Term < height:
		v.onPastSeal(from, m)
	default:
		return v.state.Roster().Has(from)
	}
	return false
}

// Bounds on messages kept for later. Over a bound, the oldest goes of those whose senders hold at least
// an even share. It is fetched again if needed.
const (
	maxEarly        = 4096
	maxEarlyBytes   = 32 << 20
	maxEarlyPerPeer = 32
)

type early struct {
	queue []postponed
	size  int
	held  map[ledger.ValidatorID]holding
	stale bool // the height or a view has changed since they were last tried
}

type holding struct{ count, size int }

type postponed struct {
	from    ledger.ValidatorID
	message wire.Message
	size    int
}

func (v *Validator) postpone(from ledger.ValidatorID, m wire.Message) {
	e, p := &v.early, postponed{from, m, weight(m)}
	if e.held == nil {
		e.held = map[ledger.ValidatorID]holding{}
	}
	e.queue = append(e.queue, p)
	e.account(p, 1)
	if e.held[from].count > maxEarlyPerPeer {
		e.dropOldest(func(p postponed) bool { return p.from == from })
	}
	for len(e.queue) > maxEarly {
		e.dropOldest(func(p postponed) bool { return e.held[p.from].count*len(e.held) >= len(e.queue) })
	}
	for e.size > maxEarlyBytes {
		e.dropOldest(func(p postponed) bool { return e.held[p.from].size*len(e.held) >= e.size })
	}
}

func (e *early) dropOldest(match func(postponed) bool) {
	i := slices.IndexFunc(e.queue, match)
	e.account(e.queue[i], -1)
	e.queue = slices.Delete(e.queue, i, i+1)
}

func (e *early) account(p postponed, sign int) {
	h := e.held[p.from]
	h.count, h.size, e.size = h.count+sign, h.size+sign*p.size, e.size+sign*p.size
	if e.held[p.from] = h; h.count == 0 {
		delete(e.held, p.from)
	}
}

// weight estimates the memory that a message holds.
func weight(m wire.Message) int {
	const certificate = 768
	switch m := m.(type) {
	case *wire.Proposal:
		return 2*certificate + m.Size()
	case *wire.Draft:
		return certificate * (1 + len(m.Certificates))
	case *wire.Preview:
		return certificate * (1 + len(m.Certificates))
	case *wire.Vote:
		return certificate * (1 + len(m.Prepared))
	case *wire.NewView:
		size := certificate
		for i := range m.Reports {
			size += certificate * (1 + len(m.Reports[i].Prepared))
		}
		return size
	case *wire.Relay:
		return weight(m.Inner)
	}
	return certificate
}

// retryEarly handles again the messages that came too soon, if the present has moved.
func (v *Validator) retryEarly() {
	if !v.early.stale {
		return
	}
	queue := v.early.queue
	v.early = early{}
	for _, p := range queue {
		if !v.now.Before(v.peers.shunned[p.from]) {
			v.fromValidator(p.from, p.message)
		}
	}
	v.wake(v.now)
}
