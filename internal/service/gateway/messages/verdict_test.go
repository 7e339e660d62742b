package messages

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// reading is a request as one gateway has read it. All have one TxId, and those with the same contents are copies.
type reading struct {
	name, contents string
	t              *iso20022.Transaction
	names          names
	// old, if not nil, is what a gateway of 537f0ad submits for it.
	old []ledger.Entry
}

func readings(t *testing.T) []*reading {
	n := &naming{secrets: []keys.Tagger{keys.MemoFromSeed(canon.Sum("seed")).Tagger()}}
	local := pacs008("", "<TxId>T-1</TxId>"+someUETR, "<AccptncDtTm>2026-03-02T13:00:00</AccptncDtTm>"+routedAccounts)
	zoned := strings.Replace(local, "<NbOfTxs>", "<CreDtTm>2026-03-02T13:00:00+01:00</CreDtTm><NbOfTxs>", 1)
	of := func(name, contents string, transaction *iso20022.Transaction) *reading {
		transaction.Entry.HoldUntil = 0 // so that it needs no payee
		return &reading{name: name, contents: contents, t: transaction, names: n.of(transaction)}
	}
	sound, unlisted := of("sound", "first", readSound(t, zoned)), of("unlisted", "first", readSound(t, zoned))
	unlisted.t.Fault = &iso20022.Fault{Code: iso20022.WrongAccount, Reason: "the directory lacks that bank"}
	old := func(name string, entries ...ledger.Entry) *reading {
		return &reading{name: name, contents: "first", t: sound.t, names: sound.names, old: entries}
	}
	claim := func(key ledger.Key) ledger.Entry {
		return ledger.Entry{Kind: ledger.Claim, Key: key, Condition: &ledger.Condition{Free: append(sound.names.own(), sound.names.others()...)}}
	}
	opened := sound.chain(verdict{action: submitItself})
	opened[len(opened)-1].Condition.Free, opened[len(opened)-1].Body = sound.names.others(), []byte("old")
	return []*reading{
		sound, unlisted, of("without a zone", "first", read(t, local)),
		of("in dollars", "dollars", read(t, strings.Replace(zoned, "EUR", "USD", 1))),
		of("changed", "changed", readSound(t, strings.Replace(zoned, "12.50", "12.60", 1))),
		of("with another UETR", "other", readSound(t, strings.Replace(zoned, "8a562c67", "8a562c68", 1))),
		old("fenced by 537f0ad", claim(sound.names.fence[0])), old("rejected by 537f0ad", claim(sound.names.rejections[0].key)),
		old("paid by 537f0ad, past any fence", opened...),
	}
}

// chain gives a payment its contents for a memo.
func (r *reading) chain(v verdict) []ledger.Entry {
	entries := r.names.appendChain(nil, 0, r.t, v, ledger.Era{})
	if v.action == submitItself {
		entries[len(entries)-1].Memo = ledger.Memo(r.contents)
	}
	return entries
}

// modelLog takes chains by the rules of a writer.
type modelLog struct {
	entries []ledger.Logged
	keys    records
}

// submit returns only what a writer tells: the records of the chain's keys, and of the first that its condition finds taken.
func (l *modelLog) submit(chain []ledger.Entry) records {
	last, told := chain[len(chain)-1], records{}
	isTaken := func(key ledger.Key) bool { return l.keys[key].Position != 0 }
	if chain[0].Key == last.Condition.Shared && isTaken(chain[0].Key) {
		chain = chain[1:]
	}
	barred := slices.IndexFunc(last.Condition.Free, isTaken)
	if barred >= 0 && !isTaken(last.Key) {
		told[last.Condition.Free[barred]] = l.keys[last.Condition.Free[barred]]
	}
	free := barred < 0 && !slices.ContainsFunc(chain, func(e ledger.Entry) bool { return isTaken(e.Key) })
	for _, e := range chain {
		if logged := (ledger.Logged{Entry: e, Position: uint64(len(l.entries) + 1), Outcome: ledger.Posted}); free {
			if last.Deadline == iso20022.Void {
				logged.Outcome = ledger.Expired
			}
			l.entries, l.keys[e.Key] = append(l.entries, logged), client.Result{Key: e.Key, Position: logged.Position, Outcome: logged.Outcome}
		}
		if isTaken(e.Key) {
			told[e.Key] = l.keys[e.Key]
		}
	}
	return told
}

func (l *modelLog) payments() []ledger.Logged {
	return slices.DeleteFunc(slices.Clone(l.entries), func(e ledger.Logged) bool { return e.Kind != ledger.Transfer || e.Outcome != ledger.Posted })
}

// request is a reading on its way through a gateway, which looks at the log once, and later knows only what its submissions are told.
type request struct {
	*reading
	facts        facts
	looked, done bool
	told         string
}

const advice = "Give only the corrected transaction a new"

func (r *request) step(l *modelLog) {
	switch {
	case r.old != nil:
		l.submit(r.old)
		r.done = true
		return
	case r.looked:
		r.facts.note(&r.names, l.submit(r.chain(decide(r.t, &r.facts))))
	default:
		r.facts.note(&r.names, l.keys)
		r.looked = true
	}
	if at := r.facts.taken.Position; at != 0 {
		for l.entries[at-1].Linked {
			at++
		}
		if r.facts.holder = (&holder{Logged: l.entries[at-1]}); string(l.entries[at-1].Memo) == r.contents {
			r.facts.holder.likeness = same
		}
	}
	if v := decide(r.t, &r.facts); v.action == nothing {
		r.done, r.told = true, said(r.t, v.status)
	}
}

// said returns a status and its code, and whether a new identifier is advised.
func said(t *iso20022.Transaction, s iso20022.Status) string {
	report := (&iso20022.Message{ID: "M", Definition: "pacs.008.001.08", Transactions: []iso20022.Transaction{*t}}).Report([]iso20022.Status{s}, time.Time{})
	r := iso20022.ReadReport(report)[0]
	return fmt.Sprint(r.Status, " ", r.Reason, " ", strings.Contains(string(report), advice))
}

// inEveryOrder goes through all the ways in which the steps of some requests can follow one another.
func inEveryOrder(t *testing.T, l modelLog, requests []request, steps []string, judge func(*modelLog, []request, []string)) {
	if len(steps) > 3*len(requests) {
		t.Fatalf("a request never ends: %q", steps)
	}
	over := true
	for i := range requests {
		if !requests[i].done {
			next, requests := modelLog{slices.Clone(l.entries), maps.Clone(l.keys)}, slices.Clone(requests)
			requests[i].step(&next)
			inEveryOrder(t, next, requests, append(slices.Clip(steps), fmt.Sprint(i, ": ", requests[i].name)), judge)
			over = false
		}
	}
	if over {
		judge(&l, requests, steps)
	}
}

// Any three requests come with any delays, at gateways that differ in their directories, their releases and what they have seen.
func TestOneIdentifierGetsOneVerdictInEveryOrderOfDelivery(t *testing.T) {
	all, orders, seen := readings(t), 0, map[string]bool{}
	judge := func(l *modelLog, requests []request, steps []string) {
		orders++
		for _, r := range requests[:3] { // its sender asks again
			again := request{reading: r.reading}
			for !again.done && r.old == nil {
				again.step(l)
			}
			requests = append(slices.Clip(requests), again)
		}
		for _, r := range requests {
			seen[r.told] = true
		}
		if fault := faultOf(l, requests); fault != "" {
			t.Fatalf("%s, after the steps %q", fault, steps)
		}
	}
	for i, a := range all {
		for j, b := range all[:i+1] {
			for _, c := range all[:j+1] {
				inEveryOrder(t, modelLog{keys: records{}}, []request{{reading: a}, {reading: b}, {reading: c}}, nil, judge)
			}
		}
	}
	for _, needed := range []string{"ACSC  false", "RJCT AM05 false", "RJCT DT01 true", "RJCT AM03 true", "RJCT AC01 true", "RJCT AC01 false", "RJCT NARR true"} {
		if !seen[needed] {
			t.Errorf("in %d orders, nobody was told %q", orders, needed)
		}
	}
	t.Log(orders, "orders")
}

func faultOf(l *modelLog, requests []request) string {
	paid := l.payments()
	if len(paid) > 1 {
		return "it is paid twice"
	}
	withOld := slices.ContainsFunc(requests, func(r request) bool { return r.old != nil })
	for _, r := range requests {
		isPaid := len(paid) == 1 && string(paid[0].Memo) == r.contents
		fence := l.keys[r.names.fence[0]].Position
		switch {
		case isPaid && fence != 0 && paid[0].Body == nil:
			return "what 537f0ad rejected is paid by a newer gateway"
		case r.old != nil:
		case !strings.HasPrefix(r.told, map[bool]string{true: "ACSC", false: "RJCT"}[isPaid]):
			return fmt.Sprintf("%q is told %s, and the log has paid %v", r.name, r.told, paid)
		case strings.HasSuffix(r.told, "true") && len(paid) > 0:
			return fmt.Sprintf("%q is advised a new identifier, though its own is paid", r.name)
		case !withOld && r.told != requests[0].told && (len(paid) == 0 || r.contents == requests[0].contents):
			return fmt.Sprintf("%q is told %s, and %q %s", r.name, r.told, requests[0].name, requests[0].told)
		}
	}
	return ""
}

func TestNothingIsSubmittedForWhatIsOnlyAskedAboutOrMustWait(t *testing.T) {
	all, waits := readings(t), new(iso20022.NothingToReturn())
	sound, faulty := all[0].t, all[1].t
	inDollars := &holder{Logged: ledger.Logged{Entry: rejectionOf(0, "AM03")}}
	for name, c := range map[string]struct {
		t    *iso20022.Transaction
		f    facts
		want string
	}{
		"a sound one is asked about":   {sound, facts{onlyAsked: true, lookedUp: true}, "PDNG  false"},
		"a faulty one is asked about":  {faulty, facts{onlyAsked: true, lookedUp: true}, "PDNG  false"},
		"a fenced one is asked about":  {sound, facts{onlyAsked: true, lookedUp: true, fenced: true}, "PDNG  false"},
		"an old rejection is":          {sound, facts{onlyAsked: true, rejectedBefore: "AC01"}, "RJCT AC01 false"},
		"another was rejected since":   {sound, facts{rejectedBefore: "AC01", taken: client.Result{Position: 7}, holder: inDollars}, "RJCT AC01 true"},
		"its payment is not there yet": {sound, facts{waits: waits}, "PDNG AG09 false"},
		"its key's entry is not read":  {faulty, facts{taken: client.Result{Position: 7}}, "PDNG  false"},
		"a lost key may have paid it":  {faulty, facts{lookAlike: 7}, "PDNG NARR false"},
	} {
		if v := decide(c.t, &c.f); v.action != nothing || said(c.t, v.status) != c.want {
			t.Errorf("%s: the action is %d, and the status %s", name, v.action, said(c.t, v.status))
		}
	}
}

// The command pay takes a pending status without a reason or a position to say that a row is not paid.
func TestWhoeverOnlyAsksIsToldWhetherTheLogMayHaveATransaction(t *testing.T) {
	for _, r := range readings(t) {
		for bits := range 1 << 5 {
			has := func(bit int) bool { return bits>>bit&1 != 0 }
			f := facts{onlyAsked: true, lookedUp: has(0), underWay: has(1), lookAlike: uint64(bits >> 2 & 1)}
			if has(3) {
				f.taken.Position = 7
			}
			if has(3) && has(4) {
				f.holder = &holder{likeness: unreadable, Logged: ledger.Logged{Entry: r.t.Entry, Position: 7, Outcome: ledger.Posted}}
			}
			if told := said(r.t, decide(r.t, &f).status); (told == "PDNG  false") != (f.lookedUp && !f.isInLog()) {
				t.Errorf("%s gets %s, with %+v", r.name, told, f)
			}
		}
	}
}
