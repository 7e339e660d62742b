package logcache

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// A part is a whole number of pages, each of which ends with its checksum. The last page describes the part.
const (
	pageBytes = 4096
	// PageData is how much of the contents a page holds. A read costs whole pages.
	PageData = pageBytes - 8
	// lastPage stands for the last page's number in its checksum, so that no other page can be taken for it.
	lastPage = math.MaxInt64
)

// Part is one file of a folder. It never changes.
type Part struct {
	From, To writer.Cursor // it covers the blocks after From, up to To; the zero cursor is genesis
	Size     int64         // of its contents
	Layout   []byte        // the owner's description of the contents

	owner Owner
	path  string
	seed  uint64 // of its checksums

	unread atomic.Bool // a read has failed, which says nothing of its bytes
}

// Code implements canon.Value, for the last page.
func (p *Part) Code(c *canon.Codec) {
	canon.Version(c, 1)
	p.owner.Network.Code(c)
	canon.U16(c, &p.owner.Processor)
	canon.String(c, &p.owner.Format, 256)
	p.From.Code(c)
	p.To.Code(c)
	canon.U64(c, &p.Size)
	canon.Bytes(c, &p.Layout, 1024)
}

func newPart(path string) *Part {
	return &Part{path: path, seed: xxhash.Sum64String(filepath.Base(path))}
}

func (p *Part) checksum(number int64, data []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(p.seed + uint64(number))
	_, _ = digest.Write(data) // it cannot fail
	return digest.Sum64()
}

func (p *Part) intact(number int64, page []byte) bool {
	return binary.BigEndian.Uint64(page[PageData:]) == p.checksum(number, page[:PageData])
}

// Damage is the error that a part is not as it was written, or cannot be read. Its owner must drop that part and all after it.
type Damage struct {
	Part *Part
	Err  error
}

func (d *Damage) Error() string {
	if IsUnread(d) {
		return fmt.Sprintf("%v; the file is kept, so move it aside if the disk has lost it for good", d.Err)
	}
	return fmt.Sprintf("%s is damaged: %v", d.Part.path, d.Err)
}

func (d *Damage) Unwrap() error { return d.Err }

// blame turns a failure to read into Damage, unless it is the machine's, which reading the log again would not cure.
func (p *Part) blame(err error) error {
	if !disk.Unreadable(err) {
		return err
	}
	damage := &Damage{p, err}
	if IsUnread(damage) {
		p.unread.Store(true)
	}
	return damage
}

// IsUnread reports whether an error is Damage only in that the system has failed to read a file. Until a chain has been compared with
// the log, its owner must not go on without such a part, which may be all that shows that log to be another.
func IsUnread(err error) bool {
	damage, is := errors.AsType[*Damage](err)
	return is && errors.As(damage.Err, new(syscall.Errno)) && !errors.Is(damage.Err, fs.ErrNotExist)
}

// Decode decodes bytes that have been read from the part. They have passed their checksum, so a failure is not Damage.
func (p *Part) Decode(data []byte, v canon.Value) error { return format.Decode(p.path, data, v) }

// readPart reads a file's last page. If that is in an unknown format, the part comes too, as far as it was decoded.
func readPart(path string) (*Part, error) {
	p := newPart(path)
	r, err := p.Open()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	info, err := r.file.Stat()
	if err != nil {
		return nil, p.blame(err)
	}
	page := make([]byte, pageBytes)
	_, err = readAt(r.file, page, max(0, info.Size()-pageBytes))
	if err != nil {
		return nil, p.blame(err)
	}
	if !p.intact(lastPage, page) {
		return nil, p.blame(errors.New("its last page is missing or has a wrong checksum"))
	}
	length := min(int(binary.BigEndian.Uint16(page)), PageData-2)
	if err := p.Decode(slices.Clone(page[2:2+length]), p); err != nil {
		return p, err
	}
	pages := (p.Size+PageData-1)/PageData + 1
	if info.Size() != pages*pageBytes || p.To.Height <= p.From.Height {
		return nil, p.blame(errors.New("it does not match its own description"))
	}
	return p, nil
}

// readAt is a variable so that tests can fail a read.
var readAt = (*os.File).ReadAt

// Reader reads a part's contents, and checks every page that it touches. It is safe for concurrent use.
type Reader struct {
	part *Part
	file *os.File
}

// Open returns a reader of the part, which the caller must close.
func (p *Part) Open() (*Reader, error) {
	file, err := os.Open(p.path)
	if err != nil {
		return nil, p.blame(err)
	}
	return &Reader{p, file}, nil
}

// Close releases the file.
func (r *Reader) Close() error { return r.file.Close() }

// Read returns length bytes of the contents. They lie in the buffer, which it grows as needed.
func (r *Reader) Read(buffer *[]byte, offset, length int64) ([]byte, error) {
	if offset < 0 || length < 0 || offset+length > r.part.Size {
		return nil, r.part.blame(fmt.Errorf("it does not have %d bytes at %d", length, offset))
	}
	first, end := offset/PageData, (offset+length+PageData-1)/PageData
	size := int(end-first) * pageBytes
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	pages := *buffer
	_, err := readAt(r.file, pages, first*pageBytes)
	if err != nil {
		return nil, r.part.blame(err)
	}
	for i := range end - first {
		page := pages[i*pageBytes:][:pageBytes]
		if !r.part.intact(first+i, page) {
			return nil, r.part.blame(fmt.Errorf("page %d has a wrong checksum", first+i))
		}
		if i > 0 {
			copy(pages[i*PageData:], page[:PageData]) // close the gap that the checksums leave
		}
	}
	return pages[offset-first*PageData:][:length], nil
}

// Draft is a part that is being written. After a failure it ignores what it is given, and Folder.Write reports it.
type Draft struct {
	part *Part
	out  *bufio.Writer
	page []byte
}

// Size returns the length of the contents so far.
func (d *Draft) Size() int64 { return d.part.Size }

// Append adds to the contents.
func (d *Draft) Append(data []byte) {
	for len(data) > 0 {
		n := min(len(data), PageData-len(d.page))
		d.page, data = append(d.page, data[:n]...), data[n:]
		d.part.Size += int64(n)
		if len(d.page) == PageData {
			d.endPage(d.part.Size/PageData - 1)
		}
	}
}

// Write is Append as an io.Writer.
func (d *Draft) Write(data []byte) (int, error) {
	d.Append(data)
	return len(data), nil
}

// Scratch returns an empty file on the folder's disk, which is gone once the caller has closed it.
func (d *Draft) Scratch() (*os.File, error) {
	file, err := os.CreateTemp(filepath.Dir(d.part.path), "*"+draftSuffix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d *Draft) endPage(number int64) {
	clear(d.page[len(d.page):PageData])
	data := d.page[:PageData]
	_, _ = d.out.Write(binary.BigEndian.AppendUint64(data, d.part.checksum(number, data))) // Flush repeats any error
	d.page = d.page[:0]
}

// Write makes a part, which appears in the folder whole and synced or not at all. The function fill writes the
// contents and describes them in layout, which is encoded once it has returned. If the folder is emptied
// meanwhile, the error is Damage to the new part.
func (f *Folder) Write(from, to writer.Cursor, layout canon.Value, fill func(*Draft) error) (*Part, error) {
	name := fmt.Sprintf("%012d-%012d-%s%s", from.Height, to.Height, strings.ToLower(rand.Text()), partSuffix)
	part := newPart(filepath.Join(f.dir, name))
	part.From, part.To, part.owner = from, to, f.owner
	err := f.create(part, layout, fill)
	if errors.Is(err, fs.ErrNotExist) && !errors.As(err, new(*Damage)) {
		err = &Damage{part, err}
	}
	if err != nil {
		return nil, err
	}
	return part, nil
}

func (f *Folder) create(part *Part, layout canon.Value, fill func(*Draft) error) error {
	if err := f.claim(); err != nil {
		return err
	}
	file, err := os.OpenFile(part.path+draftSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = part.write(file, layout, fill)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = durable.Rename(file.Name(), part.path)
	}
	if err != nil {
		f.remove(file.Name())
	}
	return err
}

func (p *Part) write(file io.Writer, layout canon.Value, fill func(*Draft) error) error {
	d := &Draft{part: p, out: bufio.NewWriterSize(file, 256<<10), page: make([]byte, 0, pageBytes)}
	err := fill(d)
	if err != nil {
		return err
	}
	if len(d.page) > 0 {
		d.endPage(p.Size / PageData)
	}
	p.Layout = canon.Encode(layout)
	description := canon.Encode(p)
	d.page = append(binary.BigEndian.AppendUint16(d.page, uint16(len(description))), description...)
	d.endPage(lastPage)
	return d.out.Flush()
}
