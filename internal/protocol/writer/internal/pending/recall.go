package pending

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// MaxRecalled bounds the keys of one Recall.
	MaxRecalled = ledger.MaxChain
	// maxRecalls bounds those that are kept, finished or not.
	maxRecalls = 512
)

// Recall is what the log itself has shown of a few keys with one date, which the index may have forgotten.
//
// Its records are all that those keys have up to the height through. The index has all after its floor. So while the
// floor is no higher than that height, a key that neither has is not logged. After that, the blocks between must be read too.
type Recall struct {
	date    int64
	keys    []ledger.Key
	records []env.Record
	through uint64

	// Wanted says that it is not finished. Such a one is not pushed out by others.
	Wanted bool
}

// Recall returns the Recall of some keys, as one that is Wanted. It goes on from what an earlier one of the same keys found.
func (k *Keys) Recall(keys []ledger.Key) (*Recall, error) {
	if len(keys) == 0 || len(keys) > MaxRecalled {
		return nil, fmt.Errorf("%w: from 1 to %d keys can be recalled", env.ErrInvalid, MaxRecalled)
	}
	date, _ := keys[0].Date()
	for _, key := range keys {
		if own, dated := key.Date(); !dated || own != date {
			return nil, fmt.Errorf("%w: keys that are recalled together must have one date", env.ErrInvalid)
		}
	}
	r := &Recall{date: date, keys: slices.Clone(keys)}
	i := slices.IndexFunc(k.recalls, func(old *Recall) bool { return slices.Equal(old.keys, keys) })
	if i >= 0 {
		r = k.recalls[i]
	} else if len(k.recalls) == maxRecalls {
		if i = slices.IndexFunc(k.recalls, func(old *Recall) bool { return !old.Wanted }); i < 0 {
			return nil, env.ErrOverloaded
		}
	}
	if i >= 0 {
		k.recalls = slices.Delete(k.recalls, i, i+1)
	}
	r.Wanted, k.recalls = true, append(k.recalls, r)
	return r, nil
}

// Date returns that of the keys.
func (r *Recall) Date() int64 { return r.date }

// Through returns the height up to which no block need be read again.
func (r *Recall) Through() uint64 { return r.through }

// Note takes in an entry of the processor's own, from a block that is known to be of the log.
func (r *Recall) Note(record *env.Record) {
	if slices.Contains(r.keys, record.Key) && r.index(record.Key) < 0 {
		r.records = append(r.records, *record)
	}
}

// EndsAt reports whether none of the keys can be in a block or before it, by the first rule of logged.go.
func (r *Recall) EndsAt(u *proof.Update) bool {
	return r.date >= u.Header.Time+int64(ledger.KeyLead) && !u.Tip.Ahead.Meets(r.date, r.date)
}

// Finish records that every block up to a height has been noted, or cannot have any of the keys.
func (r *Recall) Finish(height uint64) { r.through = max(r.through, height) }

func (r *Recall) index(key ledger.Key) int {
	return slices.IndexFunc(r.records, func(record env.Record) bool { return record.Key == key })
}

// findRecalled is Find for a key that the index lacks, and may have forgotten.
func (k *Keys) findRecalled(key ledger.Key) (record env.Record, found bool) {
	date, _ := key.Date()
	for _, r := range k.recalls {
		if r.date != date || !slices.Contains(r.keys, key) {
			continue
		}
		if i := r.index(key); i >= 0 {
			return r.records[i], true
		}
		if r.through > 0 && r.through >= k.index.Floor().Height {
			return env.Record{}, false
		}
	}
	return env.ForgottenRecord(key), true
}
