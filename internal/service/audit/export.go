package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Files names what an audit writes. An empty name leaves that file out.
type Files struct {
	History  string // CSV: every transfer
	Entries  string // CSV: every entry of any kind, with its time and all its fields
	Balances string // CSV: every account
	// Raw gets the canonical bytes of the blocks up to the one that holds the last position. Their
	// seals, which differ between validators, go to SealsOf(Raw).
	Raw string
}

// SealsOf returns the name of the file that has the seals of a raw log.
func SealsOf(raw string) string { return raw + ".seals" }

// growing names the files that a resumed audit continues.
func (f Files) growing() []string {
	if f.Raw == "" {
		return []string{f.History, f.Entries}
	}
	return []string{f.History, f.Entries, f.Raw, SealsOf(f.Raw)}
}

// extent is how much has been written to a file, and its checksum.
type extent struct {
	Length int64
	CRC    uint32
}

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// extents describes the growing files.
type extents struct{ History, Entries, Raw, Seals extent }

// exports writes the Files.
type exports struct {
	history, entries, raw, seals *output
	balances                     string
	position                     uint64  // the last one recorded
	atPosition                   extents // after the block that holds it
	sent                         sent    // by an earlier run
	scratch                      []byte
}

// openExports starts the files, or continues them from the given extents.
func openExports(files Files, at extents) (*exports, error) {
	e := &exports{balances: files.Balances}
	var errs [4]error
	if e.history, errs[0] = openOutput(files.History, at.History); at.History.Length == 0 {
		e.history.write([]byte("position,key,from,to,amount,outcome\n"))
	}
	e.entries, errs[3] = openOutput(files.Entries, at.Entries)
	if at.Entries.Length == 0 {
		e.entries.write([]byte(entriesHeading))
	}
	if files.Raw != "" {
		e.raw, errs[1] = openOutput(files.Raw, at.Raw)
		e.seals, errs[2] = openOutput(SealsOf(files.Raw), at.Seals)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

func (e *exports) entry(l *ledger.Logged) {
	repeating(l.Position <= e.sent.position, e.history, e.entries)
	if e.history != nil && l.Kind == ledger.Transfer {
		e.transfer(l)
	}
	if e.entries != nil {
		e.scratch = appendEntry(e.scratch[:0], l)
		e.entries.write(e.scratch)
	}
}

func (e *exports) transfer(l *ledger.Logged) {
	row := append(strconv.AppendUint(e.scratch[:0], l.Position, 10), ',')
	row = append(append(row, l.Key.String()...), ',')
	row = appendAccount(appendAccount(row, l.From), l.To)
	row = append(strconv.AppendInt(row, l.Amount, 10), ',')
	e.scratch = append(append(row, l.Outcome.String()...), '\n')
	e.history.write(e.scratch)
}

// appendAccount appends a cell and its comma.
func appendAccount(row []byte, a ledger.Account) []byte {
	row = append(strconv.AppendUint(row, uint64(a.Processor), 10), ':')
	return append(strconv.AppendUint(row, uint64(a.Index), 10), ',')
}

// block ends a block, after which the audit stands at a position. Whoever follows the files sees it at once.
func (e *exports) block(b *proof.Block, position uint64) error {
	if e.raw != nil {
		repeating(b.Header.Height <= e.sent.height, e.raw, e.seals)
		e.record(e.raw, canon.Func(b.CodeCanonical))
		e.record(e.seals, canon.Func(b.CodeVotes))
	}
	if position > e.position {
		e.position, e.atPosition = position, e.extents()
	}
	return errors.Join(e.history.flush(), e.entries.flush(), e.raw.flush(), e.seals.flush())
}

// record writes a value after its length.
func (e *exports) record(o *output, v canon.Value) {
	e.scratch = canon.Append(append(e.scratch[:0], 0, 0, 0, 0), v)
	binary.BigEndian.PutUint32(e.scratch, uint32(len(e.scratch)-4))
	o.write(e.scratch)
}

func (e *exports) extents() extents {
	return extents{e.history.extent(), e.entries.extent(), e.raw.extent(), e.seals.extent()}
}

func (e *exports) sync() error {
	return errors.Join(e.history.sync(), e.entries.sync(), e.raw.sync(), e.seals.sync())
}

// finish writes the balances, with or without the authority's.
// If trim is set it drops the empty blocks after the last position, so that
// the raw log depends on that position alone.
func (e *exports) finish(balances [][]int64, withAuthority, trim bool) error {
	if trim {
		if err := errors.Join(e.raw.cut(e.atPosition.Raw.Length), e.seals.cut(e.atPosition.Seals.Length)); err != nil {
			return err
		}
	}
	o, err := openOutput(e.balances, extent{})
	if o == nil {
		return err
	}
	o.write([]byte("account,balance\n"))
	for book, accounts := range balances {
		if book == ledger.Authority.Book() && !withAuthority {
			continue
		}
		for index, balance := range accounts {
			row := appendAccount(e.scratch[:0], ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(index)})
			e.scratch = append(strconv.AppendInt(row, balance, 10), '\n')
			o.write(e.scratch)
		}
	}
	return o.close()
}

func (e *exports) close() error {
	return errors.Join(e.history.close(), e.entries.close(), e.raw.close(), e.seals.close())
}

// output is a file that grows. A nil one takes everything and keeps nothing. A failed write shows at
// the next flush.
type output struct {
	file    *os.File
	buffer  *bufio.Writer
	written extent
	dropped int64 // of that, by cut
	pipe    bool  // or anything else that cannot be cut back
	mute    bool  // it has had what is being written, which is only counted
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
	if path == "" {
		return nil, nil
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	o := &output{file: file, buffer: bufio.NewWriterSize(file, 1<<20), written: keep}
	info, err := file.Stat()
	if err = errors.Join(err, checkStart(path, keep)); err == nil {
		o.pipe = !info.Mode().IsRegular()
		err = o.cut(keep.Length)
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

func (o *output) write(data []byte) {
	if o != nil {
		n := len(data)
		if !o.mute {
			n, _ = o.buffer.Write(data) // the buffer remembers an error
		}
		o.written = extent{o.written.Length + int64(n), crc32.Update(o.written.CRC, crcTable, data[:n])}
	}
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
	if err := o.buffer.Flush(); err != nil || o.pipe {
		return err
	}
	open, err := o.file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(o.file.Name())
	if err == nil && (!os.SameFile(open, named) || named.Size() != o.written.Length-o.dropped) {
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

func (o *output) close() error {
	if o == nil {
		return nil
	}
	return errors.Join(o.flush(), o.file.Close())
}
