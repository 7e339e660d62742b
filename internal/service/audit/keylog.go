package audit

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The shape of the key log, which bounds its memory: 16 MiB of buffers, and about 100 MiB for each checker.
const (
	keyShards   = 256
	keyBuffer   = 64 << 10
	keyTable    = 1 << 20 // keys in a checker's table
	keyCheckers = 8
)

// scopedKey is a processor followed by one of its keys. On disk, a position follows that.
type scopedKey [2 + len(ledger.Key{})]byte

const keyRecord = len(scopedKey{}) + 8

// keySalt is the secret by which keys are dealt to files. A file takes time in the square of the distinct keys that it has, so
// no processor may know which keys share one.
type keySalt [16]byte

func newKeySalt() (salt keySalt) {
	_, _ = rand.Read(salt[:]) // it cannot fail
	return salt
}

// keyLog finds repeated keys exactly, in memory that does not grow with the log. It deals keys to files
// by a keyed hash, so that equal keys meet in one file. A check loads a file's new keys into a table, a
// tableful at a time, and reads the file's earlier keys past it.
type keyLog struct {
	dir       string
	temporary bool
	table     int64
	salt      keySalt
	dealer    cipher.Block // AES under the salt
	dealt     ledger.Key   // its last result; a local variable would be allocated each time
	shards    [keyShards]keyShard
	err       error // the first failure to write
}

// keyShard is a file of records in order of position, followed by those in the buffer.
type keyShard struct {
	path    string
	written int64  // records in the file
	crc     uint32 // of those
	checked int64  // records whose repeats have been reported
	buffer  []byte
}

// openKeyLog resumes from the extents that sync returned, or starts afresh if there are none. Without a
// state folder it uses a temporary one.
func openKeyLog(state string, saved []extent, salt keySalt) (k *keyLog, err error) {
	k = &keyLog{dir: keysIn(state), temporary: state == "", table: keyTable, salt: salt}
	if k.dealer, err = aes.NewCipher(salt[:]); err != nil {
		return nil, err
	}
	if k.temporary {
		k.dir, err = os.MkdirTemp("", "tidewater-audit-")
	} else {
		err = os.MkdirAll(k.dir, 0o700)
	}
	for i := range k.shards {
		k.shards[i].path = shardIn(k.dir, i)
		if i < len(saved) {
			count := saved[i].Length / int64(keyRecord)
			k.shards[i].written, k.shards[i].checked, k.shards[i].crc = count, count, saved[i].CRC
		}
	}
	return k, err
}

func (k *keyLog) add(p ledger.ProcessorID, key ledger.Key, position uint64) {
	k.dealt = key
	k.dealer.Encrypt(k.dealt[:], k.dealt[:])
	s := &k.shards[k.dealt[0]]
	s.buffer = append(binary.BigEndian.AppendUint16(s.buffer, uint16(p)), key[:]...)
	if s.buffer = binary.BigEndian.AppendUint64(s.buffer, position); len(s.buffer) >= keyBuffer && k.err == nil {
		k.err = s.flush(false)
	}
}

// flush writes at the shard's own offset, over whatever a run that crashed had left there.
func (s *keyShard) flush(durable bool) error {
	f, err := os.OpenFile(s.path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(s.buffer, s.written*int64(keyRecord)); err == nil {
		s.written, s.crc, s.buffer = s.count(), crc32.Update(s.crc, crcTable, s.buffer), s.buffer[:0]
	}
	if err == nil && durable {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func (s *keyShard) count() int64 { return s.written + int64(len(s.buffer)/keyRecord) }

func (s *keyShard) extent() extent { return extent{s.written * int64(keyRecord), s.crc} }

// sync makes all keys durable, and returns what each shard's file holds.
func (k *keyLog) sync() ([]extent, error) {
	var syncing errgroup.Group // together, so that the file system can commit them at once
	for i := range k.shards {
		if k.shards[i].count() > 0 {
			syncing.Go(func() error { return k.shards[i].flush(true) })
		}
	}
	err := errors.Join(syncing.Wait(), durable.SyncDir(k.dir))
	files := make([]extent, keyShards)
	for i := range k.shards {
		files[i] = k.shards[i].extent()
	}
	return files, err
}

// check calls found, in no particular order but one at a time, for each entry since the last check whose key its
// processor had used before.
func (k *keyLog) check(found func(ledger.ProcessorID, Repeat)) error {
	var mu sync.Mutex
	report := func(key scopedKey, first, position uint64) {
		mu.Lock()
		defer mu.Unlock()
		found(ledger.ProcessorID(binary.BigEndian.Uint16(key[:])), Repeat{ledger.Key(key[2:]), position, first})
	}
	var checkers errgroup.Group
	n := min(keyCheckers, runtime.GOMAXPROCS(0))
	for checker := range n {
		checkers.Go(func() (err error) {
			table := map[scopedKey]uint64{}
			for i := checker; i < keyShards && err == nil; i += n {
				err = k.shards[i].check(table, k.table, report)
			}
			return err
		})
	}
	if err := errors.Join(k.err, checkers.Wait()); err != nil {
		return fmt.Errorf("the record of keys: %w", err)
	}
	return nil
}

// check fills the table with the first position of each new key. Only if that is not always its own does it read the
// new keys again, to say which they are. Repeats take no room in the table, so a flood of one key adds no pass.
func (s *keyShard) check(table map[scopedKey]uint64, size int64, report func(key scopedKey, first, position uint64)) error {
	if s.written > 0 && s.checked < s.count() { // damage could hide a repeat, or blame a processor for another's key
		if err := checkStart(s.path, s.extent()); err != nil {
			return fmt.Errorf("%w (use another folder to start from genesis)", err)
		}
	}
	for s.checked < s.count() {
		end, repeated := s.checked, false
		clear(table)
		fresh := s.scan(s.checked, s.count(), func(key scopedKey, position uint64) bool {
			if _, seen := table[key]; seen {
				repeated = true
			} else if int64(len(table)) < size {
				table[key] = position
			} else {
				return false
			}
			end++
			return true
		})
		old := s.scan(0, s.checked, func(key scopedKey, position uint64) bool {
			if later, seen := table[key]; seen {
				table[key], repeated = min(position, later), true
			}
			return true
		})
		err := errors.Join(fresh, old)
		if err == nil && repeated {
			err = s.scan(s.checked, end, func(key scopedKey, position uint64) bool {
				if table[key] != position {
					report(key, table[key], position)
				}
				return true
			})
		}
		if err != nil {
			return err
		}
		s.checked = end
	}
	return nil
}

// scan visits the records from one index up to another, for as long as visit returns true.
func (s *keyShard) scan(from, to int64, visit func(key scopedKey, position uint64) bool) error {
	const size = int64(keyRecord)
	var records io.Reader = bytes.NewReader(s.buffer[max(0, from-s.written)*size:])
	if from < s.written {
		f, err := os.Open(s.path)
		if err != nil {
			return err
		}
		defer f.Close()
		records = bufio.NewReaderSize(io.MultiReader(io.NewSectionReader(f, from*size, (s.written-from)*size), records), keyBuffer)
	}
	var record [keyRecord]byte
	for range to - from {
		if _, err := io.ReadFull(records, record[:]); err != nil {
			return fmt.Errorf("%s is too short: %w", s.path, err)
		}
		if !visit(scopedKey(record[:]), binary.BigEndian.Uint64(record[len(scopedKey{}):])) {
			break
		}
	}
	return nil
}

func (k *keyLog) close() error {
	if k.temporary {
		return os.RemoveAll(k.dir)
	}
	return nil
}

func keysIn(state string) string { return filepath.Join(state, "keys") }

func shardIn(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("%02x", i)) }
