package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Each account has a cell in its book's file: a length, and room for the largest profile. Cells that
// were never written read as empty, and take no space.
//
// An index has the running hash of each page's cells, whatever they hold. A page is whole exactly if
// that equals the hash in the sealed books, so there is nothing else to track: a gap, a torn write and
// rot all show as a page to fetch again.
//
// A book whose file cannot be opened gets a spare, which takes all its writes from then on. The first file is kept, since the fault
// may pass, and every validator may have met it. A cell of the spare counts unless it is empty.
const (
	cellBytes = 2 + ledger.MaxProfile
	pageBytes = ledger.ProfilePage * cellBytes
	// indexEvery is how much of a backfill a crash can lose.
	indexEvery = 256 << 20
	pagesName  = "index"
)

// pageSum describes the first cells of a page. The rest count as empty.
type pageSum struct {
	cells    uint16
	hash     canon.Hash
	checksum uint32
}

type profiles struct {
	dir folder
	log *slog.Logger
	// unsettled counts the fetched pages that a crash would forget.
	unsettled atomic.Int64

	// For the background writer.
	unmeasured []string // files of which no index tells, and whose lengths are unknown
	files      map[uint16]disk.File
	dirty      map[uint16]bool
	unsynced   int
	unindexed  int
	fetched    int64 // pages, since the last index
	buffer     []byte

	cells sync.RWMutex // held to keep the files in step with pages and books

	mu    sync.Mutex // never held while waiting for the disk
	pages map[wire.PageID]pageSum
	books *ledger.Books // after the last block whose profiles are written
	// damaged has the pages that were found so, until they are seen to be whole again.
	damaged map[wire.PageID]bool
	// unread has the pages whose last read failed. They are fetched again, since writing mends a bad sector. But the
	// fault may pass, and no peer may have them, so they keep their sums, and count again once they can be read.
	unread map[wire.PageID]bool
	// unsummed has the pages whose sums may be out of date. It changes only under the store's lock on keeping.
	unsummed map[wire.PageID]bool
}

type pageLine struct {
	id wire.PageID
	pageSum
}

func codePages(lines *[]pageLine) canon.Value {
	return canon.Func(func(c *canon.Codec) {
		canon.Version(c, formatVersion)
		canon.List(c, lines, 1<<30, func(c *canon.Codec, line *pageLine) {
			line.id.Code(c)
			canon.U16(c, &line.cells)
			line.hash.Code(c)
			canon.U32(c, &line.checksum)
		})
	})
}

func openProfiles(root folder, log *slog.Logger) (*profiles, error) {
	dir, names, err := root.sub("profiles")
	if err != nil {
		return nil, err
	}
	p := &profiles{
		dir: dir, log: log, files: map[uint16]disk.File{}, dirty: map[uint16]bool{},
		pages: map[wire.PageID]pageSum{}, books: new(ledger.Books), damaged: map[wire.PageID]bool{}, unread: map[wire.PageID]bool{},
		unsummed: map[wire.PageID]bool{},
	}
	var lines []pageLine
	if err := dir.load(pagesName, codePages(&lines)); format.Refusal(err) != nil {
		return nil, err
	} else if err != nil {
		return p, p.reindex(names)
	}
	for _, line := range lines {
		p.pages[line.id] = line.pageSum
	}
	return p, nil
}

// reindex reads every page. That is slow, but imported profiles may exist nowhere else.
func (p *profiles) reindex(names []string) error {
	p.unmeasured = names
	if err := p.measure(); disk.Unreadable(err) {
		p.log.Warn("a file of profiles cannot be read; it is kept, and will be tried again", "error", err)
	} else if err != nil {
		return err
	}
	for _, id := range p.toSum() {
		if err := p.resum(id, ledger.ProfilePage); err != nil {
			return err
		}
	}
	return nil
}

// measure notes that every page of the unmeasured files must be summed. A file whose length cannot be had stays unmeasured.
func (p *profiles) measure() (failure error) {
	p.unmeasured = slices.DeleteFunc(p.unmeasured, func(name string) bool {
		book, err := strconv.ParseUint(name, 10, 16)
		if err != nil {
			return true
		}
		size, err := p.dir.fs.longest(p.dir.join(name))
		failure = errors.Join(failure, err)
		p.mu.Lock()
		defer p.mu.Unlock()
		for number := int64(0); number*pageBytes < size; number++ {
			if id := (wire.PageID{Book: uint16(book), Number: uint32(number)}); err == nil || p.pages[id].cells == 0 {
				p.unsummed[id] = true
			}
		}
		return err == nil
	})
	return failure
}

func (p *profiles) toSum() []wire.PageID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Keys(p.unsummed), inFileOrder)
}

func (p *profiles) sum(id wire.PageID) (pageSum, *ledger.Books) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pages[id], p.books
}

func (p *profiles) setSum(id wire.PageID, sum pageSum) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pages[id] = sum
}

func (p *profiles) setBooks(books *ledger.Books) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.books = books
}

// read returns a page's first cells.
func (p *profiles) read(id wire.PageID, cells uint16) ([]byte, error) {
	name := strconv.Itoa(int(id.Book))
	data, err := p.readFile(id, cells, func() (disk.File, error) { return p.dir.open(name) })
	if current, _ := p.dir.fs.current(p.dir.join(name)); err != nil || !strings.HasSuffix(current, spareSuffix) {
		return data, err
	}
	if sum, _ := p.sum(id); sum.cells == cells && sum.checksum == checksum(data) {
		return data, nil
	}
	first, err := p.readFile(id, cells, func() (disk.File, error) { return p.dir.fs.openFormer(p.dir.join(name)) })
	for at := 0; at < len(first); at += cellBytes {
		if binary.BigEndian.Uint16(data[at:]) == 0 {
			copy(data[at:at+cellBytes], first[at:])
		}
	}
	return data, err
}

func (p *profiles) readFile(id wire.PageID, cells uint16, open func() (disk.File, error)) ([]byte, error) {
	data := make([]byte, int(cells)*cellBytes)
	file, err := open()
	if errors.Is(err, fs.ErrNotExist) {
		return data, nil
	} else if disk.Unreadable(err) {
		return nil, errors.Join(errDamaged, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.ReadAt(data, int64(id.Number)*pageBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(errDamaged, err)
	}
	return data, nil
}

func parseCells(data []byte) (list [][]byte) {
	for cell := range slices.Chunk(data, cellBytes) {
		list = append(list, cell[2:][:min(binary.BigEndian.Uint16(cell), ledger.MaxProfile)])
	}
	return list
}

func appendCell(data, profile []byte) []byte {
	data = append(binary.BigEndian.AppendUint16(data, uint16(len(profile))), profile...)
	return append(data, make([]byte, ledger.MaxProfile-len(profile))...)
}

// resum sums a page's first cells up from the disk. After a failed read, the scrub tries again.
func (p *profiles) resum(id wire.PageID, cells uint16) error {
	data, err := p.read(id, cells)
	if errors.Is(err, errDamaged) {
		p.setUnsummed(id, true)
		return nil
	} else if err != nil {
		return err
	}
	p.setUnsummed(id, false)
	page := wire.Page{ID: id, Profiles: parseCells(data)}
	for len(page.Profiles) > 0 && len(page.Profiles[len(page.Profiles)-1]) == 0 {
		page.Profiles = page.Profiles[:len(page.Profiles)-1]
	}
	p.setSum(id, pageSum{uint16(len(page.Profiles)), page.Hash(), checksum(data[:len(page.Profiles)*cellBytes])})
	p.unindexed++
	return nil
}

func (p *profiles) setUnsummed(id wire.PageID, unsummed bool) {
	if p.setUnread(id, unsummed) && unsummed {
		p.log.Warn("a page of profiles cannot be read, and will be fetched again", "book", id.Book, "page", id.Number)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.unsummed, id); unsummed {
		p.unsummed[id] = true
	}
}

// edit returns a book's file, which the next sync will cover.
func (p *profiles) edit(book uint16) (disk.File, error) {
	if p.files[book] == nil {
		file, err := p.dir.editOrSpare(strconv.Itoa(int(book)))
		if err != nil {
			return nil, err
		}
		p.files[book] = file
	}
	p.dirty[book] = true
	return p.files[book], nil
}

func (p *profiles) write(id wire.PageID, cell uint16, data []byte) error {
	file, err := p.edit(id.Book)
	if err == nil {
		_, err = file.WriteAt(data, int64(id.Number)*pageBytes+int64(cell)*cellBytes)
	}
	p.unsynced, p.unindexed = p.unsynced+len(data), p.unindexed+len(data)
	return err
}

// putPage stores a fetched page. Accounts may have been opened in it since it was asked for.
func (p *profiles) putPage(page *wire.Page) error {
	p.buffer, p.fetched = p.buffer[:0], p.fetched+1
	for _, profile := range page.Profiles {
		p.buffer = appendCell(p.buffer, profile)
	}
	fetched := pageSum{uint16(len(page.Profiles)), page.Hash(), checksum(p.buffer)}
	p.cells.Lock()
	err := p.write(page.ID, 0, p.buffer)
	if old, _ := p.sum(page.ID); old.cells > fetched.cells {
		err = cmp.Or(err, p.resum(page.ID, old.cells))
	} else {
		p.setSum(page.ID, fetched)
		p.setUnsummed(page.ID, false)
	}
	p.cells.Unlock()
	return cmp.Or(err, p.pace())
}

// commit stores the profiles that a block opens.
func (p *profiles) commit(b *proof.Block, books *ledger.Books) error {
	order, added := openedBy(b, books)
	var err error
	p.cells.Lock()
	for _, id := range order {
		err = cmp.Or(err, p.extend(id, added[id], books.Books[id.Book].Profiles))
	}
	p.setBooks(books)
	p.cells.Unlock()
	return cmp.Or(err, p.pace())
}

// extend adds a block's profiles to a page. It is given the sealed hashes of the book's pages after that block.
func (p *profiles) extend(id wire.PageID, o *opened, sealed []canon.Hash) error {
	sum, _ := p.sum(id)
	from, end := min(sum.cells, o.first), o.first+uint16(len(o.profiles))
	data := make([]byte, int(o.first-from)*cellBytes)
	for _, profile := range o.profiles {
		data = appendCell(data, profile)
	}
	if from < sum.cells { // a replay, or a block that had been a hole
		if old, err := p.read(id, end); err == nil && end <= sum.cells && bytes.HasSuffix(old, data) {
			return nil
		}
		return cmp.Or(p.write(id, from, data), p.resum(id, max(sum.cells, end)))
	}
	for i, profile := range o.profiles {
		if len(profile) > 0 {
			sum.hash = ledger.ExtendProfiles(sum.hash, id.First()+uint32(o.first)+uint32(i), profile)
		}
	}
	p.setSum(id, pageSum{end, sum.hash, crc32.Update(sum.checksum, castagnoli, data)})
	if int(id.Number) >= len(sealed) || sum.hash != sealed[id.Number] {
		// Only the books can show that the cells between are empty. These may hold what is left of a damaged page, and
		// every other copy may be damaged too. The page does not count as whole, so it is fetched again.
		from, data = o.first, data[int(o.first-from)*cellBytes:]
	}
	return p.write(id, from, data)
}

// trim empties the cells of accounts that the books do not have. Blocks that were given up had opened those.
func (p *profiles) trim(books *ledger.Books) (err error) {
	p.cells.Lock()
	for _, id := range p.indexed() {
		opened := 0
		if int(id.Book) < len(books.Books) {
			opened = max(int(books.Books[id.Book].Accounts)-int(id.First()), 0)
		}
		if sum, _ := p.sum(id); int(sum.cells) > opened {
			err = cmp.Or(err, p.write(id, uint16(opened), make([]byte, (int(sum.cells)-opened)*cellBytes)), p.resum(id, uint16(opened)))
		}
	}
	p.cells.Unlock()
	return cmp.Or(err, p.settle())
}

func (p *profiles) pace() error {
	switch {
	case p.unindexed >= indexEvery:
		return p.settle()
	case p.unsynced >= syncBytes:
		return p.sync()
	}
	return nil
}

func (p *profiles) sync() error {
	for _, book := range slices.Sorted(maps.Keys(p.dirty)) {
		if err := p.files[book].SyncData(); err != nil {
			return err
		}
	}
	clear(p.dirty)
	p.unsynced = 0
	return nil
}

// settle makes the cells durable, and then the index that describes them.
func (p *profiles) settle() error {
	if err := p.saveIndex(); err != nil {
		return err
	}
	p.unsettled.Add(-p.fetched)
	p.fetched = 0
	return nil
}

func (p *profiles) saveIndex() error {
	if p.unindexed == 0 {
		return nil
	}
	if err := cmp.Or(p.sync(), p.dir.sync()); err != nil {
		return err
	}
	if len(p.unsummed)+len(p.unmeasured) > 0 { // an index that lacked them would outlast the fault
		p.unindexed = 0
		return errors.Join(p.dir.remove(pagesName), p.dir.sync())
	}
	p.mu.Lock()
	lines := make([]pageLine, 0, len(p.pages))
	for id, sum := range p.pages {
		lines = append(lines, pageLine{id, sum})
	}
	p.mu.Unlock()
	p.unindexed = 0
	return p.dir.save(pagesName, codePages(&lines))
}

func (p *profiles) close() {
	for _, file := range p.files {
		_ = file.Close()
	}
}
