package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// The kinds of op. The first group are calls to a gateway; the second are the check's own observations.
const (
	opSubmit    = "submit"
	opMalformed = "malformed" // a submission that must be refused whole
	opLookup    = "lookup"
	opReceipt   = "receipt"
	opBalances  = "balances"
	opStatement = "statement"
	opEvents    = "events"
	opOpen      = "open"    // accounts, under Keys
	opMessage   = "message" // of ISO 20022, sent or fetched
	opProof     = "proof"
	opTotals    = "totals"    // a processor's, as the one element of Balances
	opHolds     = "holds"     // a page of the open ones, in Entries
	opForbidden = "forbidden" // a call that its token does not allow; Due is the status that it must get

	opBegin     = "begin" // Position is where the log stood, and Processors who sends
	opFault     = "fault"
	opExit      = "exit"       // a process ended unasked
	opProgress  = "progress"   // something that was promised to happen did, or did not (Failure)
	opAccused   = "accused"    // proofs of equivocation name Accused; Liars may be named. Hiding answered 500 instead
	opRejoined  = "rejoined"   // a validator first voted when it Held a position; clients had seen MinPosition before it started
	opStranded  = "stranded"   // Voters voted without a journal, though the others were no quorum
	opOldFolder = "old-folder" // a validator was started on a folder of an older format, and said Note
	opFlood     = "flood"
	opShards    = "shards"   // between the positions After and Held, around the fault in Note, validators Rebuilt so many batches
	opHorizon   = "horizon"  // a gateway that began on an empty disk keeps events from After on
	opAmend     = "amend"    // an amendment was posted at Position
	opShutOut   = "shut-out" // between the positions After and Held, a processor's gateways had only a key that was replaced
	opEnd       = "end"
)

// An op is one line of the record. Its times are on one monotonic clock: Start is read before the request
// leaves, and End after the answer has come.
type op struct {
	Kind      string        `json:"kind"`
	Start     time.Duration `json:"start_ns"`
	End       time.Duration `json:"end_ns"`
	Gateway   string        `json:"gateway,omitempty"`
	Processor int           `json:"processor"`
	Note      string        `json:"note,omitempty"`
	Horizon   time.Duration `json:"horizon_ns,omitempty"` // the gateway's

	Transfers   []transfer `json:"transfers,omitempty"`
	Message     *message   `json:"message,omitempty"`
	Key         string     `json:"key,omitempty"`
	Keys        []string   `json:"keys,omitempty"`
	Accounts    []string   `json:"accounts,omitempty"`
	After       uint64     `json:"after,omitempty"`
	MinPosition uint64     `json:"min_position,omitempty"`
	Since       int64      `json:"since_ns,omitempty"` // a statement's period, from this time up to Until
	Until       int64      `json:"until_ns,omitempty"`
	Due         int        `json:"due,omitempty"`

	Status     int             `json:"status,omitempty"` // 0 if there was no answer
	Code       string          `json:"code,omitempty"`
	RetryAfter string          `json:"retry_after,omitempty"`
	Failure    string          `json:"failure,omitempty"`
	Results    []result        `json:"results,omitempty"`
	Position   uint64          `json:"position,omitempty"`
	Balances   []balance       `json:"balances,omitempty"`
	Entries    []entry         `json:"entries,omitempty"`
	NextAfter  uint64          `json:"next_after,omitempty"`
	LastPage   bool            `json:"last_page,omitempty"` // a statement said that there is no more
	More       bool            `json:"more,omitempty"`
	Receipt    json.RawMessage `json:"receipt,omitempty"`

	Processors []int `json:"processors,omitempty"`
	Epochs     int   `json:"epochs,omitempty"`
	Rounds     int   `json:"rounds,omitempty"`
	Accused    []int `json:"accused,omitempty"`
	Liars      []int `json:"liars,omitempty"`
	Hiding     []int `json:"hiding,omitempty"`
	Suspended  []int `json:"suspended,omitempty"`
	Reinstated []int `json:"reinstated,omitempty"`

	KeepsUndated bool    `json:"keeps_undated,omitempty"`
	KeptKey      bool    `json:"kept_key,omitempty"` // gateways that were shut out are given their former key too
	Limits       *limits `json:"limits,omitempty"`   // that an amendment sets

	Clock      int64  `json:"clock_ns,omitempty"` // the time of day at which the record's clock started
	Held       uint64 `json:"held,omitempty"`
	Voters     []int  `json:"voters,omitempty"`
	Exit       int    `json:"exit,omitempty"`
	Before     string `json:"before,omitempty"` // a folder's fingerprints
	Afterwards string `json:"afterwards,omitempty"`
	Offered    int    `json:"offered,omitempty"`
	Logged     int    `json:"logged,omitempty"`
	Unanswered int    `json:"unanswered,omitempty"`
	Rebuilt    int    `json:"rebuilt,omitempty"`

	line int
}

// A transfer is what a key names. With a Kind it is another entry, such as an answer to a hold, a freeze of From
// or an embargo on To.
type transfer struct {
	Key    string `json:"key"`
	From   string `json:"from,omitempty"`
	To     string `json:"to,omitempty"`
	Amount string `json:"amount,omitempty"`
	terms
}

type terms struct {
	Kind      string `json:"kind,omitempty"`
	Reference string `json:"reference,omitempty"`
	Deadline  string `json:"deadline,omitempty"`
	HoldUntil string `json:"hold_until,omitempty"`
	Linked    bool   `json:"linked,omitempty"`
	Returns   uint64 `json:"returns,omitempty"`
	Hold      uint64 `json:"hold,omitempty"`
}

type result struct {
	Key      string `json:"key"`
	Status   string `json:"status"`
	Position uint64 `json:"position,omitempty"`
	Outcome  string `json:"outcome,omitempty"`
	Account  string `json:"account,omitempty"`
	Time     string `json:"time,omitempty"`
	AsGiven  string `json:"key_as_given,omitempty"`
}

type balance struct {
	Account  string `json:"account"`
	Balance  string `json:"balance"`
	Position uint64 `json:"position"`
	Held     string `json:"held"`
	Frozen   bool   `json:"frozen"`
}

// An entry is a row of an audit's entries, an event, or (with Change and Balance) a line of a statement.
type entry struct {
	transfer
	Position uint64 `json:"position"`
	Outcome  string `json:"outcome"`
	Time     string `json:"time"`
	Change   string `json:"change,omitempty"`
	Balance  string `json:"balance,omitempty"`

	Suspended bool `json:"suspended,omitempty"`

	processor int // who signed it; only rows of an audit have it
}

// shown is the highest position that the answer showed to be in the log.
func (o *op) shown() uint64 {
	top := o.Position
	for _, r := range o.Results {
		top = max(top, r.Position)
	}
	for _, e := range o.Entries {
		top = max(top, e.Position)
	}
	return top
}

// open gives the transfers of a submission that have no final answer yet. A chain is always repeated whole.
func (o *op) open() (transfers []transfer) {
	if o.Code == "not_returnable" {
		return nil
	}
	if o.Status != http.StatusOK || len(o.Results) != len(o.Transfers) {
		return o.Transfers
	}
	for i, r := range o.Results {
		if r.Status != "committed" && r.Status != "conflict" && r.Status != "forgotten" {
			transfers = append(transfers, o.Transfers[i])
		}
	}
	if transfers != nil && o.hasChain() {
		return o.Transfers
	}
	return transfers
}

func (o *op) hasChain() bool {
	return slices.ContainsFunc(o.Transfers, func(t transfer) bool { return t.Linked })
}

// stamp writes Unix nanoseconds as the ledger prints a time.
func stamp(nanoseconds int64) string { return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano) }

// instant reads a time, and gives 0 for what is none.
func instant(text string) int64 {
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0
	}
	return t.UnixNano()
}

// A recorder appends ops to a file.
type recorder struct {
	began time.Time

	mu      sync.Mutex
	file    *os.File
	out     *bufio.Writer
	err     error
	highest uint64
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	return &recorder{began: time.Now(), file: file, out: bufio.NewWriter(file)}, nil
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) add(o *op) {
	if o.End == 0 {
		o.End = r.now()
	}
	line, err := json.Marshal(o)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.highest = max(r.highest, o.shown())
	if err == nil {
		_, err = r.out.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// position is the highest that any client has seen.
func (r *recorder) position() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.highest
}

func (r *recorder) say(format string, args ...any) {
	fmt.Printf("%7.1fs  %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *recorder) fault(format string, args ...any) {
	r.say(format, args...)
	r.add(&op{Kind: opFault, Start: r.now(), Note: fmt.Sprintf(format, args...)})
}

func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.out.Flush(), r.file.Close())
}

func readRecord(path string) ([]*op, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var ops []*op
	for in := json.NewDecoder(file); ; {
		o := new(op)
		if err := in.Decode(o); errors.Is(err, io.EOF) {
			return ops, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(ops)+1, err)
		}
		ops = append(ops, o)
	}
}
