package sim

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	library "github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// coding is the plot and the referee of a world that codes its history.
type coding struct {
	shares.Code
	w     *world
	keep  time.Duration
	whole *machine // keeps every block; it may be nil

	// Hoarders vote like the honest, so that others can be wiped. They claim their shares, and give nobody a true one.
	hoarders map[*machine]bool
	stalled  map[*machine]bool // their keepers do no work
	// lacking has those whose disks were harmed, or whose places are new, with the height from which they count as repaired if they say so.
	lacking map[*machine]uint64
	roll    map[*machine]library.Presence

	volumes []*shares.Volume
	everPut []map[*machine]bool
	// everWide has the shards of each volume that each honest validator has had at once, if it has had extra ones. Each is a bit.
	everWide map[uint64]map[*machine]uint
}

func codable(random *rand.Rand) Shape {
	grid := pick(random, [][2]int{{4, 4}, {4, 4}, {3, 6}, {5, 4}, {4, 7}}...)
	return Shape{
		Committees: grid[0], Size: grid[1], Reserves: pick(random, 0, 1, 2, 3), Window: 16, EpochRounds: pick[uint64](random, 16, 24),
		Storm: 40 * time.Second, Encoded: random.IntN(5) == 0, Protocol: pick(random, ledger.LatestProtocol, ledger.LatestProtocol, ledger.FirstProtocol),
	}
}

// codedHistory has a third of the fleet lie about its shares, while disks are wiped and rot, the fleet is amended, and power is lost.
func codedHistory(w *world) {
	c := &coding{
		w: w, keep: pick(w.random, ms, 3*time.Second), hoarders: map[*machine]bool{}, stalled: map[*machine]bool{},
		lacking: map[*machine]uint64{}, roll: map[*machine]library.Presence{}, everWide: map[uint64]map[*machine]uint{},
	}
	c.Code, _ = shares.CodeOf(w.founding.Genesis)
	if w.coding = c; w.founding.Protocol < ledger.Protocol4 {
		w.switchProtocol()
	}
	all := shuffled(w.random, w.machines)
	for _, m := range all[:faults(w.params().Seats())] {
		c.hoard(m)
	}
	if w.chance(0.2) {
		c.whole = all[len(all)-1]
	}
	for _, m := range w.machines {
		c.answerRolls(m)
	}
	harms := []fault{{"wipe", c.wipe}, {"wipe", c.wipe}, {"rot", c.rot}, {"stalled coders", c.stall}, {"client crash", clientCrash}}
	others := []fault{{"power loss", powerLoss}, {"blackout", blackout}, {"kill", kill}, {"partition", partition}, {"bad weather", badWeather}}
	for pace, kinds := range [][]fault{harms, others} {
		w.every(time.Duration(15+15*pace)*beat, func() bool {
			if w.stormy {
				w.inflict(pick(w.random, kinds...), w.between(ms, 8*beat))
			}
			return w.stormy
		})
	}
	w.reseated = true
	w.every(30*beat, func() bool { c.amend(); return w.stormy })
	w.every(beat, func() bool { c.check(); return true })
}

// codedSilence also has up to a third of the fleet, all honest, claim nothing for most of the storm.
func codedSilence(w *world) {
	codedHistory(w)
	c := w.coding
	honest := slices.DeleteFunc(shuffled(w.random, w.machines), func(m *machine) bool { return c.hoarders[m] })
	w.after(w.between(0, 6*time.Second), func() {
		for _, m := range honest[:faults(w.smallest)-w.random.IntN(3)] {
			c.stalled[m] = true
		}
		w.after(w.between(20*time.Second, 32*time.Second), func() { clear(c.stalled) })
	})
}

func (c *coding) hoard(m *machine) {
	c.hoarders[m] = true
	way := c.w.random.IntN(3)
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		switch answer := message.(type) {
		case *wire.Shard:
			return []wire.Message{nil, c.w.garble(&wire.Shard{Request: answer.Request, Data: append([]byte{1}, answer.Data...)}), &wire.Shard{Request: answer.Request}}[way]
		case *wire.Claims:
			return c.overclaim(m, answer)
		case *wire.Vouchers:
			return c.misname(m, answer)
		}
		return message
	})
}

// overclaim has the hoarders say all that the furthest honest claim says, and that everything is safe. It sometimes forges others' claims too.
func (c *coding) overclaim(by *machine, truth *wire.Claims) wire.Message {
	lie := &wire.Claims{Request: truth.Request}
	best := slices.MaxFunc(truth.Claims, func(a, b wire.Claim) int { return int(a.Volumes) - int(b.Volumes) })
	forges, topic := c.w.chance(0.2), shares.FleetOf(by.view().Books.Roster)
	if !c.w.byID[best.Validator].config.Identity.Public().Verify(best.Message(topic), best.Signature) {
		topic = shares.ExtrasTopic(topic)
	}
	for _, m := range c.w.machines {
		claim, signer := best, m
		if claim.Validator, claim.From, claim.Safe, claim.Whole = m.id, 1, 1<<50, true; !c.hoarders[m] {
			signer = by
		}
		if c.hoarders[m] || forges {
			claim.Signature = signer.config.Identity.Sign(claim.Message(topic))
			lie.Claims = append(lie.Claims, claim)
		}
	}
	return lie
}

// misname has all the hoarders that a lot has drawn vouch for a false hash of one shard.
func (c *coding) misname(by *machine, truth *wire.Vouchers) wire.Message {
	lie := &wire.Vouchers{Request: truth.Request}
	for _, t := range truth.Tallies {
		if len(t.Hashes) == 0 {
			continue
		}
		t.Hashes, t.Vouchers = slices.Clone(t.Hashes), nil
		t.Hashes[int(t.Lot[0])%len(t.Hashes)][0]++
		t.Digest = wire.DigestOf(t.Hashes)
		for seat, id := range shares.Coders(t.Lot, shares.Places(by.view().Books.Roster)) {
			if m := c.w.byID[id]; c.hoarders[m] {
				t.Vouchers = append(t.Vouchers, wire.Voucher{Seat: uint16(seat), Signature: m.config.Identity.Sign(wire.Vouched(t.Lot, t.Digest))})
			}
		}
		lie.Tallies = append(lie.Tallies, t)
		c.w.result.Events["false vouchers"]++
	}
	return lie
}

// harmable returns some honest members, as long as no more than a quarter of the fleet then wait for repair.
func (c *coding) harmable() []*machine {
	books := c.w.referee.head().Books
	victims := slices.DeleteFunc(shuffled(c.w.random, c.w.machines), func(m *machine) bool { return c.hoarders[m] || !m.up() || !books.Roster.Has(m.id) })
	victims = victims[:max(0, min(len(victims), c.w.spare(), c.w.smallest/4-len(c.lacking)))]
	for _, m := range victims {
		c.lacking[m] = c.w.referee.height() + 1
	}
	return victims
}

func (c *coding) wipe(w *world) func() {
	return w.stopping(c.harmable(), func(m *machine) {
		if m.wipe(); len(c.volumes) > 0 {
			w.note(m.host, "shares wiped", "")
		}
		m.amnesiac, m.forgotAt = true, w.referee.height()
	})
}

// rot loses or alters some shares while their validators are down.
func (c *coding) rot(w *world) func() {
	return w.stopping(c.harmable(), func(m *machine) {
		m.losePower()
		for number := range m.disk.Volumes() {
			if share := m.disk.shares[number]; w.chance(0.3) {
				m.disk.shares[number] = shares.Share{Index: share.Index, Data: make([]byte, len(share.Data)+1)}
			} else if w.chance(0.3) {
				delete(m.disk.volumes, number)
				delete(m.disk.shares, number)
			}
		}
		for _, number := range slices.Sorted(maps.Keys(m.disk.extras)) {
			if extras := m.disk.extras[number]; w.chance(0.3) {
				m.disk.extras[number] = append([]shares.Share{{Index: extras[0].Index}}, extras[1:]...)
			}
		}
		if m.disk.safe = pick(w.random, 0, m.disk.safe); m.disk.safe == 0 {
			m.disk.widened = 0
		}
	})
}

// stall leaves so few honest keepers at work that their claims and the hoarders' are about enough, but have no room.
func (c *coding) stall(w *world) func() {
	if len(c.stalled) == 0 {
		honest := slices.DeleteFunc(shuffled(w.random, w.machines), func(m *machine) bool { return c.hoarders[m] })
		for _, m := range honest[min(len(honest), c.Enough(w.smallest)-len(c.hoarders)+w.random.IntN(w.smallest/4+2)):] {
			c.stalled[m] = true
		}
		w.after(w.between(20*beat, 40*beat), func() { clear(c.stalled) })
	}
	return func() {}
}

var rollCaller = wire.Peer{Role: wire.Auditor}

func (c *coding) answerRolls(m *machine) {
	m.withhold(func(to wire.Peer, message wire.Message) bool {
		if h, ok := message.(*wire.Holdings); ok && to == rollCaller && h.Head != nil && m.core.Status().Current {
			p := library.Presence{Validator: m.id, Checkpoint: h.Head.Header.Checkpoint.Height, Archived: h.Archived, Origin: h.Origin, Shared: h.Shared}
			if c.hoarders[m] {
				p.Archived, p.Shared, p.Origin = 1<<50, 1<<50, m.keeper.Status().Origin
			}
			c.roll[m] = p
		}
		return to == rollCaller
	})
}

// amend replaces, adds or removes honest validators, if tidewater amend submit would.
func (c *coding) amend() {
	w := c.w
	clear(c.roll)
	for _, m := range w.machines {
		if m.up() {
			m.core.Receive(m.now(), rollCaller, &wire.GetHoldings{})
			m.process.stir()
		}
	}
	w.after(10*ms, func() {
		books := w.referee.head().Books
		if !w.stormy || !w.sender.ready() || w.sender.awaits(w.amending) || books.Roster.Protocol < ledger.Protocol4 {
			return
		}
		amendment, joiners := c.someChange(books.Pending)
		after, err := books.Pending.Preview(w.scheme, amendment)
		if err != nil || len(amendment.Validators) == 0 || faults(len(after.Fleet)) < w.unreliable()+len(joiners) {
			return
		}
		var present []library.Presence
		for _, id := range books.Roster.Fleet {
			if p, ok := c.roll[w.byID[id]]; ok {
				present = append(present, p)
			}
		}
		readiness := founding.Readiness{Review: &founding.Review{Before: books.Pending, After: after}}
		if err := readiness.Check(books.Roster, present); err != nil {
			w.note(nil, "amendment refused", err.Error())
			return
		}
		for _, id := range joiners {
			m := w.addMachine(id)
			c.answerRolls(m)
			w.after(w.between(0, 20*beat), m.start)
		}
		w.smallest = min(w.smallest, len(after.Fleet))
		w.submitAmendment(books.Pending, amendment)
	})
}

func (c *coding) someChange(roster *ledger.Roster) (_ *ledger.Amendment, joiners []ledger.ValidatorID) {
	var a ledger.Amendment
	for id := len(roster.Validators); id < c.w.validators() && c.w.chance(0.6); id++ {
		described, _, _ := c.w.secrets.Validator(id)
		a.Validators, joiners = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: described}), append(joiners, ledger.ValidatorID(id))
	}
	spare := len(roster.Fleet) + len(joiners) - c.w.params().Seats()
	for _, id := range shuffled(c.w.random, roster.Fleet) {
		if leaver := roster.Validators[id]; spare > 0 && !c.hoarders[c.w.byID[id]] {
			if leaver.Removed, spare = true, spare-1; c.w.chance(0.7) {
				a.Validators = append(a.Validators, ledger.Change{ID: id, Validator: leaver})
			}
		}
	}
	return &a, joiners
}

func (c *coding) sawPut(m *machine, v *shares.Volume, share shares.Share) {
	if v.Number == uint64(len(c.volumes)) {
		c.volumes, c.everPut = append(c.volumes, v), append(c.everPut, map[*machine]bool{})
	}
	if v.Hash() != c.volumes[v.Number].Hash() {
		c.w.fail("%s has coded volume %d otherwise than another", m.name, v.Number)
	}
	if m.keeper.Status().CodedByOthers > 0 {
		c.w.result.Events["coded by others"]++
	}
	if !c.hoarders[m] && len(share.Data) > 0 {
		c.everPut[v.Number][m] = true
	}
}

func (c *coding) sawExtras(m *machine, volume uint64) {
	if c.w.result.Events["extra shards"]++; c.everWide[volume] == nil {
		c.everWide[volume] = map[*machine]uint{}
	}
	if !c.hoarders[m] {
		c.everWide[volume][m] = c.trueShards(m, c.volumes[volume])
	}
}

// trueShards returns a bit for each that a disk has of a volume.
func (c *coding) trueShards(m *machine, v *shares.Volume) (set uint) {
	for _, share := range append(slices.Clip(m.disk.extras[v.Number]), m.disk.shares[v.Number]) {
		if shares.HashShard(share.Data) == v.Hashes[share.Index] {
			set |= 1 << share.Index
		}
	}
	return set
}

// outlastsAQuarter reports whether the honest that have stored extra shards could decode a volume without any quarter of the fleet.
func (c *coding) outlastsAQuarter(roster *ledger.Roster, volume uint64) bool {
	for few := range uint(1) << c.Shards {
		others := 0
		for m, set := range c.everWide[volume] {
			if roster.Has(m.id) && set&^few != 0 {
				others++
			}
		}
		if bits.OnesCount(few) < c.Needed && others <= len(roster.Fleet)/4 {
			return false
		}
	}
	return true
}

// sawDrop requires that the honest alone have stored enough shares to lose a quarter of the fleet as well.
func (c *coding) sawDrop(m *machine, span catchup.Span) {
	books := m.view().Books
	for _, roster := range []*ledger.Roster{books.Roster, books.Pending} {
		for height := span.First; height <= span.Last; {
			i := slices.IndexFunc(c.volumes, func(v *shares.Volume) bool { return v.First() <= height && height <= v.Last })
			if i < 0 {
				c.w.fail("%s drops block %d, which is not coded", m.name, height)
			}
			holders := len(slices.DeleteFunc(slices.Clone(roster.Fleet), func(id ledger.ValidatorID) bool { return !c.everPut[i][c.w.byID[id]] }))
			if holders-len(roster.Fleet)/4 <= (c.Needed-1)*(len(roster.Fleet)/c.Shards) {
				if !c.outlastsAQuarter(roster, uint64(i)) {
					c.w.fail("%s drops block %d, of which only %d honest validators of %d have stored a share", m.name, height, holders, len(roster.Fleet))
				}
				c.w.result.Events["drop on extra shards"]++
			}
			height = c.volumes[i].Last + 1
		}
	}
	if c.w.stormy {
		c.w.result.Events["drop in the storm"]++
	}
}

// check requires that the honest members of the fleet could give back every block.
func (c *coding) check() {
	books := c.w.referee.head().Books
	staying := shares.Staying(books.Roster, books.Pending)
	var honest []*machine
	for _, m := range c.w.machines {
		if books.Roster.Has(m.id) && !c.hoarders[m] {
			honest = append(honest, m)
		}
		switch {
		case !books.Roster.Has(m.id) && !books.Pending.Has(m.id):
			delete(c.lacking, m)
		case !staying[m.id]:
			c.lacking[m] = c.w.referee.height() + 8
		case m.up() && m.height >= c.lacking[m] && m.core.Status().Complete:
			delete(c.lacking, m)
		}
	}
	for _, v := range c.volumes {
		var shards uint
		for _, m := range honest {
			if bits.OnesCount(shards) < c.Needed {
				shards |= c.trueShards(m, v)
			}
		}
		for height := v.First(); height <= v.Last && bits.OnesCount(shards) < c.Needed; height++ {
			if !slices.ContainsFunc(honest, func(m *machine) bool { return m.disk.blocks[height] != nil }) {
				c.w.fail("block %d is lost: the honest have %d shards of volume %d, and no whole copy", height, bits.OnesCount(shards), v.Number)
			}
		}
	}
}

// finish requires that all repair their shares and drop the storm's blocks, and that one of them then reads the whole log.
func (c *coding) finish(height uint64) {
	w := c.w
	var members []*machine
	for _, id := range w.referee.head().Books.Pending.Fleet {
		members = append(members, w.byID[id])
	}
	w.await("dropping", func() string {
		for _, m := range members {
			if !m.up() {
				return m.name + " is down"
			}
			status := m.core.Status()
			if !status.Complete || len(m.disk.extras) > 0 || m != c.whole && status.Coded.Dropped < height || m == c.whole && m.disk.Holes() != nil {
				return fmt.Sprintf("%s has %+v, and lacks %d blocks", m.name, status.Coded, status.MissingBlocks)
			}
		}
		return ""
	})
	missing := "no answer"
	pick(w.random, members...).withBlocks(catchup.Span{First: 1, Last: height}, func(d gathered) {
		for missing = ""; height > 0; height-- {
			if _, err := d.Block(height); err != nil {
				w.fail("block %d cannot be read from shares", height)
			}
		}
	})
	w.await("reading from shares", func() string { return missing })
}
