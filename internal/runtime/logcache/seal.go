package logcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sealSyncEvery bounds what a loss of power takes from a SealFile.
const sealSyncEvery = time.Second

// SealFile keeps the highest seal that a program has answered from. Each is written before the answers leave, so a kill loses none.
// No answer waits for a sync. It is safe for concurrent use.
type SealFile struct {
	path    string
	network canon.Hash
	log     *slog.Logger

	mu      sync.Mutex
	last    *proof.Sealed
	failing bool
	syncing *time.Timer // nil unless a sync is due
}

// OpenSeal reads a seal's file. One that is missing, torn or of another network holds none.
func OpenSeal(path string, network canon.Hash, log *slog.Logger) (*SealFile, error) {
	f := &SealFile{path: path, network: network, log: log}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(data) > 4 {
		body, s := data[4:], new(proof.Sealed)
		body = body[:min(len(body), int(binary.BigEndian.Uint32(data)))]
		if canon.Decode(body, s) == nil && bytes.HasPrefix(data, f.record(s)) {
			f.last = s
		}
	}
	return f, nil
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

// KeepSeal writes a verified seal, unless the file has a higher one.
func (f *SealFile) KeepSeal(s *proof.Sealed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last != nil && s.Header.Height <= f.last.Header.Height {
		return
	}
	f.last = s
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600) // each time, so that it comes back if it is deleted
	if err == nil {
		_, err = file.WriteAt(f.record(s), 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !f.failing {
		f.log.Warn("the last seal cannot be saved, so after a crash a second log might pass unnoticed", "error", err)
	}
	if f.failing = err != nil; f.syncing == nil {
		f.syncing = time.AfterFunc(sealSyncEvery, f.Sync)
	}
}

// Sync makes the last seal durable, as far as the disk allows. The next seal replaces one that it has failed on.
func (f *SealFile) Sync() {
	synced := f.LastSeal()
	if file, err := os.OpenFile(f.path, os.O_WRONLY, 0); err == nil {
		if err := errors.Join(file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(f.path))); err != nil {
			f.log.Warn("the last seal cannot be synced", "error", err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.syncing != nil && f.last != synced {
		f.syncing.Reset(sealSyncEvery)
	} else if f.syncing != nil {
		f.syncing.Stop()
		f.syncing = nil
	}
}
