package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Indexed is a raw log that can be read in any order.
type Indexed struct {
	file    *File
	offsets [2][]int64 // of each whole record, in the log and in its seals
}

// OpenIndexed finds the records of a raw log and of its seals. It leaves out a last one that is cut short.
func OpenIndexed(path string) (*Indexed, error) {
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	x := &Indexed{file: file}
	for i, f := range file.files {
		if x.offsets[i], err = recordsOf(f); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return x, nil
}

func recordsOf(f *os.File) (offsets []int64, err error) {
	size, err := f.Seek(0, io.SeekEnd)
	var length [4]byte
	for at := int64(0); err == nil && at+int64(len(length)) <= size; {
		_, err = f.ReadAt(length[:], at)
		next := at + int64(len(length)) + int64(binary.BigEndian.Uint32(length[:]))
		if next > size || length == [4]byte{} {
			break
		}
		offsets, at = append(offsets, at), next
	}
	if err == nil && len(offsets) == 0 {
		err = fmt.Errorf("%s has no block, or is not what audit --raw writes", f.Name())
	}
	return offsets, err
}

// Block returns catchup.ErrFuture beyond the end of both files. Nothing of the block is verified.
func (x *Indexed) Block(height uint64) (*proof.Block, error) {
	if height == 0 || height > uint64(max(len(x.offsets[0]), len(x.offsets[1]))) {
		return nil, catchup.ErrFuture
	}
	var records [2]record
	for i, f := range x.file.files {
		if records[i].err = io.EOF; height <= uint64(len(x.offsets[i])) {
			records[i].data, records[i].err = readRecord(io.NewSectionReader(f, x.offsets[i][height-1], 2*maxRecord))
		}
	}
	return decodeBlock(records[0], records[1])
}

// Close closes the files.
func (x *Indexed) Close() error { return x.file.Close() }
