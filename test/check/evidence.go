package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
)

const (
	maxVerified = 300 // receipts given to `tidewater verify`; all are compared with the log
	forgeEvery  = 10  // of those, one in so many is also given with a field changed
)

// An audit is what `tidewater audit --validator` made of one validator's log.
type audit struct {
	Validator int    `json:"validator"`
	Failure   string `json:"failure,omitempty"`
	Network   string `json:"network"`
	Position  uint64 `json:"position"`
	LogHash   string `json:"log_hash"`
	Exports   string `json:"exports"` // the hashes of its raw log, history and balances
}

// A verdict is what `tidewater verify` said of the receipt on a line of the record.
type verdict struct {
	entry
	Line    int    `json:"line"`
	Forged  string `json:"forged,omitempty"` // the field that was changed first
	Valid   bool   `json:"valid"`
	LogHash string `json:"log_hash"`
}

// A block is the end of one block of the raw log.
type block struct {
	position       uint64
	hash, previous [32]byte
	time           int64
	version        uint8
	height         uint64
	hailed         int // bytes
	lapses         int
}

// evidence is everything that the record is judged against.
type evidence struct {
	holdQuota     holdQuota
	openings      []opening
	roundBound    int
	committeeSize int
	mayOpen       int // how many accounts with full profiles a processor's quota allows
	oneSeat       map[int]int
	audits        []audit
	verdicts      []verdict
	history       []entry  // this and the rest are from the first audit that passed
	strayRows     []string // where the export of transfers differs from that of entries
	balances      map[string]string
	blocks        []block
	slots         []slot
}

var exports = []string{"raw", "history", "entries", "balances"}

// collectAudits audits several validators up to the end of the log, the favoured ones first.
func collectAudits(ctx context.Context, o *options, n *network, favoured []int) error {
	dir := filepath.Join(o.out, "audits")
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	rng := o.rng("audits")
	rng.Shuffle(len(favoured), func(i, j int) { favoured[i], favoured[j] = favoured[j], favoured[i] })
	var audits []audit
	for _, id := range append(favoured[:min(len(favoured), o.audits*2/3)], rng.Perm(len(n.admin))...) {
		if len(audits) < o.audits && !slices.Contains(n.pruning, id) && !slices.ContainsFunc(audits, func(a audit) bool { return a.Validator == id }) {
			audits = append(audits, audit{Validator: id})
		}
	}
	top, _ := summarise(n.statuses(ctx))
	fmt.Printf("auditing %d validators up to position %d\n", len(audits), top.Position)
	inParallel(len(audits), 4, func(i int) {
		// The last audit stops half way and is resumed, which must change nothing in its exports.
		ends, flags := []uint64{top.Position}, []string{"--patience", o.patience.String()}
		if i == len(audits)-1 {
			ends, flags = []uint64{top.Position/2 + 1, top.Position}, append(flags, "--state", filepath.Join(dir, "state"))
		}
		for _, until := range ends {
			if err := audits[i].run(ctx, n, dir, until, flags); err != nil {
				audits[i].Failure = err.Error()
			}
		}
	})
	kept := map[string]bool{} // one copy of each different log
	for _, a := range audits {
		if a.Failure == "" && kept[a.Exports] {
			for _, export := range append(exports, "raw.seals") {
				os.Remove(exportPath(dir, a.Validator, export))
			}
		}
		kept[a.Exports] = true
	}
	listing, err := json.MarshalIndent(audits, "", "  ")
	return errors.Join(err, ctx.Err(), os.WriteFile(filepath.Join(dir, "audits.json"), listing, 0o644))
}

func exportPath(dir string, validator int, export string) string {
	return filepath.Join(dir, fmt.Sprintf("validator-%d.%s", validator, export))
}

func (a *audit) run(ctx context.Context, n *network, dir string, until uint64, flags []string) error {
	args := append([]string{"audit", "--dir", n.dir, "--validator", strconv.Itoa(a.Validator), "--until", fmt.Sprint(until)}, flags...)
	for _, export := range exports {
		args = append(args, "--"+export, exportPath(dir, a.Validator, export))
	}
	if err := n.tidewater(ctx, a, args...); err != nil {
		return err
	}
	a.Exports = ""
	for _, export := range exports {
		file, err := os.Open(exportPath(dir, a.Validator, export))
		if err != nil {
			return err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		a.Exports += fmt.Sprintf("%s:%x ", export, hash.Sum(nil)[:16])
	}
	return nil
}

func readEvidence(ctx context.Context, o *options, n *network, ops []*op) (*evidence, error) {
	dir := filepath.Join(o.out, "audits")
	e := &evidence{openings: n.genesis.Processors, roundBound: n.genesis.roundBound(), balances: map[string]string{}}
	e.committeeSize, e.oneSeat = n.genesis.Params.CommitteeSize, n.genesis.oneSeat()
	e.holdQuota = n.genesis.Quota.holdQuota
	e.mayOpen = min(n.genesis.Quota.NewAccounts, n.genesis.Quota.ProfileBytes/len(profileOf("")))
	if err := readJSON(filepath.Join(dir, "audits.json"), &e.audits); err != nil {
		return nil, err
	}
	first := slices.IndexFunc(e.audits, func(a audit) bool { return a.Failure == "" })
	if first < 0 {
		return nil, fmt.Errorf("no validator's log passed its audit: %+v", e.audits)
	}
	id := e.audits[first].Validator
	return e, errors.Join(
		e.readEntries(exportPath(dir, id, "entries"), exportPath(dir, id, "history")),
		readCSV(exportPath(dir, id, "balances"), 2, func(row []string) error {
			e.balances[row[0]] = row[1]
			return nil
		}),
		e.readBlocks(exportPath(dir, id, "raw")),
		e.verifyReceipts(ctx, n, dir, ops))
}

// readEntries takes the history from the export of every position, and compares the export of transfers with it.
func (e *evidence) readEntries(entriesPath, historyPath string) error {
	number := func(text string) uint64 {
		n, _ := strconv.ParseUint(text, 10, 64) // an empty column is 0
		return n
	}
	var transfers []int
	err := readCSV(entriesPath, 16, func(row []string) error {
		t := transfer{cmp.Or(row[4], "0"), row[5], row[6], row[7], terms{
			Kind: row[3], Hold: number(row[9]), HoldUntil: row[10], Deadline: row[11],
			Linked: row[12] != "", Returns: number(row[13]), Reference: formulaGuard.ReplaceAllString(row[14], "$1"),
		}}
		// Keep only what was sent. The replay works out the rest, such as the hold that an answer ended.
		switch t.Kind {
		case "transfer":
			t.Kind, transfers = "", append(transfers, len(e.history))
		case "accept", "refuse", "lapse":
			t.From, t.To, t.Amount, t.HoldUntil = "", "", "", ""
		case "attest":
			t.Amount = ""
		}
		e.history = append(e.history, entry{
			transfer: t, Position: number(row[0]), Time: row[1], processor: int(number(row[2])), Outcome: row[8],
		})
		return nil
	})
	err = errors.Join(err, readCSV(historyPath, 6, func(row []string) error {
		var due entry
		if len(transfers) > 0 {
			due, transfers = e.history[transfers[0]], transfers[1:]
		}
		want := []string{strconv.FormatUint(due.Position, 10), due.Key, due.From, due.To, due.Amount, due.Outcome}
		if !slices.Equal(row, want) {
			e.strayRows = append(e.strayRows, row[0])
		}
		return nil
	}))
	if len(transfers) > 0 {
		e.strayRows = append(e.strayRows, "the end")
	}
	return err
}

func readCSV(path string, columns int, take func([]string) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := csv.NewReader(file)
	in.FieldsPerRecord = columns
	for _, err = in.Read(); err == nil; {
		var row []string
		if row, err = in.Read(); err == nil {
			err = take(row)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

// readBlocks takes the headers and slots from a raw log, as docs/reference/formats.md lays them out.
func (e *evidence) readBlocks(path string) error {
	const heightAt, previousAt, timeAt, positionAt, hailedAt = 1, 9, 57, 115, 435
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	seals, err := os.ReadFile(path + ".seals")
	if err != nil {
		return err
	}
	votes := &cursor{rest: seals}
	for in := bufio.NewReader(file); ; {
		var start [4 + hailedAt + 4]byte
		if _, err := io.ReadFull(in, start[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size, hailedSize := binary.BigEndian.Uint32(start[:]), binary.BigEndian.Uint32(start[4+hailedAt:])
		var afterHailed uint32
		if version := start[4]; version >= 4 {
			afterHailed = 11 + 2*sha256.Size
		}
		if uint64(hailedSize)+hailedAt+4+uint64(afterHailed) > uint64(size) {
			return fmt.Errorf("%s: the header of block %d is longer than the block", path, len(e.blocks)+1)
		}
		rest := make([]byte, hailedSize+afterHailed)
		if _, err := io.ReadFull(in, rest); err != nil {
			return err
		}
		header := append(start[4:], rest...)
		e.blocks = append(e.blocks, block{
			position: binary.BigEndian.Uint64(header[positionAt:]), time: int64(binary.BigEndian.Uint64(header[timeAt:])),
			hash: tagged("header", header), previous: [32]byte(header[previousAt:]),
			version: header[0], height: binary.BigEndian.Uint64(header[heightAt:]), hailed: int(hailedSize),
		})
		body := make([]byte, int(size)-len(header))
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		if err := e.readSlots(body, votes.take(votes.u32())); err != nil {
			return fmt.Errorf("%s, block %d: %w", path, len(e.blocks), err)
		}
	}
}

func tagged(tag string, data []byte) [32]byte {
	return sha256.Sum256(append([]byte("tidewater/1/"+tag+"\x00"), data...))
}

// logHash names the log up to a position, or is empty if the log is shorter.
func (e *evidence) logHash(position uint64) string {
	i := slices.IndexFunc(e.blocks, func(b block) bool { return b.position >= position })
	if i < 0 {
		return ""
	}
	hash := tagged("log", binary.BigEndian.AppendUint64(e.blocks[i].hash[:], position))
	return hex.EncodeToString(hash[:])
}

// A receipt is what one has in plain sight.
type receipt struct {
	Version  int      `json:"version"`
	Transfer transfer `json:"transfer"`
	Entry    transfer `json:"entry"`
	Resolved entry    `json:"resolved"`
	Outcome  string   `json:"outcome"`
	Time     string   `json:"time"`
	balance           // Position, and for a proof of a balance the rest too
}

// verifyReceipts gives `tidewater verify` receipts from all through the record, and forgeries of some.
func (e *evidence) verifyReceipts(ctx context.Context, n *network, dir string, ops []*op) error {
	var lines []int
	shapes := map[string]int{} // the line with the shortest receipt of each kind; a long one has thousands of values
	for i, o := range ops {
		var r receipt
		if json.Unmarshal(o.Receipt, &r) != nil {
			continue
		}
		lines = append(lines, i+1)
		shape := fmt.Sprint(r.Entry.Kind, r.Outcome == "held", r.Resolved.Position > 0, r.Transfer.Returns > 0)
		if bytes.Contains(o.Receipt, []byte(`"hailed"`)) {
			shape = "hailed"
		}
		if line := shapes[shape]; line == 0 || len(o.Receipt) < len(ops[line-1].Receipt) {
			shapes[shape] = i + 1
		}
	}
	var texts [][]byte
	give := func(line int, forged string, text []byte) {
		e.verdicts, texts = append(e.verdicts, verdict{Line: line, Forged: forged}), append(texts, text)
	}
	fields := []string{"key", "from", "to", "amount", "position", "outcome", "time", "field", "outcome in front", "hailed"}
	for i, count := 0, min(len(lines), maxVerified); i < count; i++ {
		line, field := lines[i*len(lines)/count], fields[i/forgeEvery%len(fields)]
		give(line, "", ops[line-1].Receipt)
		if i%forgeEvery == 0 {
			text, err := forge(ops[line-1].Receipt, field)
			if err != nil {
				return err
			}
			give(line, field, text)
		}
	}
	// One receipt of each kind has every value changed in turn. It is also given with none changed, under the empty
	// path, or else a forgery might be refused only for how it was written out.
	// The record's first receipt is among them, since the shortest may have paths without siblings.
	for _, line := range append(slices.Collect(maps.Values(shapes)), lines[:min(1, len(lines))]...) {
		altered, err := alterations(ops[line-1].Receipt)
		if err != nil {
			return err
		}
		for path, text := range altered {
			give(line, path, text)
		}
	}
	errs := make([]error, len(e.verdicts))
	inParallel(len(e.verdicts), min(8, runtime.NumCPU()), func(i int) {
		v, path := &e.verdicts[i], filepath.Join(dir, fmt.Sprintf("receipt-%d.json", i))
		errs[i] = os.WriteFile(path, texts[i], 0o644)
		defer os.Remove(path)
		// The exit code is what a script would go by.
		v.Valid = n.tidewater(ctx, v, "verify", "--genesis", n.genesisPath(), path) == nil
	})
	return errors.Join(append(errs, ctx.Err())...)
}

// formulaGuard matches the apostrophe that an audit puts before a cell that a spreadsheet would run (docs/audit/auditors.md).
var formulaGuard = regexp.MustCompile(`^'(['" ]*[-=+@－＝＋＠])`)
