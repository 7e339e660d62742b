package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

const (
	numberWindow = 1024      // of a generation's bundles
	largeBatch   = 256 << 10 // bytes, beyond which a batch travels as shards
	preparePhase = 1
	stateOrdered = 1
	kindOpen     = 3
	kindAccept   = 7
	kindEmbargo  = 13
	kindLift     = 14
	kindPermit   = 18
)

// A slot is one of the raw log's, as docs/reference/formats.md lays it out.
type slot struct {
	block     int // its index
	round     uint64
	committee int
	members   []int
	named     [32]byte // the digest that the slot states
	vote      *vote    // nil unless it is ordered
	digest    [32]byte // of its batch, worked out here; zeros if it has none
	size      int      // of its batch
	bundles   []bundle // those that were not skipped
}

// A vote is what a block's endorsement says of one slot.
type vote struct {
	named          bool // its committee is among the endorsers
	phase, signers int  // those who are members of its committee
	header         [32]byte
}

type certificate struct {
	phase     int
	header    [32]byte
	endorsers uint64
	signers   []byte
}

// of takes a validator's number for its place in the fleet, which holds while none has been removed.
func (c certificate) of(s slot) *vote {
	v := &vote{named: c.endorsers>>s.committee&1 == 1, phase: c.phase, header: c.header}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(s.members))) {
		if id/8 < len(c.signers) {
			v.signers += int(c.signers[id/8] >> (id % 8) & 1)
		}
	}
	return v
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

func (c *cursor) sparse(element func()) {
	if c.u8() == 1 {
		c.list(element)
	}
}

// since gives what has been read since rest was this.
func (c *cursor) since(rest []byte) []byte { return rest[:len(rest)-len(c.rest)] }

// readSlots takes what follows the header of the last block, and that block's votes.
func (e *evidence) readSlots(body, votes []byte) error {
	const holdSize = 36
	v := &cursor{rest: votes}
	var endorsement certificate
	v.certificate() // the seal
	if v.u8() == 1 {
		endorsement = v.certificate()
	}
	c := &cursor{rest: body}
	c.list(func() { e.slots = append(e.slots, c.slot(len(e.blocks)-1, endorsement)) })
	c.list(c.tip)
	lapses := c.u32()
	c.take(lapses * holdSize)
	if e.blocks[len(e.blocks)-1].version >= 4 {
		if c.u8() == 1 { // the votes for the block before
			if c.certificate(); c.u8() == 1 {
				c.certificate()
			}
		}
		c.take(c.u32() * sha256.Size) // the ancestry
	}
	e.blocks[len(e.blocks)-1].lapses = lapses
	if c.short || v.short || len(c.rest)+len(v.rest) > 0 {
		return errors.New("it is not laid out as the formats say")
	}
	return nil
}

// tip skips one. The top bits of its generation say which of five parts follow.
func (c *cursor) tip() {
	const earlyDates, memoKeys, credited, revocations, rest = 8 + 8, 4 + 32, 32, 4 + 32, 132
	generation := c.u64()
	for i, size := range []int{earlyDates, memoKeys, credited, revocations} {
		if generation>>(63-i)&1 == 1 {
			c.take(size)
		}
	}
	if generation>>59&1 == 1 { // who is suspended, and a position
		c.take(c.u32())
		c.u64()
	}
	c.take(rest)
}

type bundleResult struct {
	skip, accounts int
	first          uint64
	rejected       []int
}

func (c *cursor) slot(block int, endorsement certificate) slot {
	s := slot{block: block, round: c.u64(), committee: c.u16()}
	state := c.u8()
	c.u32() // the view
	s.named = [32]byte(c.take(32))
	c.list(func() { s.members = append(s.members, c.u16()) })
	if state == stateOrdered {
		s.vote = endorsement.of(s)
	}
	var results []bundleResult
	c.list(func() { results = append(results, c.result()) })
	if c.u8() == 1 {
		c.batch(&s, results)
	}
	return s
}

func (c *cursor) result() (r bundleResult) {
	const withRoot = 128 // of the bundle's leaves
	if r.skip = c.u8(); r.skip == withRoot {
		c.take(32)
		r.skip = c.u8()
	}
	if r.skip == 0 {
		r.first, r.accounts = c.u64(), c.u32()
		c.sparse(func() {
			r.rejected = append(r.rejected, c.u16())
			c.u8()
		})
		c.sparse(func() { c.take(2 + 36) }) // resolutions
		c.sparse(func() { c.take(2 + 17) }) // attestations
	}
	return r
}

func (c *cursor) certificate() (read certificate) {
	c.take(2 + 8) // the committee and the term
	read.phase = c.u8()
	c.take(4 + 8) // the view and the sequence
	read.header, read.endorsers, read.signers = [32]byte(c.take(32)), c.u64(), c.take(c.u32())
	c.take(48)
	return read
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
	hashed = append(hashed, c.take(16)...) // the attendance
	s.digest, s.size = tagged("batch", hashed), len(c.since(start))
}

func (c *cursor) entry() (kind int, key, body []byte) {
	const withOptions, deadline, reference, memo, amount = 128, 2, 16, 32, 64
	first := c.u8()
	kind, key = first%withOptions, c.take(16)
	switch {
	case kind < kindOpen:
		for range 4 {
			c.varint()
		}
	case kind == kindPermit:
		for range 5 {
			c.varint()
		}
	case kind < kindAccept:
		body = c.take(c.varint())
	case kind == kindEmbargo || kind == kindLift:
		c.varint()
		c.varint()
	default:
		c.varint()
	}
	if first < withOptions {
		return kind, key, body
	}
	flags := c.u8()
	for flag := deadline; flag < reference; flag *= 2 {
		if flags&flag != 0 {
			c.varint()
		}
	}
	for flag := reference; flag <= memo; flag *= 2 {
		if flags&flag != 0 {
			c.take(c.varint())
		}
	}
	if flags&amount != 0 {
		c.varint()
	}
	return kind, key, body
}

func (c *cursor) entries(b *bundle, r bundleResult) {
	for i := range b.count {
		kind, key, body := c.entry()
		if kind == kindOpen && !slices.Contains(r.rejected, i) {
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
	writers, next, block := map[int]*turn{}, uint64(1), 0
	for i, s := range j.slots {
		next, block = next+j.lapsesIn(block, s.block), s.block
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
	next += j.lapsesIn(block, len(j.blocks))
	j.check(ruleBundles, nil, next > j.end, "the bundles end at position %d, and the log at %d", next-1, j.end)
}

// lapsesIn counts the positions that lapses take in a range of blocks.
func (e *evidence) lapsesIn(from, to int) (positions uint64) {
	for _, b := range e.blocks[from:to] {
		positions += uint64(b.lapses)
	}
	return positions
}

func (j *judge) judgeCertificate(s slot) {
	if s.vote == nil {
		j.check(ruleCertified, nil, s.size == 0, "block %d has a batch in a slot that is not ordered", s.block+1)
		return
	}
	n := j.committeeSize
	j.check(ruleCertified, nil, s.named == s.digest, "block %d names another batch than it has in round %d", s.block+1, s.round)
	want := vote{named: true, phase: preparePhase, signers: max(s.vote.signers, (n+(n-1)/3)/2+1), header: j.blocks[s.block].hash}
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
