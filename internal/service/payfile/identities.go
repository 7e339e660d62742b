package payfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Results do not show the identifiers of a row that has no key. So next month's row can look just like one that was rejected, and an edit can
// hide that row. A file beside them says whose each rejection was. Whatever it lacks is still recognised by its looks.

const identitiesSuffix = ".ids"

// identities has those of the rows that were turned down at each position. No position is used twice, even after a restart order.
// A refusal that came without one is under the stepOf its run, both by its identity and by its looks.
// There may be millions of those, so each list is sorted.
type identities map[uint64][]ledger.Key

func compareKeys(a, b ledger.Key) int { return bytes.Compare(a[:], b[:]) }

func (all identities) has(position uint64, identity ledger.Key) bool {
	_, found := slices.BinarySearchFunc(all[position], identity, compareKeys)
	return found
}

// stepOf returns a position that no entry has, and that is the same from one order until the next.
func stepOf(position uint64) uint64 { return position - position%ledger.PositionStep }

// isRecent reports whether a refusal without a position is known to have come since the last order, and none like it before.
func (all identities) isRecent(r *record, now uint64, earlier map[ledger.Key]record) bool {
	return r.looks != (ledger.Key{}) && earlier[r.looks].status == "" && all.has(stepOf(now), r.looks)
}

func appendIdentity(text []byte, position uint64, identity ledger.Key) []byte {
	line := fmt.Appendf(nil, "%d %x", position, identity[:])
	return fmt.Appendf(text, "%s %08x\n", line, crc32.ChecksumIEEE(line))
}

// read adds the sound lines of the file beside some results, and returns its text.
func (all identities) read(results string) ([]byte, error) {
	text, err := os.ReadFile(results + identitiesSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		var position uint64
		var identity []byte
		if _, err := fmt.Sscanf(string(line), "%d %x", &position, &identity); err == nil && len(identity) == len(ledger.Key{}) &&
			bytes.Equal(line, appendIdentity(nil, position, ledger.Key(identity))) {
			all[position] = append(all[position], ledger.Key(identity))
		}
	}
	for _, some := range all {
		slices.SortFunc(some, compareKeys)
	}
	return text, err
}

// before returns the refusals from before the order that a position follows, for rows that the results no longer show.
func (all identities) before(now uint64) map[ledger.Key]record {
	refusals := map[ledger.Key]record{}
	for position, some := range all {
		for _, identity := range some {
			if position/ledger.PositionStep < now/ledger.PositionStep {
				refusals[identity] = record{status: rejected, position: position}
			}
		}
	}
	return refusals
}

// saveIdentities leaves out a row that is withheld, since its position may be that of another which only looks the same.
// It leaves out a conflict too, whose identity is that of another payment.
func (f *File) saveIdentities(results string) error {
	known := identities{}
	text, err := known.read(results)
	var added []byte
	add := func(position uint64, identity ledger.Key) {
		if !known.has(position, identity) {
			added = appendIdentity(added, position, identity)
		}
	}
	var since uint64
	if f.began != nil {
		since = stepOf(*f.began)
	}
	unplaced := false
	for i := range f.Rows {
		if r := &f.Rows[i]; r.Status != Withheld && turnedDown(r.Status, r.Outcome) {
			if unplaced = unplaced || r.Position == 0; r.keyless && r.Status != api.Conflict {
				add(cmp.Or(r.Position, since), r.Key)
			}
		}
	}
	if unplaced && since > 0 {
		_ = readRecords(bytes.NewReader(f.Results()), func(r record) { // memory cannot fail
			if r.looks != (ledger.Key{}) && r.status != Withheld {
				add(since, r.looks)
			}
		})
	}
	if err != nil || added == nil {
		return err
	}
	return durable.WriteFile(results+identitiesSuffix, append(added, text...), 0o600)
}
