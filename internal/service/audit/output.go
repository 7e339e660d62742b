package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// fileBuffer is how much is written to a file at once.
const fileBuffer = 1 << 20

// extent is how much has been written to a file, and its checksum.
type extent struct {
	Length int64
	CRC    uint32
}

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// output is a file that grows by whole records. A nil one takes everything and keeps nothing. A failed write shows at
// the next flush.
type output struct {
	file        *os.File
	buffer      []byte
	limit       int // of the buffer, unless it has only one record
	err         error
	state       string // the audit's folder, if it has one
	written     extent
	dropped     int64 // of that, by cut
	pipe        bool  // or anything else that cannot be cut back
	uncut       bool  // so nothing is written yet
	found, keep int64 // the lengths before and after that cut
	tail        int64 // if not zero, the length of a file that is not cut, though it may reach beyond what is written
	mute        bool  // it has had what is being written, which is only counted
}

// repeating tells outputs whether an earlier run has written what comes next.
func repeating(again bool, outputs ...*output) {
	for _, o := range outputs {
		if o != nil {
			o.mute = again && o.pipe
		}
	}
}

// openOutput keeps the first bytes of a file, if they are the ones that it had, and writes after them.
func openOutput(path string, keep extent) (*output, error) {
	o, err := openUncut(path, keep)
	if o == nil {
		return nil, err
	}
	if err := o.begin(); err != nil {
		return nil, errors.Join(err, o.file.Close())
	}
	return o, nil
}

func (o *output) begin() error {
	err := o.cut(max(o.keep, o.tail))
	o.uncut, o.dropped = false, 0 // what has been written meanwhile is still in the buffer
	return err
}

// openUncut is openOutput, but leaves the file as it is until begin.
func openUncut(path string, keep extent) (*output, error) {
	if path == "" {
		return nil, nil
	}
	if err := durable.SpareKey(path); err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	o := &output{file: file, limit: fileBuffer, written: keep, keep: keep.Length, uncut: true}
	info, err := file.Stat()
	if err = errors.Join(err, checkStart(path, keep)); err == nil {
		o.pipe = !info.Mode().IsRegular()
		if info.Mode()&fs.ModeNamedPipe != 0 {
			o.limit = atomicWrite
		}
		o.found = info.Size()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return o, nil
}

func checkStart(path string, want extent) error {
	if info, err := os.Stat(path); err != nil || want.Length == 0 || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := crc32.New(crcTable)
	length, err := io.Copy(sum, io.LimitReader(file, want.Length))
	if err == nil && (extent{length, sum.Sum32()}) != want {
		err = fmt.Errorf("%s has been cut or changed since the audit was saved", path)
	}
	return err
}

// cut shortens a flushed file. A pipe is left as it is.
func (o *output) cut(length int64) error {
	if o == nil {
		return nil
	}
	info, err := o.file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	if info.Size() < length {
		return fmt.Errorf("%s is shorter than what the audit has written to it", o.file.Name())
	}
	o.dropped = o.written.Length - length
	return o.file.Truncate(length)
}

func (o *output) write(record []byte) {
	if o == nil {
		return
	}
	o.written = extent{o.written.Length + int64(len(record)), crc32.Update(o.written.CRC, crcTable, record)}
	if o.mute {
		return
	}
	if len(o.buffer)+len(record) > o.limit {
		o.drain()
	}
	o.buffer = append(o.buffer, record...)
}

// writeLines writes records that are lines.
func (o *output) writeLines(lines []byte) {
	if o == nil || !o.pipe {
		o.write(lines)
		return
	}
	for line := range bytes.Lines(lines) {
		o.write(line)
	}
}

// writeRecord writes bytes to a file after their length.
func (o *output) writeRecord(data []byte) {
	o.write(binary.BigEndian.AppendUint32(nil, uint32(len(data))))
	o.write(data)
}

// drain hands the buffer to the system.
func (o *output) drain() {
	switch {
	case o.err != nil || o.uncut || len(o.buffer) == 0:
	case o.limit == atomicWrite && len(o.buffer) > atomicWrite:
		o.err = writeLong(o.file, o.buffer, o.state)
	default:
		_, o.err = o.file.Write(o.buffer)
	}
	o.buffer = o.buffer[:0]
}

// Write implements io.Writer. As with write, a failure shows at the next flush.
func (o *output) Write(data []byte) (int, error) {
	o.write(data)
	return len(data), nil
}

func (o *output) extent() extent {
	if o == nil {
		return extent{}
	}
	return o.written
}

// flush fails if the name no longer leads to a file of the length that was written. Since writes append, a cut stays visible.
func (o *output) flush() error {
	if o == nil {
		return nil
	}
	if o.drain(); o.err != nil || o.pipe || o.uncut {
		return o.err
	}
	open, err := o.file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(o.file.Name())
	if err == nil && (!os.SameFile(open, named) || named.Size() != max(o.written.Length-o.dropped, o.tail)) {
		err = fmt.Errorf("%s has been cut, added to or replaced while the audit was writing it", o.file.Name())
	}
	return err
}

// sync makes a file durable. A pipe is only flushed, since the system refuses to sync one.
func (o *output) sync() error {
	if o == nil {
		return nil
	}
	if o.pipe {
		return o.flush()
	}
	return errors.Join(o.flush(), o.file.Sync())
}

// close leaves a file durable, with its name.
func (o *output) close() error {
	if o == nil {
		return nil
	}
	err := errors.Join(o.sync(), o.file.Close())
	if err != nil || o.pipe {
		return err
	}
	if err := durable.SyncDir(filepath.Dir(resolve(o.file.Name(), maxLinks))); durable.IsFault(err) { // the folder need not be this user's to read
		return err
	}
	return nil
}
