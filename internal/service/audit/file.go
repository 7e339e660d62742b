package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxRecord bounds a block in a raw log. It is more than a header may cover.
const maxRecord = 1 << 29

// decodedAhead is how many blocks of a file are decoded side by side.
const decodedAhead = 6

// File is a Source that reads a raw log and its seals, as Files.Raw wrote them.
type File struct {
	files      [2]*os.File
	raw, seals *bufio.Reader
	next       uint64                         // the height of the next record
	ahead      []func() (*proof.Block, error) // the blocks just before that, if they have not been taken
	depth      int                            // the most of those
	stopped    bool                           // the last could not be read
}

// OpenFile opens a raw log, and the file of seals beside it.
func OpenFile(path string) (*File, error) {
	raw, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	seals, err := os.Open(SealsOf(path))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("a raw log needs its seals: %w", err), raw.Close())
	}
	depth := decodedAhead
	for _, file := range []*os.File{raw, seals} {
		if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
			depth = 1 // a pipe's next block may be long in coming
		}
	}
	return &File{files: [2]*os.File{raw, seals}, raw: bufio.NewReader(raw), seals: bufio.NewReader(seals), next: 1, depth: depth}, nil
}

// Close closes the files.
func (f *File) Close() error { return errors.Join(f.files[0].Close(), f.files[1].Close()) }

func (f *File) String() string { return f.files[0].Name() }

// Height implements Source.
func (*File) Height(context.Context) (uint64, error) { return Unknown, nil }

// Origin implements Source.
func (f *File) Origin() string { return f.String() }

// Reject implements Source.
func (*File) Reject(string) bool { return false }

// Block implements Source.
func (f *File) Block(ctx context.Context, height uint64) (*proof.Block, error) {
	if f.next-uint64(len(f.ahead)) != height {
		if err := f.seek(ctx, height); err != nil {
			return nil, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for len(f.ahead) == 0 || len(f.ahead) < f.depth && !f.stopped {
		f.readAhead()
	}
	next := f.ahead[0]
	f.ahead = slices.Delete(f.ahead, 0, 1)
	return next()
}

// readAhead reads the next block, and has it decoded meanwhile, since that hashes every entry.
func (f *File) readAhead() {
	var raw, seal record
	raw.data, raw.err = readRecord(f.raw)
	seal.data, seal.err = readRecord(f.seals)
	decoded := sync.OnceValues(func() (*proof.Block, error) { return decodeBlock(raw, seal) })
	go func() { _, _ = decoded() }() // Block takes the result
	f.ahead, f.next, f.stopped = append(f.ahead, decoded), f.next+1, raw.err != nil || seal.err != nil
}

// record is what readRecord returned.
type record struct {
	data []byte
	err  error
}

func decodeBlock(raw, seal record) (*proof.Block, error) {
	if rawEnded, sealsEnded := errors.Is(raw.err, io.EOF), errors.Is(seal.err, io.EOF); rawEnded && sealsEnded {
		return nil, io.EOF
	} else if rawEnded || sealsEnded {
		return nil, fmt.Errorf("%w: the block or its seal is missing", canon.ErrMalformed)
	}
	b := new(proof.Block)
	if err := errors.Join(seal.err, canon.Decode(seal.data, canon.Func(b.CodeVotes))); err != nil {
		return nil, fmt.Errorf("its seal: %w", err)
	}
	if err := canon.Decode(raw.data, canon.Func(b.CodeCanonical)); raw.err == nil {
		return b, err
	}
	return b, raw.err
}

func (f *File) seek(ctx context.Context, height uint64) error {
	if f.ahead = nil; height < f.next {
		if err := f.rewind(); err != nil {
			return err
		}
	}
	for ; f.next < height && ctx.Err() == nil; f.next++ {
		if err := f.skipBlock(); err != nil {
			return err
		}
		if _, err := readRecord(f.seals); err != nil {
			return err
		}
	}
	return nil
}

// skipBlock passes over a record of the raw log, if it can without reading it. A cut then shows at the next read.
func (f *File) skipBlock() error {
	if length, err := f.raw.Peek(4); err == nil {
		if unread := 4 + int64(binary.BigEndian.Uint32(length)) - int64(f.raw.Buffered()); unread > 0 {
			if _, err := f.files[0].Seek(unread, io.SeekCurrent); err == nil {
				f.raw.Reset(f.files[0])
				return nil
			}
		}
	}
	_, err := readRecord(f.raw)
	return err
}

func (f *File) rewind() error {
	_, rawErr := f.files[0].Seek(0, io.SeekStart)
	_, sealErr := f.files[1].Seek(0, io.SeekStart)
	f.raw.Reset(f.files[0])
	f.seals.Reset(f.files[1])
	f.next = 1
	return errors.Join(rawErr, sealErr)
}

// readRecord reads a 32-bit length and that many bytes. If they are cut short it returns what there is,
// with canon.ErrMalformed. The error is io.EOF only between records.
func readRecord(r io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); errors.Is(err, io.ErrUnexpectedEOF) || length > maxRecord {
		return nil, fmt.Errorf("%w: a record's length is cut short or too great", canon.ErrMalformed)
	} else if err != nil {
		return nil, err
	}
	record := bytes.NewBuffer(make([]byte, 0, min(length, proof.MaxBlockBytes)+bytes.MinRead))
	n, err := io.CopyN(record, r, int64(length))
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: the file ends %d bytes early", canon.ErrMalformed, int64(length)-n)
	}
	return record.Bytes(), err
}
