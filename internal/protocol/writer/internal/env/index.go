package env

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Index remembers the processor's logged keys. It is a cache of the log: after any error the Writer
// resets it and learns the keys again.
type Index interface {
	// Cursor returns the cursor of the last Put, or zero if the index is empty.
	Cursor() Cursor
	// Get returns a key's record, if any earlier Put had one.
	Get(key ledger.Key) (record Record, found bool, err error)
	// Put adds the keys logged since the last Put, up to a cursor. It does not keep the slice. A crash
	// may lose the latest calls, but only whole and from the end.
	Put(records []Record, at Cursor) error
	// Reset empties the index or, if it knows where its last error lay, goes back to an earlier Put.
	Reset() error

	// Floor returns the cursor after which the index has every key. It is zero unless the two calls below are used.
	Floor() Cursor
	// StartAt empties the index, and makes a cursor both its Floor and its Cursor.
	StartAt(at Cursor) error
	// Forget lets the index raise its Floor, so long as that stays at least this much older than its Cursor.
	Forget(retention time.Duration)
}

// WorthCores is so many entries that the work on them takes far longer than waking another thread.
const WorthCores = 4096

// KeepsUndated reports whether an index has every undated key since genesis, whatever its Floor. StartAt must not be called on such a one.
func KeepsUndated(index Index) bool {
	keeper, says := index.(interface{ KeepsUndated() bool })
	return says && keeper.KeepsUndated()
}

// SealKeeper is an Index that also keeps the last seal from which anything was answered. The Index's own cursor is saved too seldom to show
// that the last few blocks have been lost.
type SealKeeper interface {
	LastSeal() *proof.Sealed
	KeepSeal(*proof.Sealed) error
	// NoteSighting gives what the next KeepSeal saves with its seal.
	NoteSighting(Sighting)
	LastSighting() Sighting
}

// Sighting is what a client, or its folder, can vouch for: the last header that it saw while that was new, as its processor's writer.
// The header's fields are zero if it has seen none, or if another client has become the writer since, and so may have seen more.
type Sighting struct {
	Height     uint64
	Time       int64
	Generation uint64        // the last that a client with this folder held
	Folder     wire.FolderID // zero until it has seen a header so
	Standbys   wire.Standbys // as of that header
	// Run is drawn anew whenever the folder is opened, and is not saved. It tells the folder from a clone that has its ID.
	Run uint32
}

// Record is what an Index holds for one key. It takes 64 bytes and has no pointers.
type Record struct {
	Key       ledger.Key
	Position  uint64
	Time      int64
	Opened    uint32
	Outcome   ledger.Outcome
	Committee uint8
	Contents  Contents
}

// Code implements canon.Value. The key is left out, since an index stores the rest under it.
// Every record must take the same number of bytes.
func (r *Record) Code(c *canon.Codec) {
	canon.U64(c, &r.Position)
	canon.U64(c, &r.Time)
	canon.U32(c, &r.Opened)
	canon.U8(c, &r.Outcome)
	canon.U8(c, &r.Committee)
	c.Fixed(r.Contents[:])
}

// Contents tells apart two entries with one key. For an entry that moves money and has no optional field, it is the
// kind, the accounts and the amount themselves. For any other, it is 144 bits of the hash of its encoding.
type Contents [19]byte

// hashedContents stands where other Contents have their kind.
const hashedContents = 0xff

// ContentsOf returns what an Index remembers of an entry.
func ContentsOf(e *ledger.Entry) (c Contents) {
	if !e.Kind.Moves() || !e.Plain() {
		var room [512]byte // for a hold with a usual memo
		sum := canon.Sum("contents", e.Append(room[:0]))
		c[0] = hashedContents
		copy(c[1:], sum[:])
		return c
	}
	c[0] = byte(e.Kind)
	binary.BigEndian.PutUint32(c[1:], e.From.Index)
	binary.BigEndian.PutUint16(c[5:], uint16(e.To.Processor))
	binary.BigEndian.PutUint32(c[7:], e.To.Index)
	binary.BigEndian.PutUint64(c[11:], uint64(e.Amount))
	return c
}

// RecordOf returns the record of an entry that a committee ordered, in a block of some time.
func RecordOf(l *ledger.Logged, time int64, committee uint8) Record {
	return Record{
		Key: l.Key, Contents: ContentsOf(&l.Entry), Time: time,
		Position: l.Position, Outcome: l.Outcome, Opened: l.Opened, Committee: committee,
	}
}

// forgottenPosition marks the stand-in for the record of a key that may have been forgotten.
const forgottenPosition = math.MaxUint64

// ForgottenRecord returns that stand-in.
func ForgottenRecord(key ledger.Key) Record { return Record{Key: key, Position: forgottenPosition} }

// Forgotten reports whether the record is only a stand-in.
func (r *Record) Forgotten() bool { return r.Position == forgottenPosition }

// Entry returns the record's entry, unless its Contents are only a hash.
func (r *Record) Entry(p ledger.ProcessorID) *ledger.Entry {
	c := &r.Contents
	if c[0] == hashedContents {
		return nil
	}
	return &ledger.Entry{
		Kind: ledger.Kind(c[0]), Key: r.Key, From: ledger.Account{Processor: p, Index: binary.BigEndian.Uint32(c[1:])},
		To:     ledger.Account{Processor: ledger.ProcessorID(binary.BigEndian.Uint16(c[5:])), Index: binary.BigEndian.Uint32(c[7:])},
		Amount: int64(binary.BigEndian.Uint64(c[11:])),
	}
}

// Result answers whoever asked to log the given contents under the record's key.
func (r *Record) Result(asked Contents) Result {
	if r.Forgotten() {
		return Result{Key: r.Key, Status: Forgotten}
	}
	result := Result{
		Key: r.Key, Status: Committed, Position: r.Position, Time: r.Time, Outcome: r.Outcome, Opened: r.Opened,
		Committee: r.Committee,
	}
	if asked != r.Contents {
		result.Status = Conflict
	}
	return result
}
