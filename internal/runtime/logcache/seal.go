package logcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sealSlot is the offset of a SealFile's second slot. The two take turns, so a write that is torn spares the seal before it.
const sealSlot = 32 << 10

// SealFile keeps the highest seal that a program has answered from. Each is durable before the answers leave. It is safe for concurrent use.
type SealFile struct {
	path    string
	network canon.Hash
	wrote   author // of the highest seal, when the file was opened

	mu      sync.Mutex
	last    *proof.Sealed
	seen    writer.Sighting
	origin  []byte // of the folder
	next    int    // the offset of the slot that does not have the highest
	standby bool   // this run is one
	listed  bool   // the file's name is known to be durable
}

// OpenSeal reads a seal's file. One that is missing, torn or of another network holds none.
func OpenSeal(path string, network canon.Hash) (*SealFile, error) {
	f := &SealFile{path: path, network: network}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, offset := range [...]int{0, sealSlot} {
		slot := data[min(offset, len(data)):]
		if s := f.parse(slot); s != nil && (f.last == nil || s.Header.Height > f.last.Header.Height) {
			f.last, f.next = s, sealSlot-offset
			f.seen, f.wrote = f.parseSighting(slot, s)
		}
	}
	return f, nil
}

func (f *SealFile) parse(slot []byte) *proof.Sealed {
	if len(slot) <= 4 {
		return nil
	}
	body, s := slot[4:], new(proof.Sealed)
	body = body[:min(len(body), int(binary.BigEndian.Uint32(slot)))]
	if canon.Decode(body, s) != nil || !bytes.HasPrefix(slot, f.record(s)) {
		return nil
	}
	return s
}

// parseSighting reads what follows a seal's record. A release that wrote no sighting has only the seal to vouch by.
// A copy of the writer's folder has seen what that had. But the original may go on writing, so neither the generation nor the ID is the copy's.
func (f *SealFile) parseSighting(slot []byte, s *proof.Sealed) (seen writer.Sighting, wrote author) {
	var header [3]uint64
	end, found := readNumbers(slot, len(f.record(s)), &header)
	if !found {
		return writer.Sighting{Height: s.Header.Height, Time: s.Header.Time}, author{elsewhere: true} // for all that is known
	}
	seen = writer.Sighting{Height: header[0], Time: int64(header[1]), Generation: header[2]}
	var c company
	var role [1]bool
	if after, found := readNumbers(slot, end+stamp.OriginSize, &c); found {
		seen.Folder, seen.Standbys = c.Folder, c.Standbys
		_, found = readNumbers(slot, after, &role)
		wrote.standby = found && role[0]
	}
	if wrote.elsewhere = !stamp.IsOrigin(filepath.Dir(f.path), slot[end:]); wrote.elsewhere {
		seen.Generation, seen.Folder = 0, 0
	}
	return seen, wrote
}

// StandBy is for a program that starts as a standby, before it notes anything. It keeps only a sighting that a standby made in this very folder.
// Any other may be in a copy, or a snapshot, of a folder whose writer has seen more since.
func (f *SealFile) StandBy() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.standby = true; !f.wrote.standby || f.wrote.elsewhere {
		f.seen = writer.Sighting{Folder: f.seen.Folder} // which the writer may be waiting for
	}
}

// Forward is StandBy for a program that forwards. That may be the writer whatever its last run was, so it drops only the sighting of a copy.
func (f *SealFile) Forward() {
	if f.wrote.elsewhere {
		f.NoteSighting(writer.Sighting{})
	}
}

// author is what a slot shows of the run that wrote it.
type author struct{ standby, elsewhere bool }

// company follows the seal's record, the rest of the sighting and the folder's origin in a slot. Last comes whether a standby wrote them.
type company struct {
	Folder   wire.FolderID
	Standbys wire.Standbys
}

// readNumbers reads what withNumbers has added at an offset.
func readNumbers(slot []byte, at int, part any) (end int, found bool) {
	if _, err := binary.Decode(slot[min(at, len(slot)):], binary.BigEndian, part); err != nil {
		return 0, false
	}
	whole := withNumbers(bytes.Clone(slot[:at]), part)
	return len(whole), bytes.HasPrefix(slot, whole)
}

// withNumbers adds some numbers to a record, and a checksum of both.
func withNumbers(record []byte, part any) []byte {
	record, _ = binary.Append(record, binary.BigEndian, part) // it has a fixed size
	sum := canon.Sum("sighting", record)
	return append(record, sum[:]...)
}

// record is a length, the seal and a checksum. The rest of a longer one may follow it in the file.
func (f *SealFile) record(s *proof.Sealed) []byte {
	body := canon.Encode(s)
	sum := canon.SumOf("last seal", canon.Func(func(c *canon.Codec) {
		f.network.Code(c)
		s.Code(c)
	}))
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...), sum[:]...)
}

// LastSeal returns the highest that has been kept, or nil.
func (f *SealFile) LastSeal() *proof.Sealed {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.last
}

// LastSighting returns the last that has been noted, or else the one that was kept with the seal.
func (f *SealFile) LastSighting() writer.Sighting {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen
}

// NoteSighting gives what is written with the next seal.
func (f *SealFile) NoteSighting(seen writer.Sighting) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen = seen
}

// KeepSeal writes a verified seal, unless the file has a higher one. After an error nothing may be answered from it.
func (f *SealFile) KeepSeal(s *proof.Sealed) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last != nil && s.Header.Height <= f.last.Header.Height {
		return nil
	}
	record := withNumbers(f.record(s), [...]uint64{f.seen.Height, uint64(f.seen.Time), f.seen.Generation})
	err := f.write(record)
	for tries := 0; errors.Is(err, fs.ErrNotExist) && tries < 3; tries++ { // its folder has been deleted, or is being
		if err = durable.MkdirAll(filepath.Dir(f.path), 0o700); err == nil {
			err = f.write(record)
		}
	}
	if f.listed = err == nil; err != nil {
		return fmt.Errorf("saving the last seal: %w", err)
	}
	f.last, f.next = s, sealSlot-f.next
	return nil
}

// write adds the folder's origin and company to a record. It opens the file each time, so that it comes back if it is deleted.
func (f *SealFile) write(record []byte) error {
	_, missing := os.Stat(f.path)
	if !f.listed || missing != nil {
		f.origin, _ = stamp.Origin(filepath.Dir(f.path)) // a folder that cannot be told will count as a copy
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600) // a whole sync would wait for other files' writes
	if err != nil {
		return err
	}
	record = withNumbers(append(record, f.origin...), company{f.seen.Folder, f.seen.Standbys})
	_, err = file.WriteAt(withNumbers(record, [1]bool{f.standby}), int64(f.next))
	if err = errors.Join(err, file.Close()); err != nil || f.listed && missing == nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(f.path))
}
