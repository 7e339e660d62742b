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
	ruleCurrent     = "current"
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
	ruleDeadline    = "deadline"
	ruleHolds       = "holds"
	ruleLinked      = "linked"
	ruleFrozen      = "frozen"
	ruleTimes       = "times"
	ruleProof       = "proof"
	rulePrivilege   = "privilege"
	ruleHorizon     = "horizon"
	ruleInstant     = "instant"
	ruleReturns     = "returns"
	ruleTotals      = "totals"
	ruleScheme      = "scheme"
)

var rules = []string{
	ruleOneLog, ruleReplay, ruleOnce, ruleKept, ruleConflict, ruleSent, ruleRefused, ruleOrder, ruleNotFound, ruleBalance,
	ruleNeverBack, ruleEvents, ruleStatement, ruleReceipt, ruleForgery, ruleAnswers, ruleProgress, ruleStaysUp, ruleHonestVotes,
	ruleFormat, ruleCatchUp, ruleOldFolder, ruleOverload, ruleCertified, ruleSeats, ruleBundles, ruleOpened, ruleShards,
	ruleDeadline, ruleHolds, ruleLinked, ruleFrozen, ruleTimes, ruleProof, rulePrivilege, ruleHorizon, ruleInstant, ruleReturns, ruleCurrent,
	ruleTotals, ruleScheme,
}

// needFaults are the rules that only certain faults of a local run can try, with the ops that those leave.
var needFaults = map[string][]string{
	ruleCatchUp: {opRejoined, opStranded}, ruleOldFolder: {opOldFolder}, ruleOverload: {opFlood}, ruleOpened: {opOpen}, ruleShards: {opShards},
	ruleHorizon: {opHorizon}, ruleScheme: {opAmend},
}

const (
	formatVersion        = 7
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

	// known, if not nil, is asked whether a rule's verdict fails the run. It may have something to say of it.
	known func(rule string, met bool, verdict string) (note string, err error)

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
	j.judgeChains()
	j.judgeReturns()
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
	failed, excused, untried := 0, 0, 0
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
		fmt.Fprintf(w, "%-13s %9d checks  %s\n", rule, j.checks[rule], verdict)
		met := verdict == "ok"
		fails := !met
		if j.known != nil {
			note, err := j.known(rule, met, verdict)
			if fails = err != nil; note != "" {
				fmt.Fprintf(w, "    %s\n", note)
			}
		}
		if fails {
			failed++
			fmt.Fprintf(w, "FAIL check/%s\n", rule)
		} else if !met {
			excused++
		}
		for _, text := range found[:min(5, len(found))] {
			fmt.Fprintf(w, "    %s\n", text)
		}
	}
	for _, note := range j.notes {
		fmt.Fprintln(w, note)
	}
	fmt.Fprintf(w, "%d batches of over 256 KiB in all; writers used up to %d of a window of %d numbers\n", j.largeBatches(0, j.end), j.widest, numberWindow)
	fmt.Fprintf(w, "%d ops against %d entries in the logs of %d validators\n", len(j.ops), len(j.history), len(j.audits))
	fmt.Fprintf(w, "rules: %d passed, %d failed, %d failed as expected, %d not tried\n", len(rules)-failed-excused-untried, failed, excused, untried)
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
		if o.overwhelmed() { // a flood that the network kept up with shows nothing
			j.check(ruleOverload, o, o.Unanswered == 0, "%d requests never got their answers", o.Unanswered)
		}
	case opShards:
		j.judgeShards(o)
	case opHorizon:
		j.judgeFloor(o)
	case opAmend:
		e := j.log.byPosition[o.Position]
		j.check(ruleKept, o, e.Kind == "amend" && e.Outcome == "posted", "the log has %v", e)
	case opShutOut:
		j.judgeShutOut(o)
	case opProgress:
		rule := ruleProgress
		if strings.Contains(o.Note, "after overload") && (o.Failure != "" || o.Epochs > maxEpochs || o.Rounds > j.roundBound) {
			rule = ruleOverload // the backlog has outlasted the flood
		}
		j.check(rule, o, o.Failure == "", "%s: %s", o.Note, o.Failure)
		j.check(rule, o, o.Epochs <= maxEpochs, "%s: only after %d epochs", o.Note, o.Epochs)
		j.check(rule, o, o.Rounds <= j.roundBound, "%s: after %d rounds, beyond the bound of %d", o.Note, o.Rounds, j.roundBound)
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
	if i := j.blockOf(o.shown()); i < len(j.blocks) && j.clock != 0 {
		ahead := time.Duration(j.blocks[i].time-j.clock) - o.End
		j.check(ruleFormat, o, ahead <= time.Minute, "the time of block %d is %v ahead", i+1, ahead)
		j.check(ruleTimes, o, ahead <= maxSkew, "the time of block %d is %v ahead", i+1, ahead)
	}
}

// blockOf gives the index of the block that holds a position, or the number of blocks.
func (e *evidence) blockOf(position uint64) int {
	return sort.Search(len(e.blocks), func(i int) bool { return e.blocks[i].position >= position })
}

func (j *judge) judgeAnswer(o *op) {
	if o.Kind == opMessage && o.Status == http.StatusNoContent { // a gateway may be a little behind the one that took the payment
		return
	}
	j.check(ruleAnswers, o, o.Failure == "" && (o.Status == http.StatusOK || o.Code != ""), "an unreadable %d: %s", o.Status, o.Failure)
	switch byKey := o.Kind == opLookup || o.Kind == opReceipt && o.Key != ""; {
	case o.Status == http.StatusTooManyRequests || o.Status == http.StatusServiceUnavailable:
		j.check(ruleAnswers, o, o.RetryAfter != "", "%d %s without Retry-After", o.Status, o.Code)
	case o.Status >= 500:
	case o.Kind == opForbidden:
		j.check(rulePrivilege, o, o.Status == o.Due, "%s got %d %s, where %d was due", o.Note, o.Status, o.Code, o.Due)
	case o.Kind == opReceipt && !byKey && o.Status == http.StatusForbidden:
		own := j.log.isParty(o.Processor, o.MinPosition)
		j.check(rulePrivilege, o, !own, "it was refused the receipt of its own %v", j.log.byPosition[o.MinPosition])
	case o.Status == http.StatusGone:
		j.judgeGone(o)
	case o.Code == "not_returnable":
		t := o.Transfers[0]
		j.check(ruleReturns, o, j.log.exceeds(t.Returns, amountOf(entry{transfer: t})), "%v was refused, though it fits", t)
		e := j.log.byName[name{o.Processor, t.canonical().Key}] // its own amount must not be what justifies the refusal
		j.check(ruleReturns, o, e.transfer != t.canonical() || e.Outcome != "posted", "%v was refused, but is paid", e)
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
			t, given := o.Transfers[i].canonical(), o.Transfers[i].Key
			j.check(ruleAnswers, o, cmp.Or(r.AsGiven, t.Key) == given, "the result for key %s is %v", given, r)
			j.judgeResult(o, t, r)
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
	case o.Kind == opTotals:
		j.judgeTotals(o)
	case o.Kind == opHolds:
		j.judgeHolds(o)
	case o.Kind == opEvents:
		j.judgeEntries(ruleEvents, o, beyond(j.log.streams[o.Processor], o.After))
	case o.Kind == opStatement:
		want := during(beyond(j.log.statements[o.Accounts[0]], o.After), o.Since, o.Until)
		j.judgeEntries(ruleStatement, o, want)
		complete := len(want) - len(beyond(want, o.NextAfter))
		j.check(ruleStatement, o, complete == len(o.Entries), "%d lines up to position %d, where the log has %d", len(o.Entries), o.NextAfter, complete)
		j.judgeLastPage(o, want)
	case o.Kind == opReceipt:
		j.judgeReceipt(o)
	case o.Kind == opMessage:
		j.judgeMessage(o)
	case o.Kind == opProof:
		j.judgeProof(o)
	}
}

func (j *judge) judgeResult(o *op, t transfer, r result) {
	j.check(ruleAnswers, o, r.Key == t.Key, "the result for key %s is %v", t.Key, r)
	e, logged := j.log.byName[name{o.Processor, t.Key}]
	switch r.Status {
	case "committed":
		j.check(ruleKept, o, logged && e.transfer == t && e.Position == r.Position && e.Outcome == r.Outcome, "%v got %v, but the log has %v", t, r, e)
		j.check(ruleTimes, o, r.Time == e.Time, "%v got the time %q, but the log has %v", t, r.Time, e)
	case "forgotten":
		date := dateOf(t.Key)
		if known, _ := j.shown[""].before(o.Start); !logged || e.Position > known {
			date = oldestInChain(o.Transfers, t.Key) // what is not logged is forgotten with its chain
		}
		j.checkForgettable(o, date, "key "+t.Key)
	case "conflict":
		j.check(ruleConflict, o, logged && e.transfer != t || !logged && j.chainIsTaken(o, t), "%v was a conflict, but the log has %v", t, e)
	default:
		j.check(ruleAnswers, o, r.Status == "pending" && r.Position == 0 && r.Outcome == "", "the result %v is none of the three", r)
	}
}

func (j *judge) judgeFreshness(o *op) {
	j.check(ruleNeverBack, o, o.Position >= o.MinPosition, "position %d, though min_position was %d", o.Position, o.MinPosition)
	given, line := j.shown[o.Gateway].before(o.Start)
	j.check(ruleNeverBack, o, o.Position >= given, "position %d, after this gateway had given %d on line %d", o.Position, given, line)
	due, line := j.shown[""].before(o.Start - maxLag)
	j.check(ruleCurrent, o, o.Position >= due, "position %d, over %v after line %d had shown %d", o.Position, maxLag, line, due)
}

func (j *judge) judgeBalances(o *op) {
	j.judgeFreshness(o)
	var want []balance
	for _, account := range o.Accounts {
		want = append(want, j.log.balanceAt(account, o.Position))
	}
	j.check(ruleBalance, o, slices.Equal(o.Balances, want), "it gave %v, but the replay gives %v", o.Balances, want)
}

// maxLag is the ten seconds by which a gateway may be behind without saying so, and as much again for clocks.
const maxLag = 20 * time.Second

// judgeLastPage requires a page that says that there is no more to have all of a period that was over, and all of any
// other but its last seconds.
func (j *judge) judgeLastPage(o *op, want []entry) {
	if !o.LastPage || len(o.Entries) >= len(want) {
		return
	}
	missing := want[len(o.Entries)]
	over := o.Until != 0 && time.Duration(o.Until-j.clock) < o.Start-2*maxSkew
	due, _ := j.shown[""].before(o.Start - maxLag)
	j.check(ruleCurrent, o, !over && missing.Position > due, "it said that there is no more, without %v", missing)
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
	want := j.log.byName[name{o.Processor, o.Key}]
	if o.Key == "" {
		want = j.log.byPosition[o.MinPosition]
		named := want.processor == o.Processor || processorOf(want.To) == o.Processor
		allowed := named || j.log.isParty(o.Processor, want.Position)
		j.check(rulePrivilege, o, allowed, "it gave the receipt of %v", want)
	}
	stated := entry{
		transfer: cmp.Or(r.Transfer, r.Entry), Position: r.Position, Outcome: r.Outcome, Time: r.Time,
		processor: want.processor,
	}
	hold := j.log.ended[want.Position]
	resolved := entry{transfer: transfer{"", hold.From, hold.To, hold.Amount, terms{HoldUntil: hold.HoldUntil}}}
	resolved.Position = hold.Position
	j.check(ruleReceipt, o, r.Resolved == resolved, "it ends the hold %v, but the log has %v", r.Resolved, hold)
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
		j.check(ruleReceipt, o, v.Valid && brief(v.entry) == brief(j.log.event(j.log.byPosition[o.Position])), "verify says %+v", v)
		j.check(ruleReceipt, o, !v.Valid || v.LogHash == j.logHash(v.Position), "it is sealed in another log, %s", v.LogHash)
	}
}

// brief is what `tidewater verify` prints of every entry.
func brief(e entry) entry {
	if e.From == "" || e.To == "" {
		e.From, e.To = "", ""
	}
	t := transfer{e.Key, e.From, e.To, e.Amount, terms{Kind: e.Kind, Reference: e.Reference, Hold: e.Hold}}
	return entry{transfer: t, Position: e.Position, Outcome: e.Outcome, Time: e.Time}
}

// An order is an entry as one processor sent it.
type order struct {
	processor int
	transfer
}

// judgeOrigins traces each logged transfer back to the first request that could have submitted it.
func (j *judge) judgeOrigins() {
	begin, first, refused := new(op), map[order]*op{}, map[order]*op{}
	for _, o := range j.ops {
		if o.Kind == opBegin {
			begin = o
		}
		for i, t := range o.Transfers {
			into, sent := first, order{o.Processor, t.canonical()}
			if o.refused(i) {
				into = refused
			}
			if t.From != "" {
				sent.processor = processorOf(t.From)
			}
			if into[sent] == nil || o.Start < into[sent].Start {
				into[sent] = o
			}
		}
	}
	for sent, o := range refused {
		e := j.log.byName[name{sent.processor, sent.Key}]
		j.check(ruleRefused, o, first[sent] != nil || e.transfer != sent.transfer, "%v was only ever refused (%d), but is logged", e, o.Status)
	}
	messages, rejectable, rivals := j.messagesByPayment(), j.unpaidReturns(), j.rivals()
	for _, e := range beyond(j.history, begin.Position) {
		if !slices.Contains(begin.Processors, e.processor) || slices.Contains(unsentKinds, e.Kind) {
			continue
		}
		if e.rejection() != "" && rivals[name{e.processor, e.Key}] {
			continue
		}
		if e.rejection() == "AM09" { // a return that is too large
			rejectable[e.processor]--
			j.check(ruleSent, nil, rejectable[e.processor] >= 0, "%v rejects a return that nobody sent, or one that was paid", e)
			continue
		}
		sent := order{e.processor, e.transfer}
		o := first[sent]
		j.check(ruleSent, nil, o != nil || refused[sent] != nil || j.sentAsMessage(e, messages), "nobody sent %v", e)
		if o == nil && e.Returns != 0 && e.Outcome == "posted" {
			j.judgeRefusedReturns(e, messages[e.Reference])
		}
		if o != nil {
			known, line := j.shown[""].before(o.Start)
			j.check(ruleOrder, o, e.Position > known, "%v was first sent after line %d had shown position %d", e, line, known)
			behind := time.Duration(j.clock-instant(e.Time)) + o.Start
			j.check(ruleTimes, o, behind <= maxSkew, "%v is dated %v before it was first sent", e, behind)
		}
	}
}

// unsentKinds are the entries that no submission has: gateways and the log make them, or they open accounts.
var unsentKinds = []string{"generation", "lapse", "attest", "claim", "open"}

// refused reports whether the answer says that this call did not submit its i-th transfer.
func (o *op) refused(i int) bool {
	if i < len(o.Results) && (o.Results[i].Status == "forgotten" || o.Results[i].Status == "conflict") {
		return true
	}
	return o.Kind == opMalformed || o.Kind == opForbidden || o.Status/100 == 4 || o.Status == http.StatusServiceUnavailable
}
