package soak

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// watched is how many accounts of each processor are read. The judge keeps every balance that they ever had.
const watched = 16

// required is what a run must have logged, or it has not tried everything.
var required = []string{
	"transfer posted", "transfer held", "transfer expired", "transfer linked_failed", "transfer insufficient_funds",
	"transfer unknown_account", "transfer account_frozen", "return posted", "accept posted", "refuse released", "lapse lapsed",
	"freeze posted", "unfreeze posted", "attest posted", "open posted", "issue posted", "redeem posted",
}

// claim is an entry that was sent, and then its answer. The judge ignores fields that are left empty.
type claim struct {
	key                          ledger.Key
	kind                         ledger.Kind
	from, to, reference, outcome string
	amount                       int64
	hold                         uint64

	answer   api.Result
	answered chan struct{}
}

func (c *claim) settle(answer api.Result) {
	c.answer = answer
	close(c.answered)
}

// row is a line of the audit's export of entries.
type row struct {
	position, hold                                     uint64
	amount                                             int64
	time                                               time.Time
	processor, kind, key, from, to, outcome, reference string
	returns                                            bool
}

func parseRow(cell func(column string) string) *row {
	r := &row{
		processor: cell("processor"), kind: cell("kind"), key: cell("key"), from: cell("from"), to: cell("to"),
		outcome: cell("outcome"), reference: cell("reference"), returns: cell("returns") != "",
	}
	// A cell that does not apply is empty, and stays zero.
	r.position, _ = strconv.ParseUint(cell("position"), 10, 64)
	r.hold, _ = strconv.ParseUint(cell("hold"), 10, 64)
	r.amount, _ = strconv.ParseInt(cell("amount"), 10, 64)
	r.time, _ = time.Parse(time.RFC3339Nano, cell("time"))
	return r
}

// reading is what an account could spend at a position.
type reading struct {
	position uint64
	balance  int64
}

// judge walks the audited log, and meets each entry with its answer and its events. It forgets what it has confirmed,
// so it can run for as long as the network does.
type judge struct {
	fail   func(error)
	events [processors]chan *api.Event

	mu       sync.Mutex
	claims   map[[2]string]*claim // by processor and key
	position uint64               // judged so far
	needed   uint64               // the highest position of a reading
	history  map[string][]reading // of watched accounts, by the log
	readings map[string][]reading // of the same, by the gateways
	logged   map[string]int       // by kind and outcome
	reports  map[uint64]bool      // whether a pacs.002 called a hold paid, until the log ends that hold
	checked  map[string]int       // by kind of answer
}

func newJudge(fail func(error)) *judge {
	j := &judge{
		fail: fail, claims: map[[2]string]*claim{}, history: map[string][]reading{}, readings: map[string][]reading{},
		logged: map[string]int{}, checked: map[string]int{}, reports: map[uint64]bool{},
	}
	for p := range j.events {
		j.events[p] = make(chan *api.Event, 1<<18) // minutes of them, since the audit exports in bursts
		for i := range watched {
			j.history[fmt.Sprintf("%d:%d", p, i)] = []reading{{0, openingBalance}}
		}
	}
	return j
}

func (j *judge) require(right bool, format string, args ...any) bool {
	if !right {
		j.fail(fmt.Errorf("wrong answer: "+format, args...))
	}
	return right
}

// check is require, and counts one answer of a kind.
func (j *judge) check(kind string, right bool, format string, args ...any) {
	j.require(right, format, args...)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.checked[kind]++
}

// expect must be called before the entries are sent.
func (j *judge) expect(p ledger.ProcessorID, claims ...*claim) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, c := range claims {
		c.answered = make(chan struct{})
		j.claims[[2]string{strconv.Itoa(int(p)), c.key.String()}] = c
	}
}

func (j *judge) hear(ctx context.Context, p ledger.ProcessorID, e *api.Event) bool {
	select {
	case j.events[p] <- e:
		return true
	case <-ctx.Done():
		return false
	}
}

func (j *judge) saw(kind string, account ledger.Account, r reading) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.readings[account.String()], j.needed = append(j.readings[account.String()], r), max(j.needed, r.position)
	j.checked[kind]++
}

// reported must be called before the hold's own claim is settled.
func (j *judge) reported(hold uint64, paid bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.reports[hold] = paid
}

// growingFile waits at the end of a file for more.
type growingFile struct {
	ctx  context.Context
	file *os.File
}

func (g growingFile) Read(p []byte) (int, error) {
	for {
		if n, err := g.file.Read(p); !errors.Is(err, io.EOF) {
			return n, err
		} else if !sleep(g.ctx, 100*time.Millisecond) {
			return 0, g.ctx.Err()
		}
	}
}

// follow judges the export at a path until the context ends.
func (j *judge) follow(ctx context.Context, path string) {
	file, err := os.Open(path)
	if err != nil {
		j.fail(err)
		return
	}
	defer file.Close()
	rows := csv.NewReader(growingFile{ctx, file})
	heading, err := rows.Read()
	for err == nil {
		var cells []string
		if cells, err = rows.Read(); err == nil {
			j.admit(ctx, parseRow(func(column string) string { return cells[slices.Index(heading, column)] }))
		}
	}
	j.fail(fmt.Errorf("the audit's export: %w", err))
}

func (j *judge) admit(ctx context.Context, r *row) {
	if !slices.Contains([]string{"generation", "lapse", "attest", "claim"}, r.kind) { // no caller chose their keys
		j.meetAnswer(ctx, r)
	}
	moved := slices.Contains([]string{"posted", "held", "released", "lapsed"}, r.outcome) && r.to != ""
	for p := range j.events {
		if own := strconv.Itoa(p) + ":"; moved && (strings.HasPrefix(r.from, own) || strings.HasPrefix(r.to, own)) {
			j.meetEvent(ctx, r, p)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if moved {
		j.book(r)
	}
	if paid, reported := j.reports[r.hold]; reported && moved {
		j.require(paid == (r.outcome == "posted"), "a pacs.002 said that it is %t that %+v paid", paid, r)
		delete(j.reports, r.hold)
	}
	if r.returns {
		r.kind = "return"
	}
	j.logged[r.kind+" "+r.outcome]++
	j.position = r.position
}

func agrees[T comparable](claimed, logged T) bool {
	var none T
	return claimed == none || claimed == logged
}

func (j *judge) meetAnswer(ctx context.Context, r *row) {
	name := [2]string{r.processor, r.key}
	j.mu.Lock()
	c := j.claims[name]
	j.mu.Unlock()
	if !j.require(c != nil, "%+v was never sent, or is logged twice", r) {
		return
	}
	select {
	case <-c.answered:
	case <-ctx.Done():
		return
	}
	a := &c.answer
	sent := c.kind.String() == r.kind && agrees(c.from, r.from) && agrees(c.to, r.to) && agrees(c.amount, r.amount) &&
		agrees(c.hold, r.hold) && c.reference == r.reference && agrees(c.outcome, r.outcome)
	answered := a.Status == api.Committed && a.Key == c.key && a.Position == r.position && a.Outcome == r.outcome && a.Time.Equal(r.time)
	j.check("results", sent && answered, "%+v is logged as %+v", c, r)
	j.mu.Lock()
	defer j.mu.Unlock()
	delete(j.claims, name)
}

func (j *judge) meetEvent(ctx context.Context, r *row, p int) {
	select {
	case e := <-j.events[p]:
		right := e.Position == r.position && e.Kind.String() == r.kind && e.From.String() == r.from && e.To.String() == r.to &&
			e.Amount == r.amount && e.Outcome.String() == r.outcome && e.Time.Equal(r.time)
		j.check("events", right, "processor %d heard %+v where the log has %+v", p, e, r)
	case <-ctx.Done():
	}
}

// book adds an entry that moved money to the history of the watched accounts.
func (j *judge) book(r *row) {
	change := func(account string, by int64) {
		if h := j.history[account]; h != nil {
			j.history[account] = append(h, reading{r.position, h[len(h)-1].balance + by})
		}
	}
	if r.kind == "transfer" {
		change(r.from, -r.amount)
	}
	switch r.outcome {
	case "posted":
		change(r.to, r.amount)
	case "released", "lapsed":
		change(r.from, r.amount)
	}
}

// settled reports whether the log has confirmed every result and event so far, and reaches every reading.
func (j *judge) settled() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return len(j.claims)+len(j.reports) == 0 && j.position >= j.needed && !slices.ContainsFunc(j.events[:], func(c chan *api.Event) bool { return len(c) > 0 })
}

// wrongReadings compares every balance that was read with the log. Call it once the judge is settled.
func (j *judge) wrongReadings() (wrong []error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for account, readings := range j.readings {
		h := j.history[account]
		for _, r := range readings {
			if then := h[sort.Search(len(h), func(i int) bool { return h[i].position > r.position })-1]; then.balance != r.balance {
				wrong = append(wrong, fmt.Errorf("wrong answer: %s had %d at position %d, and not %d", account, then.balance, r.position, r.balance))
			}
		}
	}
	return wrong
}

func (j *judge) untried() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(required), func(what string) bool { return j.logged[what] > 0 })
}

func (j *judge) summary() string {
	j.mu.Lock()
	defer j.mu.Unlock()
	var text strings.Builder
	list := func(title string, counts map[string]int) {
		text.WriteString(title)
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(&text, "%10d  %s\n", counts[name], name)
		}
	}
	list(fmt.Sprintf("Audited, to position %d:\n", j.position), j.logged)
	list("\nAnswers checked:\n", j.checked)
	return text.String()
}
