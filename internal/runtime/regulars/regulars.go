// Package regulars confirms the Ed25519 signatures of the keys that sign most: the processors' writers and the leaders.
//
// With a table for a key A, s·B − h·A is quick to work out. If its encoding is R, the signature is valid by the strict equation
// of RFC 8032, and so by ZIP-215, which accepts more. Any other signature is left to package keys. So tables change no verdict.
package regulars

import (
	"crypto/sha512"
	"maps"
	"sync"

	"filippo.io/edwards25519"

	"github.com/tidewater-ledger/tidewater/keys"
)

// A key first earns a narrow table, which pays for itself within a leader's one epoch. One that goes on signing earns a wide one.
const (
	narrowWidth = 5  // such a table takes 77 KiB, and as long to build as ten checks without it
	wideWidth   = 8  // 384 KiB, and four times as long
	baseWidth   = 11 // the base point's takes 2.3 MiB
	maxTerms    = (scalarBits+narrowWidth-1)/narrowWidth + (scalarBits+baseWidth-1)/baseWidth

	// These are how many valid signatures earn each.
	tableAfter, wideAfter = 4, 512
	// These are the least numbers of signatures between two new tables of a kind. So many cost about what building one does, which
	// bounds the cost when all writers begin together, or one keeps changing its key.
	tableGap, wideGap = 32, 128

	maxTables  = 160
	maxCounted = 4096
	// idleAfter is how many signatures of others must pass before a key can lose its table.
	idleAfter = 1 << 15
)

var baseTable = sync.OnceValue(func() *multiples { return newMultiples(edwards25519.NewGeneratorPoint(), baseWidth) })

// Tables is a keys.Shortcut.
type Tables struct {
	mu     sync.Mutex
	tables map[keys.Public]*regular
	counts map[keys.Public]int // of the valid signatures of keys without a table
	clock  uint64              // counts signatures
	// The clock at the latest new table of each kind.
	built, widened uint64
}

// New begins with no tables. Keys earn them by signing.
func New() *Tables {
	return &Tables{tables: map[keys.Public]*regular{}, counts: map[keys.Public]int{}}
}

type regular struct {
	negated *multiples // nil while it is being built
	used    uint64
	valid   int  // how many signatures the narrow one has confirmed
	wide    bool // it is, or soon will be
}

// Confirm reports, for each signature, whether a table shows it to be valid. False is no verdict.
func (r *Tables) Confirm(all []keys.Signed) []bool {
	confirmed := make([]bool, len(all))
	var sums []point
	var room [maxTerms]term
	for i := range all {
		table := r.table(all[i].Key)
		if table == nil {
			continue
		}
		var s, h edwards25519.Scalar
		if _, err := s.SetCanonicalBytes(all[i].Signature[32:]); err != nil {
			continue
		}
		text := append(make([]byte, 0, 3*32), all[i].Signature[:32]...)
		digest := sha512.Sum512(append(append(text, all[i].Key[:]...), all[i].Message[:]...))
		_, _ = h.SetUniformBytes(digest[:]) // it has the right length
		if sums == nil {
			sums = make([]point, 0, len(all)-i)
		}
		sums, confirmed[i] = sums[:len(sums)+1], true
		sums[len(sums)-1].setSum(table.appendTerms(baseTable().appendTerms(room[:0], &s), &h))
	}
	if sums == nil {
		return confirmed
	}
	makeAffine(sums)
	for i := range all {
		if confirmed[i] {
			confirmed[i], sums = sums[0].compressed() == [32]byte(all[i].Signature[:32]), sums[1:]
		}
		if confirmed[i] {
			r.build(r.promote(all[i].Key), all[i].Key, wideWidth)
		}
	}
	return confirmed
}

func (r *Tables) table(key keys.Public) *multiples {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clock++
	known := r.tables[key]
	if known == nil {
		return nil
	}
	known.used = r.clock
	return known.negated
}

// promote counts a signature that a table has confirmed, and returns its key's place if a wide table is due.
func (r *Tables) promote(key keys.Public) *regular {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.tables[key]
	if known == nil || known.wide {
		return nil
	}
	if known.valid++; known.valid < wideAfter || r.clock-r.widened < wideGap {
		return nil
	}
	known.wide, r.widened = true, r.clock
	return known
}

// Missed counts a valid signature that no table confirmed, and builds its key's table if that is due.
func (r *Tables) Missed(key keys.Public) { r.build(r.reserve(key), key, narrowWidth) }

// build fills a place, unless that is nil. Other checks go on meanwhile.
func (r *Tables) build(place *regular, key keys.Public, width int) {
	if place != nil {
		table := tableOf(key, width)
		r.mu.Lock()
		defer r.mu.Unlock()
		place.negated = table
	}
}

// tableOf returns the multiples of a key's negative, or nil if it is no point.
func tableOf(key keys.Public, width int) *multiples {
	p, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil
	}
	return newMultiples(p.Negate(p), width)
}

// reserve takes no place from a key that is in use, or too many keys would take turns to build tables that never pay.
func (r *Tables) reserve(key keys.Public) *regular {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.counts) >= maxCounted {
		clear(r.counts)
	}
	if r.counts[key]++; r.tables[key] != nil || r.counts[key] < tableAfter || r.clock-r.built < tableGap {
		return nil
	}
	delete(r.counts, key)
	r.built = r.clock
	maps.DeleteFunc(r.tables, func(_ keys.Public, known *regular) bool { return r.clock-known.used > idleAfter })
	if len(r.tables) < maxTables {
		r.tables[key] = &regular{used: r.clock}
	}
	return r.tables[key]
}
