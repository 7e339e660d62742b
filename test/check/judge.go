package main

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

// The rules. PROMISES.md says which promise each one tests.
const (
	ruleOneLog      = "one-log"
	ruleReplay      = "replay"
	ruleOnce        = "once"
	ruleKept        = "kept"
	ruleConflict    = "conflict"
	ruleSent        = "sent"
	ruleRefused     = "refused"
	ruleOrder       = "order"
	ruleNotFound    = "not-found"
	ruleBalance     = "balance"
	ruleNeverBack   = "never-back"
	ruleEvents      = "events"
	ruleStatement   = "statement"
	ruleReceipt     = "receipt"
	ruleForgery     = "forgery"
	ruleAnswers     = "answers"
	ruleProgress    = "progress"
	ruleStaysUp     = "stays-up"
	ruleHonestVotes = "honest-votes"
	ruleFormat      = "format"
	ruleCatchUp     = "catch-up"
	ruleOldFolder   = "old-folder"
	ruleOverload    = "overload"
	ruleCertified   = "certified"
	ruleSeats       = "seats"
	ruleBundles     = "bundles"
	ruleOpened      = "opened"
	ruleShards      = "shards"
)

var rules = []string{
	ruleOneLog, ruleReplay, ruleOnce, ruleKept, ruleConflict, ruleSent, ruleRefused, ruleOrder, ruleNotFound, ruleBalance,
	ruleNeverBack, ruleEvents, ruleStatement, ruleReceipt, ruleForgery, ruleAnswers, ruleProgress, ruleStaysUp, ruleHonestVotes,
	ruleFormat, ruleCatchUp, ruleOldFolder, ruleOverload, ruleCertified, ruleSeats, ruleBundles, ruleOpened, ruleShards,
}

// needFaults are the rules that only certain faults of a local run can try, with the ops that those leave.
var needFaults = map[string][]string{
	ruleCatchUp: {opRejoined, opStranded}, ruleOldFolder: {opOldFolder}, ruleOverload: {opFlood}, ruleOpened: {opOpen}, ruleShards: {opShards},
}

const (
	formatVersion        = 3
	nonceSize, maxHailed = 16, 64
)

// maxEpochs is how many changes of epoch a transfer may see on a healed network: the end of the epoch in which it
// was sent, and two whole ones. The guarantees' "two epochs" assume a minute each; the bound in rounds does not.
const maxEpochs = 3

// A judge holds a record against the evidence. It touches no file, process or clock.
type judge struct {
	*evidence
	ops   []*op
	log   *replay
	clock int64               // the time of day at which the record began, if it says
	end   uint64              // the log's last position
	shown map[string]timeline // by gateway; "" is all of them

	opened   map[name]opened
	openedAt map[string]uint64 // by account
	widest   uint64            // the most of its window of numbers that any generation used
	notes    []string

	checks     map[string]int
	violations map[string][]string
}

func judgeRecord(ops []*op, e *evidence) *judge {
	j := &judge{evidence: e, ops: ops, shown: map[string]timeline{}, checks: map[string]int{}, violations: map[string][]string{}}
	for i, o := range ops {
		o.line = i + 1
	}
	j.compareAudits()
	j.judgeSlots()
	j.indexOpenings()
	j.replayHistory()
	j.buildTimelines()
	for _, o := range ops {
		j.judgeOp(o)
	}
	j.judgeOrigins()
	j.judgeVerdicts()
	j.check(ruleProgress, nil, slices.ContainsFunc(ops, func(o *op) bool { return o.Kind == opEnd }), "the record was cut short")
	j.check(ruleStaysUp, nil, true, "")
	return j
}

func (j *judge) check(rule string, o *op, holds bool, format string, args ...any) {
	if j.checks[rule]++; holds {
		return
	}
	text := fmt.Sprintf(format, args...)
	if o != nil {
		text = fmt.Sprintf("line %d (%s %s, %.3fs to %.3fs): %s", o.line, o.Kind, o.Gateway, o.Start.Seconds(), o.End.Seconds(), text)
	}
	j.violations[rule] = append(j.violations[rule], text)
}

// report prints the verdict. A rule that had nothing to check has not passed.
func (j *judge) report(w io.Writer) (passed bool) {
	failed, untried := 0, 0
	for _, rule := range rules {
		found, verdict := j.violations[rule], "ok"
		if kinds := needFaults[rule]; kinds != nil && !slices.ContainsFunc(j.ops, func(o *op) bool { return slices.Contains(kinds, o.Kind) }) {
			fmt.Fprintf(w, "%-13s not tried: this run had none of its faults\n", rule)
			untried++
			continue
		}
		if len(found) > 0 {
			verdict = fmt.Sprintf("VIOLATED %d times", len(found))
		} else if j.checks[rule] == 0 {
			verdict = "NOT EXERCISED"
		}
		if verdict != "ok" {
			failed++
		}
		fmt.Fprintf(w, "%-13s %9d checks  %s\n", rule, j.checks[rule], verdict)
		for _, text := range found[:min(5, len(found))] {
			fmt.Fprintf(w, "    %s\n", text)
		}
	}
	for _, note := range j.notes {
		fmt.Fprintln(w, note)
	}
	fmt.Fprintf(w, "%d batches of over 256 KiB in all; writers used up to %d of a window of %d numbers\n", j.largeBatches(0, j.end), j.widest, numberWindow)
	fmt.Fprintf(w, "%d ops against %d transfers in the logs of %d validators\n", len(j.ops), len(j.history), len(j.audits))
	fmt.Fprintf(w, "rules: %d passed, %d failed, %d not tried\n", len(rules)-failed-untried, failed, untried)
	return failed == 0
}

func (j *judge) compareAudits() {
	first := j.audits[max(0, slices.IndexFunc(j.audits, func(a audit) bool { return a.Failure == "" }))]
	j.end = first.Position
	for _, a := range j.audits {
		j.check(ruleOneLog, nil, a.Failure == "", "validator %d: %s", a.Validator, a.Failure)
		j.check(ruleOneLog, nil, a.Failure != "" || a.Exports == first.Exports && a.LogHash == j.logHash(j.end), "%+v differs from %+v", a, first)
	}
	previous := first.Network
	for i, b := range j.blocks {
		j.check(ruleOneLog, nil, hex.EncodeToString(b.previous[:]) == previous, "block %d does not follow the one before", i+1)
		j.check(ruleOneLog, nil, i == 0 || b.time > j.blocks[i-1].time, "the time of block %d has not grown", i+1)
		j.check(ruleFormat, nil, b.version == formatVersion && b.height == uint64(i+1), "block %d has version %d and height %d", i+1, b.version, b.height)
		j.check(ruleFormat, nil, b.hailed%nonceSize == 0 && b.hailed <= maxHailed*nonceSize, "block %d has %d bytes of hailed nonces", i+1, b.hailed)
		previous = hex.EncodeToString(b.hash[:])
	}
}

// A timeline lists the answers that showed a higher position than any before.
type timeline []*op

func (j *judge) buildTimelines() {
	highest := map[string]uint64{}
	for _, o := range slices.SortedStableFunc(slices.Values(j.ops), func(a, b *op) int { return cmp.Compare(a.End, b.End) }) {
		for _, gateway := range []string{"", o.Gateway} {
			if position := o.shown(); position > highest[gateway] {
				highest[gateway] = position
				j.shown[gateway] = append(j.shown[gateway], &op{End: o.End, Position: position, line: o.line})
			}
		}
	}
}

// before gives the highest position that had been shown by then, and the line that showed it.
func (t timeline) before(moment time.Duration) (position uint64, line int) {
	if n := sort.Search(len(t), func(i int) bool { return t[i].End >= moment }); n > 0 {
		return t[n-1].Position, t[n-1].line
	}
	return 0, 0
}

func (j *judge) judgeOp(o *op) {
	if o.shown() > 0 {
		j.check(ruleKept, o, o.shown() <= j.end, "it showed position %d, but the log ends at %d", o.shown(), j.end)
		j.judgeTime(o)
	}
	switch o.Kind {
	case opBegin:
		j.clock = o.Clock
	case opRejoined:
		j.check(ruleCatchUp, o, o.Held >= o.MinPosition, "%s voted at position %d, though it started after %d", o.Note, o.Held, o.MinPosition)
	case opStranded:
		j.check(ruleCatchUp, o, len(o.Voters) == 0, "%v voted with neither a journal nor a quorum to catch up with", o.Voters)
	case opOldFolder:
		j.check(ruleOldFolder, o, o.Exit == 1 && strings.Contains(o.Note, "version 1"), "it ended with %d, saying %q", o.Exit, o.Note)
		j.check(ruleOldFolder, o, o.Before == o.Afterwards, "the folder was changed")
	case opFlood:
		if o.Offered >= 2*o.Logged || o.Unanswered > 0 { // a flood that the network kept up with shows nothing
			j.check(ruleOverload, o, o.Unanswered == 0, "%d requests never got their answers", o.Unanswered)
		}
	case opShards:
		j.judgeShards(o)
	case opProgress:
		j.check(ruleProgress, o, o.Failure == "", "%s: %s", o.Note, o.Failure)
		j.check(ruleProgress, o, o.Epochs <= maxEpochs, "%s: only after %d epochs", o.Note, o.Epochs)
		j.check(ruleProgress, o, o.Rounds <= j.roundBound, "%s: after %d rounds, beyond the bound of %d", o.Note, o.Rounds, j.roundBound)
	case opExit:
		j.check(ruleStaysUp, o, false, "%s: %s", o.Note, o.Failure)
	case opAccused:
		honest := slices.DeleteFunc(slices.Clone(o.Accused), func(id int) bool { return slices.Contains(o.Liars, id) })
		j.check(ruleHonestVotes, o, len(honest) == 0, "there is proof that %v equivocated", honest)
		j.check(ruleHonestVotes, o, len(o.Hiding) == 0, "/evidence answered 500 at %v, which hides any proofs", o.Hiding)
	}
	if o.Status != 0 {
		j.judgeAnswer(o)
	}
}

// judgeTime holds the header of the last block that an answer showed against the check's own clock.
func (j *judge) judgeTime(o *op) {
	shown := o.shown()
	if i := sort.Search(len(j.blocks), func(i int) bool { return j.blocks[i].position >= shown }); i < len(j.blocks) && j.clock != 0 {
		ahead := time.Duration(j.blocks[i].time-j.clock) - o.End
		j.check(ruleFormat, o, ahead <= time.Minute, "the time of block %d is %v ahead", i+1, ahead)
	}
}

func (j *judge) judgeAnswer(o *op) {
	j.check(ruleAnswers, o, o.Failure == "" && (o.Status == http.StatusOK || o.Code != ""), "an unreadable %d: %s", o.Status, o.Failure)
	switch byKey := o.Kind == opLookup || o.Kind == opReceipt && o.Key != ""; {
	case o.Status == http.StatusTooManyRequests || o.Status == http.StatusServiceUnavailable:
		j.check(ruleAnswers, o, o.RetryAfter != "", "%d %s without Retry-After", o.Status, o.Code)
	case o.Status >= 500:
	case o.Kind == opMalformed:
		j.check(ruleRefused, o, o.Status >= 400, "it accepted %v", o.Transfers[len(o.Transfers)-1])
	case byKey && o.Status == http.StatusNotFound:
		e, logged := j.log.byName[name{o.Processor, o.Key}]
		known, line := j.shown[""].before(o.Start)
		j.check(ruleNotFound, o, !logged || e.Position > known, "404 (%s) for %v, after line %d had shown position %d", o.Code, e, line, known)
	case o.Status != http.StatusOK:
		// A receipt may be asked for too early.
		j.check(ruleAnswers, o, o.Kind == opReceipt && o.Code == "not_committed", "a sound request got %d %s", o.Status, o.Code)
	case o.Kind == opSubmit:
		j.check(ruleAnswers, o, len(o.Results) == len(o.Transfers), "%d results for %d transfers", len(o.Results), len(o.Transfers))
		for i, r := range o.Results[:min(len(o.Results), len(o.Transfers))] {
			j.judgeResult(o, o.Transfers[i], r)
		}
	case o.Kind == opOpen:
		j.judgeOpenings(o)
	case o.Kind == opLookup:
		for _, r := range o.Results {
			t := j.log.byName[name{o.Processor, o.Key}].transfer // a lookup has no contents to conflict with
			t.Key = o.Key
			j.judgeResult(o, t, r)
		}
	case o.Kind == opBalances:
		j.judgeBalances(o)
	case o.Kind == opEvents:
		j.judgeEntries(ruleEvents, o, beyond(j.log.events[o.Processor], o.After))
	case o.Kind == opStatement:
		want := beyond(j.log.statements[o.Accounts[0]], o.After)
		j.judgeEntries(ruleStatement, o, want)
		complete := len(want) - len(beyond(want, o.NextAfter))
		j.check(ruleStatement, o, complete == len(o.Entries), "%d lines up to position %d, where the log has %d", len(o.Entries), o.NextAfter, complete)
	case o.Kind == opReceipt:
		j.judgeReceipt(o)
	}
}

func (j *judge) judgeResult(o *op, t transfer, r result) {
	j.check(ruleAnswers, o, r.Key == t.Key, "the result for key %s is %v", t.Key, r)
	t = t.canonical()
	e, logged := j.log.byName[name{o.Processor, t.Key}]
	switch r.Status {
	case "committed":
		j.check(ruleKept, o, logged && e.transfer == t && e.Position == r.Position && e.Outcome == r.Outcome, "%v got %v, but the log has %v", t, r, e)
	case "conflict":
		j.check(ruleConflict, o, logged && e.transfer != t, "%v was a conflict, but the log has %v", t, e)
	default:
		j.check(ruleAnswers, o, r.Status == "pending" && r.Position == 0 && r.Outcome == "", "the result %v is none of the three", r)
	}
}

func (j *judge) judgeBalances(o *op) {
	j.check(ruleNeverBack, o, o.Position >= o.MinPosition, "position %d, though min_position was %d", o.Position, o.MinPosition)
	given, line := j.shown[o.Gateway].before(o.Start)
	j.check(ruleNeverBack, o, o.Position >= given, "position %d, after this gateway had given %d on line %d", o.Position, given, line)
	var want []balance
	for _, account := range o.Accounts {
		want = append(want, balance{account, j.log.balanceAt(account, o.Position), o.Position})
	}
	j.check(ruleBalance, o, slices.Equal(o.Balances, want), "it gave %v, but the replay gives %v", o.Balances, want)
}

// judgeEntries requires the op's entries to be the first of want.
func (j *judge) judgeEntries(rule string, o *op, want []entry) {
	for i, got := range o.Entries {
		var due entry
		if i < len(want) {
			due = want[i]
		}
		if j.check(rule, o, got == due, "it gave %v where %v was due", got, due); got != due {
			return
		}
	}
}

func (j *judge) judgeReceipt(o *op) {
	var r receipt
	err := json.Unmarshal(o.Receipt, &r)
	stated, want := entry{transfer: r.Transfer, Position: r.Position, Outcome: r.Outcome}, j.log.byName[name{o.Processor, o.Key}]
	if o.Key == "" {
		want = j.log.byPosition[o.MinPosition]
	}
	j.check(ruleReceipt, o, err == nil && stated == want, "the receipt is of %v, but the log has %v", stated, want)
	j.check(ruleFormat, o, r.Version == formatVersion, "the receipt is of version %d", r.Version)
}

func (j *judge) judgeVerdicts() {
	for _, v := range j.verdicts {
		o := j.ops[v.Line-1]
		if v.Forged != "" {
			j.check(ruleForgery, o, !v.Valid, "it verifies with another %s", v.Forged)
			continue
		}
		j.check(ruleReceipt, o, v.Valid && v.entry == j.log.byPosition[o.Position], "verify says %+v", v)
		j.check(ruleReceipt, o, !v.Valid || v.LogHash == j.logHash(v.Position), "it is sealed in another log, %s", v.LogHash)
	}
}

// judgeOrigins traces each logged transfer back to the first request that could have submitted it.
func (j *judge) judgeOrigins() {
	begin, first, refused := new(op), map[transfer]*op{}, map[transfer]*op{}
	for _, o := range j.ops {
		if o.Kind == opBegin {
			begin = o
		}
		into := first
		if o.Kind == opMalformed || o.Status/100 == 4 || o.Status == http.StatusServiceUnavailable {
			into = refused
		}
		for _, t := range o.Transfers {
			if t = t.canonical(); into[t] == nil || o.Start < into[t].Start {
				into[t] = o
			}
		}
	}
	for t, o := range refused {
		e := j.log.byName[name{processorOf(t.From), t.Key}]
		j.check(ruleRefused, o, first[t] != nil || e.transfer != t, "%v was only ever refused (%d), but is logged", e, o.Status)
	}
	for _, e := range beyond(j.history, begin.Position) {
		if !slices.Contains(begin.Processors, processorOf(e.From)) {
			continue
		}
		o := first[e.transfer]
		j.check(ruleSent, nil, o != nil || refused[e.transfer] != nil, "nobody sent %v", e)
		if o != nil {
			known, line := j.shown[""].before(o.Start)
			j.check(ruleOrder, o, e.Position > known, "%v was first sent after line %d had shown position %d", e, line, known)
		}
	}
}
