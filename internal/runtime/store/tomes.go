package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// A tome is one file with shares.Tome volumes, each as it would be in a file of its own. It begins with two copies of a table that
// says where they are, so that no bad sector hides more than it holds. It never changes: a volume that is put again gets its own
// file, which goes before the tome's copy until they are bound anew. An empty file beside it says for which place it is checked.
const (
	tomeSuffix, checkedInfix = ".tome", ".checked-"
	draftName                = "tome" + draftSuffix
	tomeVersion              = 1
	tableBytes, rowBytes     = 36 << 10, valueHeaderBytes + 1 + 8 + 2 + 8 + 8
	// bindBytes is about how much is written, synced and read back at a time.
	bindBytes = 1 << 20
)

func tomeName(tome uint64) string { return fmt.Sprintf("%010d", tome*shares.Tome) + tomeSuffix }

func checkedName(tome uint64, place int) string {
	return fmt.Sprintf("%010d%s%d", tome*shares.Tome, checkedInfix, place)
}

// row says where a volume is in its tome, and for which place that was bound.
type row struct {
	number   uint64
	place    uint16
	from, to uint64
}

func (r *row) Code(c *canon.Codec) {
	canon.Version(c, tomeVersion)
	canon.U64(c, &r.number)
	canon.U16(c, &r.place)
	canon.U64(c, &r.from)
	canon.U64(c, &r.to)
}

// tomes is what a shelf knows of its tomes. Only the goroutine that puts volumes may change it.
type tomes struct {
	mu      sync.RWMutex
	present map[uint64]bool
	checked map[uint64][]int // the places that its marks name; a copy of the folder may have several
	placed  map[uint64]int   // the place that its file names, once that has been seen to be whole

	scrubbed mark
	draft    *tomeDraft // nil unless one is being bound
}

type tomeDraft struct {
	file    disk.File
	next    uint64 // the volume
	table   []byte
	written int64
	pending []byte
}

var _ shares.Bindery = (*shelf)(nil)

// list learns of the tomes from the names in their folder, and returns the number that follows the last.
func (t *tomes) list(names []string) (end uint64) {
	t.present, t.checked, t.placed = map[uint64]bool{}, map[uint64][]int{}, map[uint64]int{}
	for _, name := range names {
		first, suffix, _ := strings.Cut(name, ".")
		number, _ := strconv.ParseUint(first, 10, 62)
		place, _ := strconv.Atoi(strings.TrimPrefix("."+suffix, checkedInfix))
		switch tome := number / shares.Tome; name {
		case tomeName(tome):
			t.present[tome], end = true, max(end, number+shares.Tome)
		case checkedName(tome, place):
			t.checked[tome] = append(t.checked[tome], place)
		}
	}
	return end
}

func (t *tomes) has(tome uint64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.present[tome]
}

func (t *tomes) setPresent(tome uint64, present bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.present[tome] = present
}

// Checked implements shares.Bindery.
func (h *shelf) Checked(tome uint64, place int) bool {
	places := h.tomes.checked[tome]
	if len(places) != 1 || places[0] != place || !h.tomes.has(tome) {
		return false
	}
	if _, seen := h.tomes.placed[tome]; !seen && h.learnPlace(tome) != nil {
		return false
	}
	return h.tomes.placed[tome] == place
}

// learnPlace reads a tome's last row. A mark is a file of its own, so the tome beside it may have been replaced or cut.
func (h *shelf) learnPlace(tome uint64) error {
	return h.atRow((tome+1)*shares.Tome-1, func(_ string, file disk.File, last row) error {
		if _, err := readAt(file, int64(last.to)-1, 1); err != nil {
			return err
		}
		h.tomes.placed[tome] = int(last.place)
		return nil
	})
}

// Scrubbed implements shares.Bindery.
func (h *shelf) Scrubbed() uint64 { return h.tomes.scrubbed.value.Load() }

// SetScrubbed implements shares.Bindery.
func (h *shelf) SetScrubbed(tome uint64) error {
	return h.change(func() error { return h.tomes.scrubbed.set(tome) })
}

// Doubt implements shares.Bindery.
func (h *shelf) Doubt(tome uint64) error { return h.change(func() error { return h.doubt(tome) }) }

func (h *shelf) doubt(tome uint64) (err error) {
	if d := h.tomes.draft; d != nil && d.next/shares.Tome == tome {
		h.dropDraft()
	}
	places := h.tomes.checked[tome]
	if len(places) == 0 {
		return nil
	}
	delete(h.tomes.checked, tome)
	delete(h.tomes.placed, tome)
	for _, place := range places {
		err = errors.Join(err, h.dir.remove(checkedName(tome, place)))
	}
	return cmp.Or(err, h.dir.sync())
}

// Bind implements shares.Bindery. It deletes no file before the tome that replaces it is durable, and has been read back.
// Nothing depends on a draft, so a failure to write one does not stop the store.
func (h *shelf) Bind(v *shares.Volume, share shares.Share, place int) (err error) {
	if err = h.health.Err(); err == nil && v.Number%shares.Tome == 0 {
		err = h.beginTome(v.Number)
	}
	if d := h.tomes.draft; err == nil && (d == nil || d.next != v.Number) {
		err = errors.New("the tome has been doubted meanwhile")
	} else if err == nil {
		if d.add(v, share, place); len(d.pending) >= bindBytes || d.next%shares.Tome == 0 {
			err = h.extendDraft(d)
		}
	}
	if err != nil {
		h.dropDraft()
		return err
	} else if (v.Number+1)%shares.Tome != 0 {
		return nil
	}
	return h.change(func() error { return h.finishTome(v.Number/shares.Tome, place) })
}

// beginTome replaces any draft that an earlier process has left.
func (h *shelf) beginTome(first uint64) error {
	h.dropDraft()
	if err := h.shedReplaced(first / shares.Tome); err != nil {
		return err
	}
	file, err := h.dir.fs.Create(h.dir.join(draftName))
	if err == nil {
		h.tomes.draft = &tomeDraft{file: file, next: first, written: 2 * tableBytes}
	}
	return err
}

func (h *shelf) dropDraft() {
	if d := h.tomes.draft; d != nil {
		_, _ = d.file.Close(), h.dir.remove(draftName) // otherwise the next draft replaces it
		h.tomes.draft = nil
	}
}

func (d *tomeDraft) add(v *shares.Volume, share shares.Share, place int) {
	from := d.written + int64(len(d.pending))
	d.pending, d.next = appendValue(appendValue(d.pending, v), &share), v.Number+1
	d.table = appendValue(d.table, &row{v.Number, uint16(place), uint64(from), uint64(d.written) + uint64(len(d.pending))})
}

// extendDraft writes what is pending. It leaves room for the write-ahead log: half as much as the tome will take, judging by its volumes so far.
func (h *shelf) extendDraft(d *tomeDraft) error {
	written := uint64(d.written)
	expected := (written + uint64(len(d.pending))) * shares.Tome / uint64(len(d.table)/rowBytes)
	if free, _, err := h.dir.fs.Space(h.dir.path); err == nil && free+written < expected+expected/2 {
		return errors.New("the disk has too little room")
	}
	err := d.writeSurely(d.pending, d.written)
	if d.written, d.pending = d.written+int64(len(d.pending)), d.pending[:0]; err != nil || d.next%shares.Tome != 0 {
		return err
	}
	return d.writeSurely(bytes.Repeat(append(d.table, make([]byte, tableBytes-len(d.table))...), 2), 0)
}

func (d *tomeDraft) writeSurely(data []byte, at int64) error {
	if _, err := d.file.WriteAt(data, at); err != nil {
		return err
	} else if err := d.file.SyncData(); err != nil {
		return err
	}
	d.file.Uncache(0)
	defer d.file.Uncache(0)
	back, err := readAt(d.file, at, len(data))
	if err == nil && !bytes.Equal(back, data) {
		return errors.New("a tome does not read back as it was written")
	}
	return err
}

// finishTome may be interrupted anywhere: the tome is then unchecked, and is bound again.
func (h *shelf) finishTome(tome uint64, place int) error {
	file := h.tomes.draft.file
	h.tomes.draft = nil
	if err := cmp.Or(file.Close(), h.doubt(tome)); err != nil {
		return err
	} else if err := h.dir.fs.Rename(h.dir.join(draftName), h.dir.join(tomeName(tome))); err != nil {
		return err
	} else if err := h.dir.sync(); err != nil {
		return err
	}
	h.tomes.setPresent(tome, true)
	if err := h.removeLoose(tome); err != nil {
		return err
	}
	file, err := h.dir.publish(checkedName(tome, place), nil)
	if err != nil {
		return err
	}
	h.tomes.checked[tome] = []int{place}
	return file.Close()
}

// removeLoose deletes the files of a tome's volumes, and then their folder if nothing else is in it.
func (h *shelf) removeLoose(tome uint64) error {
	dir, _ := h.locate(tome * shares.Tome)
	names, err := dir.fs.List(dir.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	left := len(names)
	for _, name := range names {
		if number, ok := h.numberOf(dir, name); ok && number/shares.Tome == tome {
			if err := dir.remove(name); err != nil {
				return err
			}
			left--
		}
	}
	if err := dir.sync(); err != nil || left > 0 {
		return err
	}
	h.ready = folder{}
	_ = dir.fs.Remove(dir.path) // it may have a file that cannot be deleted
	return nil
}

// loadBound is loadAt for a volume in a tome.
func (h *shelf) loadBound(number uint64, at int64, values ...canon.Value) error {
	return h.atRow(number, func(path string, file disk.File, r row) error {
		return decodeValues(path, file, int64(r.from)+at, int64(r.to), values...)
	})
}

// atRow opens a volume's tome, and finds its row in either table. It leaves nothing in the page cache.
func (h *shelf) atRow(number uint64, read func(path string, file disk.File, r row) error) error {
	path := h.dir.join(tomeName(number / shares.Tome))
	file, err := h.dir.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer file.Uncache(0)
	var r row
	for table := range int64(2) {
		from := table*tableBytes + int64(number%shares.Tome)*rowBytes
		failure := decodeValues(path, file, from, from+rowBytes, &r)
		if failure == nil && r.number == number {
			return read(path, file, r)
		} else if format.Refusal(failure) != nil {
			return failure
		} else if err == nil || isLost(err) { // a row that cannot be read may be whole
			err = cmp.Or(failure, errDamaged)
		}
	}
	return err
}

// loose returns the volumes of a tome that have files of their own.
func (h *shelf) loose(tome uint64) (map[uint64]bool, error) {
	dir, _ := h.locate(tome * shares.Tome)
	names, err := dir.fs.List(dir.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	numbers := map[uint64]bool{}
	for _, name := range names {
		if number, ok := h.numberOf(dir, name); ok && number/shares.Tome == tome {
			numbers[number] = true
		}
	}
	return numbers, err
}

// unbind gives each volume of a tome a file of its own again, and then has a function do away with the tome.
func (h *shelf) unbind(tome uint64, dispose func(path string) error) error {
	loose, err := h.loose(tome)
	for number := tome * shares.Tome; number < (tome+1)*shares.Tome && err == nil; number++ {
		if !loose[number] {
			err = h.loosen(number)
		}
	}
	if err != nil {
		return err
	}
	return h.change(func() error {
		h.tomes.setPresent(tome, false)
		delete(h.tomes.placed, tome)
		return cmp.Or(dispose(h.dir.join(tomeName(tome))), h.dir.sync())
	})
}

func (h *shelf) loosen(number uint64) error {
	v, err := h.Volume(number)
	var share shares.Share
	if err == nil {
		if share, err = h.Share(v); err == nil || isLost(err) {
			err = h.PutVolume(v, share)
		}
	}
	if isLost(err) {
		return nil
	}
	return err
}
