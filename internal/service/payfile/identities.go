package payfile

import (
	"bytes"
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
// Zero has the rejections that a gateway gave without one.
type identities map[uint64][]ledger.Key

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
	for i := range f.Rows {
		r := &f.Rows[i]
		if r.keyless && r.Status != Withheld && r.Status != api.Conflict && turnedDown(r.Status, r.Outcome) && !slices.Contains(known[r.Position], r.Key) {
			added = appendIdentity(added, r.Position, r.Key)
		}
	}
	if err != nil || added == nil {
		return err
	}
	return durable.WriteFile(results+identitiesSuffix, append(added, text...), 0o600)
}
