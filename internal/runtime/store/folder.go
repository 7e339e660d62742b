package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// errDamaged marks bytes that are not those that were written.
var errDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// draftSuffix marks a file that is not whole yet. A start deletes it.
const draftSuffix = ".draft"

// folder is a directory whose own name is durable.
type folder struct {
	fs     *spares
	path   string
	opened *sync.Map // the paths that openDurable has dealt with, in the whole store; nil if that is only read
}

// at returns another folder of the same store.
func (f folder) at(path string) folder { return folder{f.fs, path, f.opened} }

func (f folder) make() error {
	parent := f.at(filepath.Dir(f.path))
	if _, err := f.fs.FS.Stat(f.path); err == nil {
		_ = parent.sync() // in case its maker died first; the parent need not be ours to read
		return nil
	}
	if parent.path != f.path {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := f.fs.MkdirAll(f.path); err != nil {
		return err
	}
	return parent.sync()
}

// sub returns a folder inside f, which need not exist yet, and lists its whole files in order.
func (f folder) sub(name string) (sub folder, names []string, err error) {
	sub = f.at(f.join(name))
	if names, err = f.fs.List(sub.path); errors.Is(err, fs.ErrNotExist) {
		return sub, nil, nil
	}
	slices.Sort(names)
	return sub, slices.DeleteFunc(names, isDraft), err
}

func isDraft(name string) bool { return strings.HasSuffix(name, draftSuffix) }

// prepare makes a folder inside f if need be, and deletes its drafts. It makes its files' names durable, since a killed
// process may not have.
func (f folder) prepare(sub folder) error {
	if err := errors.Join(f.fs.MkdirAll(sub.path), f.sync(), sub.sync()); err != nil {
		return err
	}
	names, err := f.fs.List(sub.path)
	for _, name := range names {
		if isDraft(name) {
			err = errors.Join(err, sub.remove(name))
		}
	}
	return err
}

func (f folder) join(name string) string { return filepath.Join(f.path, name) }

func (f folder) remove(name string) error {
	f.opened.Delete(f.join(name))
	if err := f.fs.Remove(f.join(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// uncache drops a file from the page cache.
func (f folder) uncache(name string) {
	if file, err := f.fs.Open(f.join(name)); err == nil {
		file.Uncache(0)
		_ = file.Close()
	}
}

func (f folder) sync() error { return f.fs.SyncDir(f.path) }

// publish gives a file its name only once data is durable, and returns it open for more.
func (f folder) publish(name string, data []byte) (disk.File, error) {
	file, err := f.fs.Create(f.join(name + draftSuffix))
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(data); err == nil {
		err = file.SyncData()
	}
	if err == nil {
		err = f.fs.Rename(f.join(name+draftSuffix), f.join(name))
	}
	if err == nil {
		err = f.sync()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// save replaces a small file, atomically and durably, by values that each follow a length and checksum.
func (f folder) save(name string, values ...canon.Value) error {
	var data []byte
	for _, v := range values {
		data = appendValue(data, v)
	}
	file, err := f.publish(name, data)
	if err != nil {
		return err
	}
	return file.Close()
}

// load reads a saved file. It stops at a nil value, and otherwise refuses a file that has more values.
func (f folder) load(name string, values ...canon.Value) error { return f.loadAt(name, 0, values...) }

// loadAt is load from an offset on.
func (f folder) loadAt(name string, at int64, values ...canon.Value) error {
	file, err := f.fs.Open(f.join(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return decodeValues(f.join(name), file, at, info.Size(), values...)
}

// decodeValues is load for a part of an open file.
func decodeValues(path string, file io.ReaderAt, at, end int64, values ...canon.Value) error {
	for _, v := range values {
		if v == nil {
			return nil
		}
		body, err := readValue(file, at, end)
		if err != nil {
			return err
		}
		if err := format.Decode(path, body, v); err != nil {
			return err
		}
		at += valueHeaderBytes + int64(len(body))
	}
	if _, err := readValue(file, at, end); err == nil {
		return &format.Unknown{File: path, Reason: errors.New("it has a further part")}
	}
	return nil
}

const valueHeaderBytes = 8

func appendValue(data []byte, v canon.Value) []byte {
	body := canon.Encode(v)
	data = binary.BigEndian.AppendUint32(data, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(data, checksum(body)), body...)
}

// readValue returns the bytes of a saved value, if they are sound. None is empty, so that zeros cannot pass for one.
func readValue(file io.ReaderAt, at, size int64) ([]byte, error) {
	if at+valueHeaderBytes > size {
		return nil, errDamaged
	}
	head, err := readAt(file, at, valueHeaderBytes)
	if err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(head))
	if length == 0 || at+valueHeaderBytes+length > size {
		return nil, errDamaged
	}
	body, err := readAt(file, at+valueHeaderBytes, int(length))
	if err == nil && checksum(body) != binary.BigEndian.Uint32(head[4:]) {
		return nil, errDamaged
	}
	return body, err
}

// readAt reads exactly n bytes.
func readAt(file io.ReaderAt, offset int64, n int) ([]byte, error) {
	data := make([]byte, n)
	if err := readFull(file, offset, data); err != nil {
		return nil, err
	}
	return data, nil
}

// readFull fills data. A file that ends early is damaged.
func readFull(file io.ReaderAt, offset int64, data []byte) error {
	switch got, err := file.ReadAt(data, offset); {
	case got == len(data):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return errDamaged
	default:
		return err
	}
}
