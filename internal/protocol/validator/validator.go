// Package validator is the protocol of one validator: it orders batches in its committee, spreads and
// merges everyone's, seals them with the fleet, and catches up. ARCHITECTURE.md gives the rules.
//
// It is pure: messages and the time come in, Effects go out, and it owns no socket, disk, goroutine or
// clock. Receive only records what has arrived. Step then looks at the whole state and does whatever
// has become possible, so the order in which things arrive needs no cases of its own.
//
// A transfer passes through the files in this order: pool, order, spread, certificates, compose,
// validate, seal and commit. The rest stand beside that path:
//
//   - in the committee: lane (its messages and views), questions, room, shards, forward, censorship and nonces;
//   - in the fleet: tree and relay carry the seal's votes, anticipate works ahead of a header, and fetch
//     gets what did not come;
//   - in both: grid and peers say who is where, clock and stagger when a round begins, and conduct and
//     patience which leader must go;
//   - sync and rejoin, for a validator that is behind or has just started; and reads.
package validator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Validator is one validator's protocol. It is not safe for concurrent use.
type Validator struct {
	Config
	state   *chain.State
	params  ledger.Params
	network canon.Hash
	voteKey keys.VoteKey
	random  *rand.Rand

	now      time.Time
	deadline time.Time
	out      Effects
	yielded  bool // the last Step put off its heavy work

	// These last as long as the process.
	peers       peers
	early       early
	pool        pool
	room        room
	clock       clock
	stagger     stagger
	sync        syncer
	rejoin      rejoin
	hails       []asked // as the seal's leader, oldest first
	reads       []read
	readsRest   time.Time // before which only reads that cost nothing are answered
	conduct     conduct
	patience    patience
	wavePhase   []time.Duration
	heldSeal    *proof.Certificate
	passedDraft uint64
	// These start afresh with each epoch.
	grid   grid
	spread spread
	lane   *lane // nil without a seat
	// This starts afresh with each height.
	seal *sealer
}

// New starts a validator on a state, which it takes over, and on what its journal held.
func New(now time.Time, config Config, state *chain.State, recovered wal.Live) *Validator {
	v := &Validator{
		Config: config, state: state, params: state.Params(), network: state.Roster().Network, now: now,
		random: rand.New(rand.NewChaCha8(canon.Sum("peers", config.Nonce[:]))),
		peers:  newPeers(), pool: newPool(), voteKey: config.Voter.Key(), patience: patience{usual: config.Timing},
	}
	v.room = room{estimate: int(v.params.BatchBytes), strain: make([]int, v.params.Committees)}
	v.startRejoin(recovered)
	v.beginEpoch()
	v.beginHeight()
	return v
}

// Receive handles a message from an authenticated peer. It ignores those that are served from disk:
// GetBlocks, Follow, GetReceipt and the requests for checkpoints.
func (v *Validator) Receive(now time.Time, from wire.Peer, m wire.Message) {
	v.now = now
	if v.out.Fatal != nil {
		return
	}
	if from.Role != wire.Validator {
		v.fromClient(from, m)
	} else if id := ledger.ValidatorID(from.ID); v.admit(id, m) {
		v.fromValidator(id, m)
	}
}

func (v *Validator) fromClient(from wire.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Submit:
		v.onSubmit(from, m)
	case *wire.Hello:
		if v.afford(from, costOfHello) {
			v.orderNonce(from, m)
		}
	case *wire.GetBalances:
		v.onRead(from, m)
	}
}

func (v *Validator) fromValidator(from ledger.ValidatorID, m wire.Message) {
	if instance, round, ok := subject(m); ok && !v.timely(from, m, instance, round) {
		return
	}
	var err error
	switch m := m.(type) {
	case *wire.Proposal:
		err = v.onProposal(from, m)
	case *wire.Relay:
		err = v.onSealMessage(from, m.Inner, true)
	case *wire.Draft, *wire.Certified, *wire.NewView, *wire.Vote, *wire.Behind:
		if instance, _, _ := subject(m); instance.Committee == proof.Fleet {
			err = v.onSealMessage(from, m, false)
		} else {
			err = v.onCommitteeMessage(from, instance, m)
		}
	case *wire.Preview:
		v.onPreview(from, m)
	case *wire.Want:
		v.onWant(from, m)
	case *wire.Found:
		v.onFound(from, m)
	case *wire.Subscribe:
		v.onSubscribe(from, m)
	case *wire.Submit:
		v.onSubmit(wire.ToValidator(from), m)
	case *wire.Hello:
		v.onHello(from, m)
	case *wire.Hail:
		v.onHail(from, m)
	case *wire.Status:
		err = v.onStatus(from, m)
	case *wire.Blocks:
		v.onBlocks(from, m)
	case *wire.Refusal:
		v.onRefusal(from, m)
	}
	if err != nil {
		v.shun(from, fmt.Errorf("%s: %w", wire.Name(m), err))
	}
}

// Link is a hint that the connection to a validator has just been made, or has broken or been refused.
func (v *Validator) Link(now time.Time, peer ledger.ValidatorID, up bool) {
	v.now = now
	v.setDown(peer, !up)
}

// Step acts on the inputs so far and on the time. Call it after one or more inputs, and at the deadline
// that it last returned, which may be now.
func (v *Validator) Step(now time.Time) (effects Effects, deadline time.Time) {
	v.noticeLag(now)
	v.now, v.deadline = now, now.Add(v.Timing.Heartbeat)
	if v.out.Fatal != nil {
		return Effects{Fatal: v.out.Fatal}, v.deadline
	}
	v.stepRejoin()
	v.stepClock()
	v.stepOrder()
	v.stepSpread()
	v.stepTree()
	if !v.yield() {
		v.stepSeal()
		v.stepSync()
	}
	v.stepFetch()
	v.stepReads()
	effects, v.out = v.out, Effects{Fatal: v.out.Fatal}
	return effects, v.deadline
}

// yield lets waiting messages leave before this validator spends milliseconds on a block, since whole
// rows wait for what it passes on. It never yields twice in a row.
func (v *Validator) yield() bool {
	if v.yielded = !v.yielded && len(v.out.Send)+len(v.out.Cast) > 0; v.yielded {
		v.wake(v.now)
	}
	return v.yielded
}

// wake asks for a Step at time t, unless t is zero.
func (v *Validator) wake(t time.Time) {
	if !t.IsZero() && t.Before(v.deadline) {
		v.deadline = t
	}
}

// reached reports whether time t has come, and if not, asks for a Step when it does.
func (v *Validator) reached(t time.Time) bool {
	if v.now.Before(t) {
		v.wake(t)
		return false
	}
	return true
}

// after returns the time d from now, and asks for a Step then.
func (v *Validator) after(d time.Duration) time.Time {
	v.wake(v.now.Add(d))
	return v.now.Add(d)
}

func latest(t time.Time, others ...time.Time) time.Time {
	for _, other := range others {
		if other.After(t) {
			t = other
		}
	}
	return t
}

func (v *Validator) send(to ledger.ValidatorID, m wire.Message) {
	if to != v.Self {
		v.reply(wire.ToValidator(to), m)
	}
}

func (v *Validator) reply(to wire.Peer, m wire.Message) {
	v.out.Send = append(v.out.Send, wire.Envelope{To: to, Message: m})
}

// cast sends a message once everything saved so far is on disk.
func (v *Validator) cast(to ledger.ValidatorID, m wire.Message) {
	v.out.Cast = append(v.out.Cast, wire.Envelope{To: wire.ToValidator(to), Message: m})
}

func (v *Validator) save(record wal.Record) { v.out.Save = append(v.out.Save, record) }

func (v *Validator) event(kind, format string, args ...any) {
	v.out.Events = append(v.out.Events, Event{kind, fmt.Sprintf(format, args...)})
}

// newReplica starts this validator's part in an instance, bound by any votes that its journal holds.
func (v *Validator) newReplica(config pbft.Config, base uint64) *pbft.Replica {
	config.Self, config.Skip, config.Scheme, config.Voter = v.Self, v.Timing.Skip, v.Scheme, v.Voter
	return pbft.New(config, base, v.rejoin.recovered.Promises(config.Instance))
}

// drain journals a replica's promises and returns the rest of its output.
func (v *Validator) drain(r *pbft.Replica) pbft.Output {
	out := r.Drain()
	for _, statement := range out.Accepted {
		v.save(&wal.Accepted{Statement: statement})
	}
	for _, certificate := range out.Prepared {
		v.save(&wal.Prepared{Certificate: *certificate})
	}
	for _, statement := range out.Entered {
		v.save(&wal.Entered{Statement: statement})
	}
	v.shunForgers(out.Forgers)
	return out
}

// tellView brings a member that is in an older view into this validator's.
func (v *Validator) tellView(to ledger.ValidatorID, r *pbft.Replica) {
	if newView, summons := r.ViewProof(); newView != nil {
		v.send(to, &wire.NewView{NewView: *newView})
	} else if summons != nil {
		v.send(to, &wire.Certified{Certificate: *summons})
	}
}

func (v *Validator) sealedRound() uint64 { return v.state.Epoch().Round }

func (v *Validator) plan() *proof.Plan { return v.state.Epoch().Plan }

// Status describes the validator.
func (v *Validator) Status() Status {
	s := Status{
		Position: v.state.Books().Position, Height: v.state.Height(), Round: v.sealedRound(), Epoch: v.plan().Epoch,
		Committee: -1, LeadsSeal: v.seal.replica.Leading(), Voting: v.seal.replica.Voting, Current: v.rejoin.current,
		SealView: v.seal.view, KnownHeight: max(v.sync.known, v.state.Height()), PooledBytes: v.pool.size, Awaited: []int{},
	}
	if l := v.lane; l != nil {
		s.Committee, s.CommitteeView = int(l.committee), l.view
		s.LeadsCommittee, s.Voting = l.replica.Leading(), s.Voting && l.replica.Voting
	}
	if next := v.sealedRound() + 1; v.clock.last >= next {
		for c, slot := range v.spread.round(next).slots {
			if len(slot.offers) == 0 && ledger.OnTurn(c, next) && !v.plan().Committees[c].Benched {
				s.Awaited = append(s.Awaited, c)
			}
		}
	}
	return s
}
