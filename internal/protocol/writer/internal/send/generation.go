package send

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Tenure is how many seals a rival gets after its swap: one to hear of it, and one to log its bundles.
// Counting seals rather than time lets duelling writers both progress however slow the network is.
const Tenure = 2

// LongestTenure is how many it gets at most, if it has a backlog and the fleet is slow. A swap voids the bundles that are on
// their way, which the fleet has paid for, and the next writer's take two seals to follow. Frequent swaps would waste half of it.
const LongestTenure = 5 * Tenure

// Generation makes a Writer its processor's one writer, by a compare-and-swap in the log.
//
// A Writer holds the generation only from seeing its own swap logged. At that point every earlier bundle is either in
// the index or void for ever, and nobody else can add a key without first swapping, which voids this Writer's bundles
// in turn. So a key that is in neither the index nor the pending set is new.
type Generation struct {
	env     *env.Env
	head    *follow.Head
	routes  *Routes
	pending *pending.Set
	outbox  *Outbox

	keys   []keys.Signer // long-term keys, of which the log says which is right
	wanted bool          // by Acquire, even without work

	// signer is set from sending a swap until it loses or a later one is logged; held, from seeing it logged.
	signer *ledger.BundleSigner
	swap   *ledger.Bundle
	held   bool

	// After a rival's swap, the next waits for a height. A Writer that the rival deposed or beat then waits
	// for a random time too, so that of several such none always wins.
	lost      bool
	rivalAt   uint64 // the height of its swap
	notBelow  uint64
	notBefore time.Time

	// See reclaim.
	rivalled bool  // the last swap was another's
	busyAt   int64 // the log's time at the processor's last bundle
	reclaims int   // since this Writer last had work
}

// NewGeneration returns a Generation that is not held.
func NewGeneration(e *env.Env, h *follow.Head, r *Routes, p *pending.Set, o *Outbox) *Generation {
	return &Generation{env: e, head: h, routes: r, pending: p, outbox: o, keys: []keys.Signer{e.Config.Key}}
}

// Held reports whether the last swap that has been seen in the log is this Writer's.
func (c *Generation) Held() bool { return c.held }

// Signer returns what signs the generation's bundles, or nil unless it is held.
func (c *Generation) Signer() *ledger.BundleSigner {
	if !c.held {
		return nil
	}
	return c.signer
}

// Wanted reports whether there is a reason to hold the generation.
func (c *Generation) Wanted() bool { return c.wanted || c.pending.HasWork() }

// Acquire takes the generation without waiting for work.
func (c *Generation) Acquire() { c.wanted = !c.held }

// AddKey adds a long-term key, which is used if the log has a rotation to it.
func (c *Generation) AddKey(key keys.Signer) {
	if c.private(key.Public()) == nil {
		c.keys = append(c.keys, key)
	}
}

func (c *Generation) private(public keys.Public) keys.Signer {
	for _, key := range c.keys {
		if key.Public() == public {
			return key
		}
	}
	return nil
}

// LacksKey reports whether the present log gives the processor a long-term key that the Writer does not hold.
func (c *Generation) LacksKey() bool {
	public, joined := c.head.LongTermKey()
	return joined && c.head.Current() && c.private(public) == nil
}

// KeyBefore returns the long-term key that signs a rotation to next: the present one or, if that rotation
// has been logged already, the one that it replaced. It returns nil if neither is known.
func (c *Generation) KeyBefore(next keys.Public) keys.Signer {
	present, _ := c.head.LongTermKey()
	if present != next && c.private(present) != nil {
		return c.private(present)
	}
	i := slices.IndexFunc(c.keys, func(key keys.Signer) bool { return key.Public() == next })
	if i > 0 {
		return c.keys[i-1]
	}
	return nil
}

// Step sends a swap when there is work and the last rival has had its turn.
func (c *Generation) Step() {
	at := c.head.Cursor()
	c.env.Check(!c.held || c.swap.ID.Generation == at.Tip.Generation, "a generation that is held is the latest")
	c.wanted = c.wanted && !c.held // not sooner, or a generation that is won and lost at once would go unseen
	c.reclaim()
	if c.signer != nil || !c.Wanted() || !c.head.Current() || !c.routes.known() || at.Height < c.notBelow {
		return
	}
	if c.notBelow != 0 {
		if c.lost && at.Height <= c.notBelow+Tenure { // or the duel is over
			c.notBefore = c.env.Now.Add(c.env.Unit/2 + time.Duration(c.env.Random.Int64N(int64(2*c.env.Unit))))
		}
		c.notBelow, c.lost = 0, false
	}
	c.sendSwap()
}

// Only the last writer can vouch for the log after a blackout, and it may have been stopped. So a Writer with Config.Reclaim takes the
// generation back from one that has been quiet. It waits twice as long each time, since the other may be in use, or do the same.
const reclaimAfter, mostDoublings = time.Minute, 6

func (c *Generation) reclaim() {
	if c.held && c.pending.HasWork() {
		c.reclaims = 0
	}
	if !c.env.Config.Reclaim || !c.rivalled || !c.StandsBy() || !c.head.Current() {
		return
	}
	if quiet := time.Duration(c.head.Cursor().Time - c.busyAt); quiet >= reclaimAfter<<c.reclaims && c.LongTerm() != nil {
		c.wanted, c.reclaims = true, min(c.reclaims+1, mostDoublings)
	}
}

// Renew takes the next generation even if the present one is held. That goes on for as long as the long-term key cannot sign.
func (c *Generation) Renew() {
	if c.Acquire(); c.held {
		c.sendSwap()
	}
}

func (c *Generation) sendSwap() {
	at, config := c.head.Cursor(), &c.env.Config
	public, joined := c.head.LongTermKey()
	if !joined || !c.env.Await(c.notBefore) {
		return
	}
	longTerm := c.private(public)
	if longTerm == nil {
		if !config.OutliveKey {
			c.env.Out.Fatal = fmt.Errorf("%w: the log has %x for processor %d", env.ErrWrongKey, public, config.Processor)
		}
		return
	}
	fresh := keys.FromSeed(c.env.Secret())
	signer, swap, err := ledger.NewGeneration(config.Founding.Network, config.Processor, at.Tip.Generation+1, longTerm, fresh)
	if err != nil { // an HSM may come back
		c.env.Event("key_failed", "%v", err)
		c.notBefore = c.env.Now.Add(5 * c.env.Unit)
		return
	}
	if c.held {
		c.Resign()
	}
	c.signer, c.swap = signer, swap
	c.outbox.Send(c.swap, nil)
}

// OnSwap handles a logged swap, whoever sent it.
func (c *Generation) OnSwap(swap *ledger.Bundle) {
	c.busyAt, c.rivalled = c.head.Cursor().Time, c.signer == nil || swap.Label != c.swap.Label
	if !c.rivalled {
		c.held = true
		c.pending.Recheck()
		c.pending.Swapped()
		c.env.Event("writing", "generation %d", swap.ID.Generation)
		return
	}
	if c.held {
		c.env.Event("deposed", "another writer took generation %d", swap.ID.Generation)
	}
	c.rivalAt = c.head.Cursor().Height
	c.notBelow, c.lost = c.rivalAt+Tenure, c.lost || c.signer != nil
	if c.env.Slowness > 1 { // the rounds that were open are full of void bundles, so a backlog shows a seal later
		c.notBelow++
	}
	c.Resign()
}

// OnLogged takes the bytes of the processor's bundles in a block, and lengthens the turn of a rival that is busy.
func (c *Generation) OnLogged(bytes int) {
	if bytes > 0 {
		c.busyAt = c.head.Cursor().Time
	}
	if c.notBelow != 0 && c.env.Slowness > 1 && bytes >= UsualPayload {
		c.notBelow = min(max(c.notBelow, c.head.Cursor().Height+Tenure), c.rivalAt+LongestTenure)
	}
}

// OnRotation handles a change of the processor's long-term key, by a rotation or an amendment. A swap that the old key
// granted can no longer win. A generation that it granted must end, since whoever stole the one key may have the other.
func (c *Generation) OnRotation(next keys.Public) {
	if c.held {
		c.env.Event("deposed", "the long-term key has been replaced")
		c.wanted = c.private(next) != nil
	}
	c.Resign()
}

// Resign gives up the generation, or the swap for it. Entries in unlogged bundles go back to the queue.
// Those bundles may yet be logged, but not after the next swap, and the queue is checked then.
func (c *Generation) Resign() {
	c.signer, c.swap, c.held = nil, nil, false
	c.outbox.recall()
}
