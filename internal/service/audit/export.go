package audit

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Files names what an audit writes. An empty name leaves that file out.
type Files struct {
	History  string // CSV: every transfer
	Entries  string // CSV: every entry of any kind, with its time and all its fields
	Changes  string // CSV: the account of each opening, and the terms of each amendment
	Balances string // CSV: every account
	Flows    string // for ReadFlows
	// Raw gets the canonical bytes of the blocks up to the one that holds the last position. Their
	// seals, which differ between validators, go to SealsOf(Raw).
	Raw string
	// Result gets what Join needs to know of this audit, signed by Options.Key.
	Result string
}

// SealsOf returns the name of the file that has the seals of a raw log.
func SealsOf(raw string) string { return raw + ".seals" }

// growing names the files that a resumed audit continues.
func (f Files) growing() []string {
	if f.Raw == "" {
		return []string{f.History, f.Entries, f.Changes, f.Flows, f.Result}
	}
	return []string{f.History, f.Entries, f.Changes, f.Flows, f.Result, f.Raw, SealsOf(f.Raw)}
}

// extents describes the growing files.
type extents struct{ History, Entries, Raw, Seals, Result, Flows, Changes extent }

// exports writes the Files.
type exports struct {
	history, entries, raw, seals *output
	result, flows, changes       *output
	balances                     *whole
	position                     uint64          // the last one recorded
	atPosition                   extents         // after the block that holds it
	sent                         sent            // by an earlier run
	unbegun                      []*output       // still as an earlier audit left them
	copies                       map[string]bool // of those, that this run has made
	scratch                      []byte
}

// openExports starts the files, or continues them from the given extents.
func openExports(files Files, state string, at extents) (*exports, error) {
	if err := checkUntorn(state); err != nil {
		return nil, err
	}
	e := new(exports)
	var errs []error
	open := func(path string, at extent, heading string) *output {
		o, err := openUncut(path, at)
		if errs = append(errs, err); o == nil {
			return nil
		}
		e.unbegun = append(e.unbegun, o)
		if o.state = state; at.Length == 0 {
			o.write([]byte(heading))
		}
		return o
	}
	e.history = open(files.History, at.History, "position,key,from,to,amount,outcome\n")
	e.entries = open(files.Entries, at.Entries, entriesHeading)
	e.changes = open(files.Changes, at.Changes, changesHeading)
	e.result = open(files.Result, at.Result, resultHeading)
	e.flows = open(files.Flows, at.Flows, flowsHeading)
	if files.Raw != "" {
		e.raw, e.seals = open(files.Raw, at.Raw, ""), open(SealsOf(files.Raw), at.Seals, "")
	}
	if errors.Join(errs...) == nil {
		e.keepTail()
	}
	var err error
	e.balances, err = prepareWhole(files.Balances)
	err = errors.Join(append(errs, err)...)
	if err == nil && (at != extents{} || !slices.ContainsFunc(e.unbegun, func(o *output) bool { return o.found > 0 })) {
		err = e.begin()
	}
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

// begin cuts the files back. An audit that starts afresh waits with that until it has something to put in their place.
func (e *exports) begin() (err error) {
	if len(e.unbegun) > 0 {
		e.copies = map[string]bool{}
	}
	if err := e.keepEarlier(); err != nil {
		return err
	}
	for _, o := range e.unbegun {
		err = errors.Join(err, o.begin())
	}
	e.unbegun = nil
	return err
}

// rows are a block's lines for the history, the entries and the changes: first those that an earlier run has sent, and then the others.
type rows [2]lines

type lines struct{ history, entries, changes []byte }

// partOf returns where the lines of a position belong.
func (e *exports) partOf(r *rows, position uint64) *lines {
	if position <= e.sent.position {
		return &r[0]
	}
	return &r[1]
}

// format adds an entry to rows. It changes nothing else.
func (e *exports) format(r *rows, l *ledger.Logged) {
	part := e.partOf(r, l.Position)
	if e.history != nil && l.Kind == ledger.Transfer {
		part.history = appendTransfer(part.history, l)
	}
	if e.entries != nil {
		part.entries = appendEntry(part.entries, l)
	}
	if e.changes != nil {
		part.changes = appendChange(part.changes, l)
	}
}

func appendTransfer(row []byte, l *ledger.Logged) []byte {
	row = append(strconv.AppendUint(row, l.Position, 10), ',')
	row = append(append(row, l.Key.String()...), ',')
	row = appendAccount(appendAccount(row, l.From), l.To)
	row = append(strconv.AppendInt(row, l.Amount, 10), ',')
	return append(append(row, l.Outcome.String()...), '\n')
}

// appendAccount appends a cell and its comma.
func appendAccount(row []byte, a ledger.Account) []byte {
	row = append(strconv.AppendUint(row, uint64(a.Processor), 10), ':')
	return append(strconv.AppendUint(row, uint64(a.Index), 10), ',')
}

// block writes a block as far as its tally goes. Whoever follows the files sees it at once. The raw log may have it already.
func (e *exports) block(b *proof.Block, t *tally, inRaw bool) error {
	if err := e.begin(); err != nil {
		return err
	}
	for i, part := range t.rows {
		repeating(i == 0, e.history, e.entries, e.changes)
		e.history.writeLines(part.history)
		e.entries.writeLines(part.entries)
		e.changes.writeLines(part.changes)
	}
	if e.result != nil {
		e.record(e.result, t)
	}
	if e.raw != nil && !inRaw {
		repeating(b.Header.Height <= e.sent.height, e.raw, e.seals)
		e.record(e.raw, canon.Func(b.CodeCanonical))
		e.record(e.seals, canon.Func(b.CodeVotes))
	}
	if position := t.sums.Position; position > e.position {
		e.position, e.atPosition = position, e.extents()
	}
	return errors.Join(e.history.flush(), e.entries.flush(), e.changes.flush(), e.raw.flush(), e.seals.flush(), e.result.flush(), e.flows.flush())
}

// record writes a value after its length.
func (e *exports) record(o *output, v canon.Value) {
	e.scratch = canon.Append(append(e.scratch[:0], 0, 0, 0, 0), v)
	binary.BigEndian.PutUint32(e.scratch, uint32(len(e.scratch)-4))
	o.write(e.scratch)
}

// headsAPipe reports whether a heading goes where it cannot be taken back.
func (e *exports) headsAPipe() bool {
	return slices.ContainsFunc([]*output{e.history, e.entries, e.changes, e.flows}, func(o *output) bool { return o != nil && o.pipe })
}

func (e *exports) extents() extents {
	return extents{e.history.extent(), e.entries.extent(), e.raw.extent(), e.seals.extent(), e.result.extent(), e.flows.extent(), e.changes.extent()}
}

func (e *exports) sync() error {
	return errors.Join(e.begin(), e.history.sync(), e.entries.sync(), e.changes.sync(), e.raw.sync(), e.seals.sync(), e.result.sync(), e.flows.sync())
}

// finish writes the balances, with the authority's if it has money or if they are asked for.
// If trim is set it drops the empty blocks after the last position, so that
// the raw log depends on that position alone.
func (e *exports) finish(balances [][]int64, withAuthority, trim bool) error {
	if err := e.begin(); err != nil {
		return err
	}
	if trim {
		if err := errors.Join(e.raw.cut(e.atPosition.Raw.Length), e.seals.cut(e.atPosition.Seals.Length)); err != nil {
			return err
		}
	}
	return e.balances.write(func(o *output) { e.writeBalances(o, balances, withAuthority) })
}

func (e *exports) writeBalances(o *output, balances [][]int64, withAuthority bool) {
	o.write([]byte("account,balance\n"))
	for book, accounts := range balances {
		if book == ledger.Authority.Book() && !withAuthority && !slices.ContainsFunc(accounts, func(balance int64) bool { return balance > 0 }) {
			continue
		}
		for index, balance := range accounts {
			row := appendAccount(e.scratch[:0], ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(index)})
			e.scratch = append(strconv.AppendInt(row, ledger.Available(balance), 10), '\n')
			o.write(e.scratch)
		}
	}
}

func (e *exports) close() error {
	return errors.Join(e.history.close(), e.entries.close(), e.changes.close(), e.raw.close(), e.seals.close(), e.result.close(), e.flows.close(), e.balances.close())
}
