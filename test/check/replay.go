package main

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// A name is what may be logged only once.
type name struct {
	processor int
	key       string
}

// maxLapses is how many holds may lapse in one block.
const maxLapses = 4096

// funds is the state of an account, as of a position.
type funds struct {
	available, held int64
	frozen          bool // by its processor
	embargoed       bool // by the authority
	position        uint64
}

func (f funds) stopped() bool { return f.frozen || f.embargoed }

// A replay is the check's own execution of the history. It takes only the order from the audit and the times from the
// headers, and works out outcomes, balances and the ends of holds again.
type replay struct {
	controls
	openings   []opening
	byName     map[name]entry
	byPosition map[uint64]entry
	statements map[string][]entry // what changed each account's balance, with Change and Balance
	events     map[int][]entry    // what concerned each processor's money
	states     map[string][]funds // of accounts that have changed, oldest first
	holds      map[uint64]entry   // the open ones
	ended      map[uint64]entry   // holds, by the position that ended each
	endOf      map[uint64]entry   // what ended each hold
	returned   map[uint64]int64   // by the position of the payment
	openedAt   map[string]uint64  // where each new account was opened
	room       map[int]int        // how many more each processor may open
	quota      holdQuota
	placed     map[[2]int]int   // how many holds are open, by the processors of payer and payee; a payee of -1 is all
	streams    map[int][]entry  // those, and its embargoes and suspensions
	holdEvents map[int][]entry  // those of each processor's events that begin or end a hold
	totals     map[int][]totals // by processor, oldest first
	amendments map[uint64]*op   // by position
	suspended  map[int]bool
	position   uint64 // how far it has come
	now        int64  // the time of the block that it is in
}

func (j *judge) replayHistory() {
	r := &replay{
		openings: j.openings, openedAt: j.openedAt, byName: map[name]entry{}, byPosition: map[uint64]entry{},
		statements: map[string][]entry{}, events: map[int][]entry{}, streams: map[int][]entry{}, states: map[string][]funds{},
		holds: map[uint64]entry{}, ended: map[uint64]entry{}, room: map[int]int{},
		endOf: map[uint64]entry{}, returned: map[uint64]int64{},
		quota: j.holdQuota, placed: map[[2]int]int{}, holdEvents: map[int][]entry{}, totals: map[int][]totals{},
		amendments: map[uint64]*op{}, suspended: map[int]bool{}, controls: newControls(),
	}
	for _, o := range j.ops {
		if o.Kind == opAmend {
			r.amendments[o.Position] = o
		}
	}
	for processor := range j.openings {
		r.room[processor] = j.mayOpen
	}
	j.log = r
	j.indexHistory()
	rest := j.history
	for i, b := range j.blocks {
		later := beyond(rest, b.position)
		r.now = b.time
		j.replayBlock(i, rest[:len(rest)-len(later)])
		rest = later
	}
	j.check(ruleOneLog, nil, len(rest) == 0, "%d entries are in no block", len(rest))
	j.check(ruleReplay, nil, len(j.strayRows) == 0, "the exports of transfers and of entries differ at %.200s", fmt.Sprint(j.strayRows))
	for account, lines := range r.statements {
		_, exported := j.balances[account]
		j.check(ruleReplay, nil, exported, "the audit exports no balance of %s, which %v changed", account, lines[0])
	}
	for account, exported := range j.balances {
		want, _ := r.funds(account)
		j.check(ruleReplay, nil, exported == fmt.Sprint(want.available), "the audit leaves %s with %s, and the replay with %d", account, exported, want.available)
	}
}

func (j *judge) indexHistory() {
	var last uint64
	outcomes := map[string]int{}
	for _, e := range j.history {
		j.check(ruleOneLog, nil, e.Position > last, "the history has position %d after %d", e.Position, last)
		last, j.log.byPosition[e.Position] = e.Position, e
		outcomes[strings.TrimSpace(e.Kind+" "+e.Outcome)]++
		if e.Kind == "generation" || e.Kind == "lapse" {
			continue
		}
		first, repeated := j.log.byName[name{e.processor, e.Key}]
		j.check(ruleOnce, nil, !repeated, "the log has both %v and %v", first, e)
		if !repeated {
			j.log.byName[name{e.processor, e.Key}] = e
		}
	}
	j.notes = append(j.notes, "outcomes: "+strings.TrimPrefix(fmt.Sprint(outcomes), "map"))
}

// replayBlock executes a block's entries, a chain at a time, and then requires the holds that are due to lapse.
func (j *judge) replayBlock(index int, entries []entry) {
	r, now := j.log, stamp(j.log.now)
	for _, e := range entries {
		j.check(ruleTimes, nil, e.Time == now, "%v is in a block of %s", e, now)
	}
	for len(entries) > 0 && entries[0].Kind != "lapse" {
		length := 1
		for length < len(entries) && entries[length-1].Linked {
			length++
		}
		j.replayChain(entries[:length])
		entries = entries[length:]
	}
	var due, lapsed []uint64
	for position, hold := range r.holds {
		if instant(hold.HoldUntil) <= r.now {
			due = append(due, position)
		}
	}
	slices.Sort(due)
	for _, e := range entries {
		lapsed = append(lapsed, e.Hold)
		if _, open := r.holds[e.Hold]; open && e.Kind == "lapse" && e.Outcome == "lapsed" {
			r.position = e.Position
			r.apply(e)
		} else {
			j.check(ruleHolds, nil, false, "%v is among the lapses, and ends no open hold", e)
		}
	}
	if due = due[:min(len(due), maxLapses)]; len(due)+len(lapsed) > 0 {
		j.check(ruleHolds, nil, slices.Equal(due, lapsed), "in block %d the holds %v lapse, where %v were due", index+1, lapsed, due)
	}
}

// replayChain takes entries that succeed together or not at all. Nearly always, that is a single one.
func (j *judge) replayChain(chain []entry) {
	r := j.log
	r.position = chain[0].Position
	failed, reasons := r.firstFailure(chain)
	for i, e := range chain {
		r.position = e.Position
		want := []string{success(e)}
		if i == failed {
			want = reasons
		} else if failed >= 0 {
			want = []string{"linked_failed"}
		}
		payer, _ := r.funds(e.From)
		broken := rulesOf(e, len(chain) > 1, payer.stopped())
		if payer.embargoed || e.Outcome == "suspended" || slices.Contains(want, "suspended") {
			broken = append(broken, ruleScheme)
		}
		for _, rule := range broken {
			j.check(rule, nil, slices.Contains(want, e.Outcome), "the log has %v, but the replay gives %v", e, want)
		}
		if failed < 0 {
			r.apply(e)
		}
	}
}

// rulesOf gives the rules that a wrong outcome of the entry would break.
func rulesOf(e entry, chained, frozen bool) []string {
	broken := []string{ruleReplay}
	if e.Deadline != "" || e.Outcome == "expired" {
		broken = append(broken, ruleDeadline)
	}
	if e.HoldUntil != "" || e.Hold != 0 {
		broken = append(broken, ruleHolds)
	}
	if chained || e.Outcome == "linked_failed" {
		broken = append(broken, ruleLinked)
	}
	if frozen || e.Outcome == "account_frozen" {
		broken = append(broken, ruleFrozen)
	}
	return broken
}

// firstFailure gives the first entry of a chain that must be rejected and the reasons, or -1. It changes nothing.
func (r *replay) firstFailure(chain []entry) (index int, reasons []string) {
	moved := map[string]int64{} // by the entries before
	for i, e := range chain {
		if reasons = r.rejections(e, moved); reasons != nil {
			return i, reasons
		}
		if amount := amountOf(e); e.Linked {
			moved[e.From] -= amount
			if e.HoldUntil == "" {
				moved[e.To] += amount
			}
		}
	}
	return -1, nil
}

// rejections lists every reason to reject the entry, since the documents rank only the deadline.
func (r *replay) rejections(e entry, moved map[string]int64) (outcomes []string) {
	if e.Deadline != "" && r.now > instant(e.Deadline) {
		return []string{"expired"}
	}
	reject := func(outcome string, applies bool) {
		if applies {
			outcomes = append(outcomes, outcome)
		}
	}
	r.rejectByControls(e, reject)
	from, payerExists := r.funds(e.From)
	switch e.Kind {
	case "":
		to, payeeExists := r.funds(e.To)
		amount, available := amountOf(e), from.available+moved[e.From]
		reject("invalid", amount <= 0 && !e.isRelease() || e.Returns >= e.Position)
		reject("same_account", e.From == e.To)
		reject("unknown_account", !payerExists && !e.isRelease() || !payeeExists)
		reject("insufficient_funds", payerExists && available < amount)
		reject("overflow", available >= amount && amount > 0 && to.available+to.held+moved[e.To] > math.MaxInt64-amount)
		reject("account_frozen", from.frozen || from.embargoed && !r.isPermitted(e))
		reject("suspended", r.suspended[e.processor] || r.suspended[processorOf(e.To)])
		reject("over_quota", e.HoldUntil != "" && r.overQuota(e))
		reject("expired", e.HoldUntil != "" && r.now >= instant(e.HoldUntil))
	case "accept", "refuse":
		hold, open := r.holds[e.Hold]
		reject("unknown_hold", !open || processorOf(hold.To) != e.processor && !r.mayRefuse(e, hold) || r.now >= instant(hold.HoldUntil))
		reject("suspended", e.Kind == "accept" && r.suspended[e.processor])
	case "embargo", "lift":
		_, exists := r.funds(e.To)
		reject("unauthorized", e.processor != authorityID)
		reject("unknown_account", !exists)
	case "open":
		reject("over_quota", r.room[e.processor] == 0)
	case "freeze", "unfreeze", "attest":
		reject("unknown_account", !payerExists)
	}
	return outcomes
}

// overQuota does not count the holds that come earlier in the same chain. The check's load is far from the bound.
func (r *replay) overQuota(hold entry) bool {
	free := r.quota.OpenHolds - r.placed[[2]int{hold.processor, -1}]
	return r.placed[[2]int{hold.processor, processorOf(hold.To)}] >= free || instant(hold.HoldUntil)-r.now > r.quota.HoldSeconds*1e9
}

func success(e entry) string {
	switch {
	case e.HoldUntil != "":
		return "held"
	case e.Kind == "refuse":
		return "released"
	case e.Kind == "close":
		return "closed"
	}
	return "posted"
}

func amountOf(e entry) int64 {
	amount, err := strconv.ParseInt(e.Amount, 10, 64)
	if err != nil {
		return 0
	}
	return amount
}

// apply executes an entry that succeeds.
func (r *replay) apply(e entry) {
	hold := r.holds[e.Hold]
	r.applyControls(e)
	switch {
	case e.Kind == "freeze" || e.Kind == "unfreeze":
		state, _ := r.funds(e.From)
		state.frozen, state.position = e.Kind == "freeze", e.Position
		r.states[e.From] = append(r.states[e.From], state)
		return
	case e.Kind == "embargo" || e.Kind == "lift":
		state, _ := r.funds(e.To)
		state.embargoed, state.position = e.Kind == "embargo", e.Position
		r.states[e.To] = append(r.states[e.To], state)
		r.tell(r.event(e))
		return
	case r.amendments[e.Position] != nil:
		for _, p := range r.amendments[e.Position].Suspended {
			r.setSuspended(e, p, true)
		}
		for _, p := range r.amendments[e.Position].Reinstated {
			r.setSuspended(e, p, false)
		}
		return
	case e.Kind == "open":
		r.room[e.processor]--
		return
	case e.Hold != 0:
		delete(r.holds, e.Hold)
		r.ended[e.Position], r.endOf[e.Hold] = hold, e
	case e.Kind != "":
		return
	}
	event := r.event(e)
	event.Reference = cmp.Or(event.Reference, hold.Reference)
	line, amount := event, amountOf(event)
	if e.Returns != 0 {
		r.returned[e.Returns] += amount
	}
	switch {
	case e.HoldUntil != "":
		r.holds[e.Position] = e
		r.post(line, line.From, -amount, amount)
	case e.isRelease():
		state, _ := r.funds(line.To)
		line.Change, line.Balance = "0", strconv.FormatInt(state.available, 10)
		r.statements[line.To] = append(r.statements[line.To], line)
	case e.Kind == "":
		r.post(line, line.From, -amount, 0)
		r.post(line, line.To, amount, 0)
	case e.Kind == "accept":
		r.post(line, line.From, 0, -amount)
		r.post(line, line.To, amount, 0)
	default:
		r.post(line, line.From, amount, -amount)
	}
	payer, payee := processorOf(event.From), processorOf(event.To)
	for _, party := range slices.Compact([]int{payer, payee}) {
		r.streams[party] = append(r.streams[party], event)
		if r.events[party] = append(r.events[party], event); e.HoldUntil != "" || e.Hold != 0 {
			r.holdEvents[party] = append(r.holdEvents[party], event)
		}
	}
	for _, pair := range [][2]int{{payer, payee}, {payer, -1}} {
		if e.HoldUntil != "" {
			r.placed[pair]++
		} else if e.Hold != 0 {
			r.placed[pair]--
		}
	}
}

// tell puts an event that moves no money into the stream of the processor that it is to.
func (r *replay) tell(event entry) {
	event.From, event.Amount = fmt.Sprint(authorityID, ":0"), "0"
	r.streams[processorOf(event.To)] = append(r.streams[processorOf(event.To)], event)
}

func (r *replay) setSuspended(amendment entry, processor int, suspended bool) {
	if r.suspended[processor] != suspended {
		told := transfer{Key: "0", To: fmt.Sprint(processor, ":0"), terms: terms{Kind: "amend"}}
		r.tell(entry{transfer: told, Position: amendment.Position, Outcome: "posted", Time: amendment.Time, Suspended: suspended})
	}
	r.suspended[processor] = suspended
}

// event gives an entry as the stream shows it. The end of a hold has the hold's accounts and amount.
func (r *replay) event(e entry) entry {
	if hold, ends := r.ended[e.Position]; ends {
		e.From, e.To, e.Amount = hold.From, hold.To, hold.Amount
	}
	e.Kind, e.Deadline, e.Linked, e.processor = cmp.Or(e.Kind, "transfer"), "", false, 0
	return e
}

func (r *replay) post(line entry, account string, change, heldChange int64) {
	state, _ := r.funds(account)
	state = funds{state.available + change, state.held + heldChange, state.frozen, state.embargoed, line.Position}
	r.addToTotals(processorOf(account), line.Position, change, heldChange)
	r.states[account] = append(r.states[account], state)
	if change != 0 {
		line.Change, line.Balance = strconv.FormatInt(change, 10), strconv.FormatInt(state.available, 10)
		r.statements[account] = append(r.statements[account], line)
	}
}

func (r *replay) funds(account string) (state funds, exists bool) {
	if states := r.states[account]; states != nil {
		return states[len(states)-1], true
	}
	state.available, exists = r.opening(account)
	return state, exists
}

func (r *replay) opening(account string) (balance int64, exists bool) {
	_, text, _ := strings.Cut(account, ":")
	index, err := strconv.Atoi(text)
	p := processorOf(account)
	if err != nil || p < 0 || p >= len(r.openings) || index >= r.openings[p].Accounts {
		position, opened := r.openedAt[account]
		return 0, opened && position < r.position
	}
	return r.openings[p].Balance, true
}

func (r *replay) balanceAt(account string, position uint64) balance {
	var state funds
	states := r.states[account]
	if n := sort.Search(len(states), func(i int) bool { return states[i].position > position }); n > 0 {
		state = states[n-1]
	} else {
		state.available, _ = r.opening(account)
	}
	return balance{account, fmt.Sprint(state.available), position, fmt.Sprint(state.held), state.stopped()}
}

// isParty reports whether a processor sent the entry at a position, or has it among its events.
func (r *replay) isParty(processor int, position uint64) bool {
	e, events := r.byPosition[position], beyond(r.events[processor], position-1)
	return e.processor == processor && e.Kind != "generation" || len(events) > 0 && events[0].Position == position
}

// during gives the entries from one time up to another, or all of them if that is 0.
func during(entries []entry, since, until int64) []entry {
	if until == 0 {
		return entries
	}
	from := sort.Search(len(entries), func(i int) bool { return instant(entries[i].Time) >= since })
	to := sort.Search(len(entries), func(i int) bool { return instant(entries[i].Time) >= until })
	return entries[from:max(from, to)]
}

// beyond gives the entries after a position.
func beyond(entries []entry, position uint64) []entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].Position > position }):]
}

func processorOf(account string) int {
	text, _, _ := strings.Cut(account, ":")
	if p, err := strconv.Atoi(text); err == nil {
		return p
	}
	return -1
}

// canonical writes the key as the ledger prints it: decimal below 2^64, and a UUID otherwise.
func (t transfer) canonical() transfer {
	if len(t.Key) < 20 || strings.Contains(t.Key, "-") {
		return t
	}
	if n, ok := new(big.Int).SetString(t.Key, 10); ok && !n.IsUint64() {
		t.Key = uuid(n)
	}
	return t
}

func uuid(n *big.Int) string {
	h := fmt.Sprintf("%032x", n)
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}
