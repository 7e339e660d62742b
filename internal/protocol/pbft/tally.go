package pbft

import (
	"cmp"
	"slices"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxStatements is how many statements one sender may have in a Tally; its oldest makes way.
const maxStatements = 2*ledger.MaxWindow + ledger.MaxCommitteeSize

// Tally adds up votes, for a leader or an aggregator. It checks only the sum, which is one pairing
// however many voted, and looks at the parts only when that fails.
type Tally struct {
	group   proof.Group
	scheme  keys.Scheme
	counts  []*count // oldest first
	index   map[proof.Statement]*count
	senders map[ledger.ValidatorID]int // parts held for each
	forgers []ledger.ValidatorID
}

type count struct {
	statement proof.Statement
	parts     []part        // at most one from each sender
	named     proof.Signers // the union of the parts
	sum       *Vote         // the last that was verified
	aged      bool
}

type part struct {
	from     ledger.ValidatorID
	vote     *Vote
	size     int
	verified bool
}

// NewTally returns an empty tally of a group's votes.
func NewTally(group proof.Group, scheme keys.Scheme) *Tally {
	return &Tally{group: group, scheme: scheme, index: map[proof.Statement]*count{}, senders: map[ledger.ValidatorID]int{}}
}

// Add takes a vote whose signers fit the group. It replaces the sender's earlier one if it names more.
func (t *Tally) Add(from ledger.ValidatorID, vote *Vote) {
	p := part{from: from, vote: vote, size: vote.Signers.Count()}
	if p.size == 0 {
		return
	}
	if t.senders[from] >= maxStatements {
		oldest := t.counts[slices.IndexFunc(t.counts, func(c *count) bool { return c.find(from) >= 0 })]
		t.remove(oldest, func(p *part) bool { return p.from == from })
	}
	c := t.index[vote.Statement]
	if c == nil {
		c = &count{statement: vote.Statement, named: proof.NewSigners(len(t.group.Members))}
		t.index[vote.Statement], t.counts = c, append(t.counts, c)
	}
	if i := c.find(from); i < 0 {
		c.parts = append(c.parts, p)
		t.senders[from]++
	} else if c.parts[i].size < p.size {
		c.parts[i] = p
	}
	unite(c.named, vote.Signers)
}

func (c *count) find(from ledger.ValidatorID) int {
	return slices.IndexFunc(c.parts, func(p part) bool { return p.from == from })
}

// disjoint picks parts that share no signer, largest first, since signatures cannot be subtracted.
func (c *count) disjoint() (chosen []*part, signers proof.Signers) {
	signers = make(proof.Signers, len(c.named))
	slices.SortStableFunc(c.parts, func(a, b part) int { return cmp.Compare(b.size, a.size) })
	for i := range c.parts {
		if !overlap(signers, c.parts[i].vote.Signers) {
			chosen = append(chosen, &c.parts[i])
			unite(signers, c.parts[i].vote.Signers)
		}
	}
	return chosen, signers
}

// Named returns how many members are said to have voted for a statement.
func (t *Tally) Named(statement proof.Statement) int {
	if c := t.index[statement]; c != nil {
		return c.named.Count()
	}
	return 0
}

// Sum returns the verified sum of the votes for a statement, or nil if fewer than threshold are good, or
// if enough is not nil and refuses them.
func (t *Tally) Sum(statement proof.Statement, threshold int, enough func(proof.Statement, proof.Signers) bool) *Vote {
	for t.Named(statement) >= threshold {
		c := t.index[statement]
		chosen, signers := c.disjoint()
		if signers.Count() < threshold || enough != nil && !enough(statement, signers) {
			return nil
		}
		if c.sum != nil && slices.Equal(c.sum.Signers, signers) { // a vote that is repeated costs no check
			return c.sum
		}
		signatures := make([]keys.VoteSignature, len(chosen))
		for i, p := range chosen {
			signatures[i] = p.vote.Signature
		}
		sum, ok := *chosen[0].vote, false
		sum.Signers = signers
		if sum.Signature, ok = t.scheme.Combine(signatures); ok && t.group.Verify(t.scheme, &sum.Certificate, 1) == nil {
			c.sum = &sum
			return c.sum
		}
		if !t.sift(c) {
			// Each part is true and their sum is not, so their keys add up to zero. Only liars can arrange that.
			// Their votes can never be used, and must not pass for votes that have come.
			t.remove(c, func(p *part) bool { return covers(signers, p.vote.Signers) })
		}
	}
	return nil
}

// sift throws out forged parts, and reports whether there were any.
func (t *Tally) sift(c *count) bool {
	before := len(t.forgers)
	for i := range c.parts {
		p := &c.parts[i]
		if p.verified = p.verified || t.group.Verify(t.scheme, &p.vote.Certificate, 1) == nil; !p.verified {
			t.forgers = append(t.forgers, p.from)
		}
	}
	t.remove(c, func(p *part) bool { return !p.verified })
	return len(t.forgers) > before
}

func (t *Tally) remove(c *count, gone func(*part) bool) {
	clear(c.named)
	c.parts = slices.DeleteFunc(c.parts, func(p part) bool {
		if !gone(&p) {
			unite(c.named, p.vote.Signers)
			return false
		}
		t.senders[p.from]--
		return true
	})
	if len(c.parts) == 0 {
		t.Drop(func(s proof.Statement) bool { return s == c.statement })
	}
}

// Heard returns the members whose votes for the matching statements can be used.
func (t *Tally) Heard(match func(proof.Statement) bool) proof.Signers {
	heard := proof.NewSigners(len(t.group.Members))
	for _, c := range t.counts {
		if match(c.statement) {
			_, signers := c.disjoint()
			unite(heard, signers)
		}
	}
	return heard
}

// Statements lists what has been voted for, oldest first.
func (t *Tally) Statements() []proof.Statement {
	statements := make([]proof.Statement, len(t.counts))
	for i, c := range t.counts {
		statements[i] = c.statement
	}
	return statements
}

// Drop forgets the votes for the matching statements.
func (t *Tally) Drop(match func(proof.Statement) bool) {
	t.counts = slices.DeleteFunc(t.counts, func(c *count) bool {
		if !match(c.statement) {
			return false
		}
		for _, p := range c.parts {
			t.senders[p.from]--
		}
		delete(t.index, c.statement)
		return true
	})
}

// Age drops the matching statements that were there at the call before.
func (t *Tally) Age(match func(proof.Statement) bool) {
	t.Drop(func(s proof.Statement) bool { return match(s) && t.index[s].aged })
	for _, c := range t.counts {
		c.aged = true
	}
}

// Forgers returns the senders whose votes have been thrown out since the last call.
func (t *Tally) Forgers() []ledger.ValidatorID {
	forgers := t.forgers
	t.forgers = nil
	return forgers
}

func unite(into, from proof.Signers) {
	for i := range into {
		into[i] |= from[i]
	}
}

func overlap(a, b proof.Signers) bool {
	for i := range a {
		if a[i]&b[i] != 0 {
			return true
		}
	}
	return false
}

func covers(all, some proof.Signers) bool {
	for i := range all {
		if some[i]&^all[i] != 0 {
			return false
		}
	}
	return true
}
