package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
)

const (
	numberWindow = 1024      // of a generation's bundles
	largeBatch   = 256 << 10 // bytes, beyond which a batch travels as shards
	commitPhase  = 2
	kindOpen     = 3
)

// A slot is one of the raw log's, as docs/formats.md lays it out.
type slot struct {
	block     int // its index
	round     uint64
	committee int
	members   []int
	vote      *vote    // nil if it was fenced
	digest    [32]byte // of its batch, worked out here; zeros if it has none
	size      int      // of its batch
	bundles   []bundle // those that were not skipped
}

// A vote is what a slot's certificate says, and how many signed it.
type vote struct {
	committee, phase, signers int
	round                     uint64
	digest                    [32]byte
}

type bundle struct {
	processor                 int
	generation, number, first uint64
	count                     int
	opened                    []opened
}

// An opened is a posted opening of an account.
type opened struct {
	key, account string
	position     uint64
	profile      [32]byte // its hash
}

// A cursor reads the canonical encoding. Once it has run short, it gives zeros.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) (data []byte) {
	if c.short = c.short || n < 0 || n > len(c.rest); c.short {
		return make([]byte, 32)
	}
	data, c.rest = c.rest[:n], c.rest[n:]
	return data
}

func (c *cursor) u8() int     { return int(c.take(1)[0]) }
func (c *cursor) u16() int    { return int(binary.BigEndian.Uint16(c.take(2))) }
func (c *cursor) u32() int    { return int(binary.BigEndian.Uint32(c.take(4))) }
func (c *cursor) u64() uint64 { return binary.BigEndian.Uint64(c.take(8)) }

func (c *cursor) varint() int {
	n, size := binary.Uvarint(c.rest)
	c.short = c.short || size == 0
	c.take(size)
	return int(n)
}

func (c *cursor) list(element func()) {
	for n := c.u32(); n > 0 && !c.short; n-- {
		element()
	}
}

// since gives what has been read since rest was this.
func (c *cursor) since(rest []byte) []byte { return rest[:len(rest)-len(c.rest)] }

// readSlots takes what follows the header of the last block.
func (e *evidence) readSlots(body []byte) error {
	const tipSize = 76
	c := &cursor{rest: body}
	c.list(func() { e.slots = append(e.slots, c.slot(len(e.blocks)-1)) })
	if c.take(c.u32() * tipSize); c.short || len(c.rest) > 0 {
		return errors.New("it is not laid out as the formats say")
	}
	return nil
}

type bundleResult struct {
	skip, accounts int
	first          uint64
	rejected       []int
}

func (c *cursor) slot(block int) slot {
	s := slot{block: block, round: c.u64(), committee: c.u16()}
	c.list(func() { s.members = append(s.members, c.u16()) })
	if c.u8() == 1 {
		s.vote = c.vote()
	}
	var results []bundleResult
	c.list(func() { results = append(results, c.result()) })
	if c.u8() == 1 {
		c.batch(&s, results)
	}
	return s
}

func (c *cursor) result() (r bundleResult) {
	if r.skip = c.u8(); r.skip == 0 {
		r.first, r.accounts = c.u64(), c.u32()
		c.list(func() {
			r.rejected = append(r.rejected, c.u16())
			c.u8()
		})
	}
	return r
}

func (c *cursor) vote() *vote {
	v := &vote{committee: c.u16()}
	c.u64() // the term
	v.phase = c.u8()
	c.u32() // the view
	v.round, v.digest = c.u64(), [32]byte(c.take(32))
	for _, seats := range c.take(c.u32()) {
		v.signers += bits.OnesCount8(seats)
	}
	c.take(48)
	return v
}

func (c *cursor) batch(s *slot, results []bundleResult) {
	start := c.rest
	c.take(8 + 8 + 2)
	c.take(c.u32() * nonceSize)
	c.short = c.u32() != len(results) || c.short
	hashed := slices.Clone(c.since(start))
	for _, r := range results {
		label := c.rest
		b := bundle{processor: c.u16(), generation: c.u64(), number: c.u64(), first: r.first}
		c.take(32 + 64)
		b.count = c.u16()
		c.take(32 + 64)
		hashed = append(hashed, c.since(label)...)
		if payload := (&cursor{rest: c.take(c.u32())}); r.skip == 0 {
			payload.entries(&b, r)
			c.short = c.short || payload.short || len(payload.rest) > 0
			s.bundles = append(s.bundles, b)
		}
	}
	s.digest, s.size = tagged("batch", hashed), len(c.since(start))
}

func (c *cursor) entries(b *bundle, r bundleResult) {
	for i := range b.count {
		kind, key := c.u8(), c.take(16)
		if kind < kindOpen {
			for range 4 {
				c.varint()
			}
		} else if body := c.take(c.varint()); kind == kindOpen && !slices.Contains(r.rejected, i) {
			b.opened = append(b.opened, opened{
				key:      transfer{Key: new(big.Int).SetBytes(key).String()}.canonical().Key,
				account:  fmt.Sprintf("%d:%d", b.processor, r.accounts+len(b.opened)),
				position: b.first + uint64(i), profile: sha256.Sum256(body),
			})
		}
	}
}

// judgeSlots holds every slot of the log to the rules on certificates, seats and bundles.
func (j *judge) judgeSlots() {
	writers, next := map[int]*turn{}, uint64(1)
	for i, s := range j.slots {
		if i > 0 {
			last := j.slots[i-1]
			inOrder := s.round > last.round || s.round == last.round && s.committee > last.committee
			j.check(ruleCertified, nil, inOrder, "slot %d of round %d follows slot %d of round %d", s.committee, s.round, last.committee, last.round)
		}
		j.judgeCertificate(s)
		for _, b := range s.bundles {
			j.check(ruleBundles, nil, b.first == next, "block %d gives position %d where %d was due", s.block+1, b.first, next)
			next = b.first + uint64(b.count)
			j.judgeBundle(b, writers)
		}
	}
	j.check(ruleBundles, nil, next > j.end, "the bundles end at position %d, and the log at %d", next-1, j.end)
}

func (j *judge) judgeCertificate(s slot) {
	if s.vote == nil {
		j.check(ruleCertified, nil, s.size == 0, "block %d has a batch in a fenced slot", s.block+1)
		return
	}
	n := j.committeeSize
	want := vote{committee: s.committee, phase: commitPhase, signers: max(s.vote.signers, (n+(n-1)/3)/2+1), round: s.round, digest: s.digest}
	j.check(ruleCertified, nil, *s.vote == want && len(s.members) == n, "block %d has %+v of %d members, where %+v was due", s.block+1, *s.vote, len(s.members), want)
	seats := map[int]bool{}
	for _, id := range s.members {
		if operator, capped := j.oneSeat[id]; capped {
			j.check(ruleSeats, nil, !seats[operator], "operator %d has two seats in committee %d, in round %d", operator, s.committee, s.round)
			seats[operator] = true
		}
	}
}

// A turn is a generation's numbers: all below low are logged, and those in above.
type turn struct {
	generation, low uint64
	above           map[uint64]bool
}

func (j *judge) judgeBundle(b bundle, writers map[int]*turn) {
	t := writers[b.processor]
	if b.number == 0 && (t == nil || b.generation > t.generation) {
		writers[b.processor] = &turn{b.generation, 1, map[uint64]bool{}}
		return
	}
	fresh := t != nil && b.generation == t.generation && b.number >= t.low && b.number < t.low+numberWindow && !t.above[b.number]
	j.check(ruleBundles, nil, fresh, "bundle %d of processor %d's generation %d, at position %d, is stale, repeated or early", b.number, b.processor, b.generation, b.first)
	if !fresh {
		return
	}
	j.widest = max(j.widest, b.number-t.low+1)
	for t.above[b.number] = true; t.above[t.low]; t.low++ {
		delete(t.above, t.low)
	}
}

// largeBatches counts those that were sealed after one position, in blocks up to another.
func (e *evidence) largeBatches(after, until uint64) (n int) {
	for _, s := range e.slots {
		if end := e.blocks[s.block].position; s.size > largeBatch && end > after && end <= until {
			n++
		}
	}
	return n
}
