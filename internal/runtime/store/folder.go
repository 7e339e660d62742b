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

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// errDamaged marks bytes that are not those that were written.
var errDamaged = errors.New("damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// draftSuffix marks a file that is not whole yet. A start deletes it.
const draftSuffix = ".draft"

// folder is a directory whose own name is durable.
type folder struct {
	fs   disk.FS
	path string
}

func makeFolder(system disk.FS, path string) (folder, error) {
	parent := folder{system, filepath.Dir(path)}
	if _, err := system.Stat(path); err == nil {
		_ = parent.sync() // in case its maker died first; the parent need not be ours to read
		return folder{system, path}, nil
	}
	if parent.path != path {
		if _, err := makeFolder(system, parent.path); err != nil {
			return folder{}, err
		}
	}
	if err := system.MkdirAll(path); err != nil {
		return folder{}, err
	}
	return folder{system, path}, parent.sync()
}

// sub makes a folder inside f if need be, and lists its whole files in order. It makes their names durable
// first, since a killed process may not have.
func (f folder) sub(name string) (sub folder, names []string, err error) {
	sub = folder{f.fs, f.join(name)}
	if err := errors.Join(f.fs.MkdirAll(sub.path), f.sync(), sub.sync()); err != nil {
		return sub, nil, err
	}
	all, err := f.fs.List(sub.path)
	for _, name := range all {
		if strings.HasSuffix(name, draftSuffix) {
			err = errors.Join(err, sub.remove(name))
		} else {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return sub, names, err
}

func (f folder) join(name string) string { return filepath.Join(f.path, name) }

func (f folder) open(name string) (disk.File, error) { return f.fs.Open(f.join(name)) }

// edit opens a file for writing, and makes it if need be.
func (f folder) edit(name string) (disk.File, error) {
	return f.fs.Edit(f.join(name))
}

func (f folder) remove(name string) error {
	if err := f.fs.Remove(f.join(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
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
		body := canon.Encode(v)
		data = binary.BigEndian.AppendUint32(data, uint32(len(body)))
		data = append(binary.BigEndian.AppendUint32(data, checksum(body)), body...)
	}
	file, err := f.publish(name, data)
	if err != nil {
		return err
	}
	return file.Close()
}

// load reads the first values of a saved file.
func (f folder) load(name string, values ...canon.Value) error {
	file, err := f.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var at int64
	for _, v := range values {
		head, err := readAt(file, at, 8)
		if err != nil {
			return err
		}
		length := int64(binary.BigEndian.Uint32(head))
		if at += 8 + length; at > info.Size() {
			return errDamaged
		}
		body, err := readAt(file, at-length, int(length))
		if err != nil {
			return err
		}
		if checksum(body) != binary.BigEndian.Uint32(head[4:]) || canon.Decode(body, v) != nil {
			return errDamaged
		}
	}
	return nil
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
