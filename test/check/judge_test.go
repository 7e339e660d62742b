package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A story is a short correct record with its evidence. Tests doctor it.
type story struct {
	*evidence
	ops   []*op
	named map[string]*op
}

func correctStory() *story {
	var (
		pay     = entry{transfer: transfer{"1", "0:1", "1:1", "60", terms{}}, Position: 2, Outcome: "posted"}
		tooMuch = entry{transfer: transfer{"2", "0:1", "1:1", "50", terms{}}, Position: 3, Outcome: "insufficient_funds"}
		payBack = entry{transfer: transfer{"1", "1:1", "0:1", "5", terms{}}, Position: 4, Outcome: "posted"}
		longKey = entry{transfer: transfer{"00000000-0000-0001-0000-000000000000", "0:2", "0:9", "5", terms{}}, Position: 5, Outcome: "unknown_account"}
		network = [32]byte{1}
	)
	const firstTime, secondTime = int64(3 * time.Second), int64(6 * time.Second)
	pay.Time, tooMuch.Time, payBack.Time, longKey.Time = stamp(firstTime), stamp(firstTime), stamp(secondTime), stamp(secondTime)
	payBack.processor, payBack.Returns = 1, pay.Position
	s := &story{named: map[string]*op{}, evidence: &evidence{
		roundBound:    48,
		holdQuota:     holdQuota{OpenHolds: 3, HoldSeconds: 20},
		committeeSize: 4,
		oneSeat:       map[int]int{0: 0, 1: 1, 2: 2, 3: 3, 4: 0},
		openings:      []opening{{3, 100}, {3, 100}},
		history:       []entry{pay, tooMuch, payBack, longKey},
		balances:      map[string]string{"0:1": "45", "0:2": "100", "1:1": "155"},
		blocks:        []block{{3, [32]byte{2}, network, firstTime, formatVersion, 1, 0, 0}, {7, [32]byte{3}, [32]byte{2}, secondTime, formatVersion, 2, 32, 0}},
	}}
	filled := func(block, size int, bundles ...bundle) slot {
		round, digest := uint64(block+1), [32]byte{byte(block + 1)}
		return slot{block, round, 0, []int{0, 1, 2, 3}, digest, &vote{true, preparePhase, 3, s.blocks[block].hash}, digest, size, bundles}
	}
	s.slots = []slot{
		filled(0, 100, bundle{0, 1, 0, 1, 1, nil}, bundle{0, 1, 2, 2, 2, nil}),
		{round: 1, committee: 1},
		filled(1, largeBatch+1, bundle{0, 1, 1, 4, 2, nil}, bundle{0, 1, 3, 6, 2, []opened{
			{"8", "0:3", 6, sha256.Sum256([]byte(profileOf("8")))}, {key: "9", account: "0:4", position: 7},
		}}),
	}
	add := func(name string, o op) {
		o.Start = time.Duration(len(s.ops)) * time.Second
		o.End = o.Start + time.Second/2
		if o.Gateway != "" && o.Status == 0 {
			o.Status = 200
		}
		s.ops, s.named[name] = append(s.ops, &o), &o
	}
	committed := func(e entry) []result { return []result{{e.Key, "committed", e.Position, e.Outcome, "", e.Time, ""}} }
	submit := func(name string, e entry) {
		add(name, op{Kind: opSubmit, Gateway: "a", Processor: processorOf(e.From), Transfers: []transfer{e.transfer}, Results: committed(e)})
	}
	line := func(e entry, change, balance string) entry {
		e.Kind, e.processor, e.Change, e.Balance = "transfer", 0, change, balance
		return e
	}
	proof, _ := json.Marshal(receipt{Version: formatVersion, Transfer: pay.transfer, balance: balance{Position: 2}, Outcome: "posted", Time: pay.Time})

	add("begin", op{Kind: opBegin, Clock: 1, Position: 1, Processors: []int{0, 1}})
	add("early lookup", op{Kind: opLookup, Gateway: "b", Key: "1", Status: 404, Code: "unknown_key"})
	submit("pay", pay)
	submit("too much", tooMuch)
	submit("retry", tooMuch)
	submit("pay back", payBack)
	submit("long key", longKey)
	s.named["long key"].Transfers[0].Key = "18446744073709551616"
	s.named["long key"].Results[0].AsGiven = "18446744073709551616"
	add("conflict", op{Kind: opSubmit, Gateway: "a", Transfers: []transfer{{"1", "0:1", "1:1", "61", terms{}}}, Results: []result{{Key: "1", Status: "conflict"}}})
	add("malformed", op{Kind: opMalformed, Gateway: "a", Transfers: []transfer{{"7", "0:1", "1:1", "0", terms{}}}, Status: 400, Code: "invalid_amount"})
	add("lagging read", op{Kind: opBalances, Gateway: "b", Accounts: []string{"0:1"}, Position: 3, Balances: []balance{{"0:1", "40", 3, "0", false}}})
	add("lookup", op{Kind: opLookup, Gateway: "b", Key: "1", Results: committed(pay)})
	add("receipt", op{Kind: opReceipt, Gateway: "a", Key: "1", Position: 2, Receipt: proof})
	s.verdicts = []verdict{{entry: line(pay, "", ""), Line: len(s.ops), Valid: true, LogHash: s.logHash(2)}, {Line: len(s.ops), Forged: "amount"}}
	add("events", op{Kind: opEvents, Gateway: "a", Entries: []entry{line(pay, "", ""), line(payBack, "", "")}})
	add("statement", op{Kind: opStatement, Gateway: "a", Accounts: []string{"0:1"}, NextAfter: 5, Entries: []entry{line(pay, "-60", "40"), line(payBack, "5", "45")}})
	add("probe", op{Kind: opProgress, Epochs: 1})
	add("accused", op{Kind: opAccused, Accused: []int{3}, Liars: []int{3}})
	add("busy", op{Kind: opLookup, Gateway: "b", Key: "1", Status: 503, Code: "unavailable", RetryAfter: "1"})
	add("rejoined", op{Kind: opRejoined, MinPosition: 4, Held: 4})
	add("stranded", op{Kind: opStranded})
	add("old folder", op{Kind: opOldFolder, Exit: 1, Note: "it is of version 1", Before: "a", Afterwards: "a"})
	add("flood", op{Kind: opFlood, Offered: 10, Logged: 4})
	add("open", op{Kind: opOpen, Gateway: "a", Keys: []string{"8"}, Results: []result{{"8", "committed", 6, "posted", "0:3", "", ""}}})
	add("shards", op{Kind: opShards, After: 3, Held: 7, Rebuilt: 1})
	s.addPayments(add)
	end := s.addScheme(add)
	for id := range 2 {
		s.audits = append(s.audits, audit{Validator: id, Network: hex.EncodeToString(network[:]), Position: end, LogHash: s.logHash(end)})
	}
	add("end", op{Kind: opEnd})
	return s
}

// doctorings has, for each rule, the wrongs that it must catch.
var doctorings = map[string]map[string]func(*story){
	ruleOneLog: {
		"logs differ":     func(s *story) { s.audits[1].Exports = "other" },
		"an audit fails":  func(s *story) { s.audits[0].Failure = "first bad position 2" },
		"a broken chain":  func(s *story) { s.blocks[1].previous[0]++ },
		"time stands":     func(s *story) { s.blocks[1].time = 1 },
		"a position used": func(s *story) { s.history[1].Position = 2 },
	},
	ruleReplay: {
		"an overdraft":       func(s *story) { s.history[1].Outcome = "posted" },
		"a false rejection":  func(s *story) { s.history[2].Outcome = "insufficient_funds" },
		"money appears":      func(s *story) { s.balances["0:2"] = "101" },
		"two exports differ": func(s *story) { s.strayRows = []string{"3"} },
		"a missing balance":  func(s *story) { delete(s.balances, "1:1") },
	},
	ruleOnce: {
		"paid twice":   func(s *story) { s.history[1].Key = "1" },
		"opened twice": func(s *story) { s.slots[2].bundles[1].opened[1].key = "8" },
	},
	ruleKept: {
		"lost":                      func(s *story) { s.history = s.history[:3] },
		"moved":                     func(s *story) { s.named["pay"].Results[0].Position = 3 },
		"other contents":            func(s *story) { s.named["pay"].Transfers[0].Amount = "59" },
		"a rejection retried posts": func(s *story) { s.named["retry"].Results[0].Outcome = "posted" },
		"a wrong lookup":            func(s *story) { s.named["lookup"].Results[0].Position = 4 },
		"a read beyond the log":     func(s *story) { s.named["lagging read"].Position = s.audits[0].Position + 1 },
	},
	ruleConflict: {
		"with itself":  func(s *story) { s.named["retry"].Results[0] = result{Key: "2", Status: "conflict"} },
		"with nothing": func(s *story) { s.history = s.history[1:] },
	},
	ruleSent: {"invented": func(s *story) { s.named["pay back"].Transfers = nil }},
	ruleRefused: {
		"logged after 503":        func(s *story) { s.named["pay"].Status, s.named["pay"].Code = 503, "unavailable" },
		"logged though forgotten": func(s *story) { s.named["pay"].Results[0] = result{Key: "1", Status: "forgotten"} },
		"half accepted": func(s *story) {
			s.named["malformed"].Transfers = append(s.named["pay"].Transfers, s.named["malformed"].Transfers...)
			s.named["pay"].Transfers = nil
		},
		"malformed accepted": func(s *story) { s.named["malformed"].Status = 200 },
	},
	ruleOrder:    {"put into the past": func(s *story) { s.named["pay"].Start, s.named["pay"].End = time.Hour, 2*time.Hour }},
	ruleNotFound: {"stale": func(s *story) { s.named["early lookup"].Start = s.named["too much"].Start }},
	ruleBalance: {
		"of another position": func(s *story) { s.named["lagging read"].Balances[0].Balance = "45" },
		"held money left out": func(s *story) { s.named["held read"].Balances[0].Held = "0" },
		"at two positions":    func(s *story) { s.named["lagging read"].Balances[0].Position = 2 },
	},
	ruleNeverBack: {
		"behind its own answer": func(s *story) { s.named["lagging read"].Gateway = "a" },
		"behind min_position":   func(s *story) { s.named["lagging read"].MinPosition = 4 },
	},
	ruleCurrent: {
		"an old balance": func(s *story) { s.named["lagging read"].Start, s.named["lagging read"].End = time.Hour, time.Hour },
		"an old last page": func(s *story) {
			o := s.named["statement"]
			o.Start, o.End, o.Entries, o.NextAfter, o.LastPage = time.Hour, time.Hour, o.Entries[:1], 3, true
		},
		"a period cut short": func(s *story) {
			o := s.named["statement"]
			o.Until, o.Entries, o.NextAfter, o.LastPage = int64(7*time.Second), o.Entries[:1], 3, true
		},
	},
	ruleEvents: {
		"a gap":    func(s *story) { s.named["events"].Entries = s.named["events"].Entries[1:] },
		"a repeat": func(s *story) { s.named["events"].Entries[1] = s.named["events"].Entries[0] },
		"a rewind": func(s *story) { s.named["events"].After = 2 },
		"a rejection": func(s *story) {
			rejected := s.history[1]
			rejected.Kind = "transfer"
			s.named["events"].Entries = slices.Insert(s.named["events"].Entries, 1, rejected)
		},
	},
	ruleStatement: {
		"outside its period": func(s *story) { s.named["statement"].Until = int64(4 * time.Second) },
		"a wrong balance":    func(s *story) { s.named["statement"].Entries[1].Balance = "46" },
		"a short page":       func(s *story) { s.named["statement"].Entries = s.named["statement"].Entries[:1] },
	},
	ruleReceipt: {
		"of another key":  func(s *story) { s.named["receipt"].Key = "2" },
		"of another hold": func(s *story) { s.rewrite("accept's receipt", `"amount":"10"`, `"amount":"11"`) },
		"invalid":         func(s *story) { s.verdicts[0].Valid = false },
		"from a fork":     func(s *story) { s.verdicts[0].LogHash = s.logHash(4) },
	},
	ruleForgery: {"verifies": func(s *story) { s.verdicts[1].Valid = true }},
	ruleAnswers: {
		"a result missing": func(s *story) { s.named["retry"].Results = nil },
		"a spelling lost":  func(s *story) { s.named["long key"].Results[0].AsGiven = "" },
		"a fourth status":  func(s *story) { s.named["retry"].Results[0].Status = "failed" },
		"a false 4xx":      func(s *story) { s.named["retry"].Status, s.named["retry"].Code = 400, "invalid_key" },
		"no Retry-After":   func(s *story) { s.named["busy"].RetryAfter = "" },
		"no code":          func(s *story) { s.named["malformed"].Code = "" },
	},
	ruleProgress: {
		"never":     func(s *story) { s.named["probe"].Failure = "not within 2m" },
		"late":      func(s *story) { s.named["probe"].Epochs = maxEpochs + 1 },
		"censored":  func(s *story) { s.named["probe"].Rounds = 49 },
		"cut short": func(s *story) { s.ops = s.ops[:len(s.ops)-1] },
	},
	ruleStaysUp: {"a panic": func(s *story) { s.ops = append(s.ops, &op{Kind: opExit}) }},
	ruleHonestVotes: {
		"equivocation":       func(s *story) { s.named["accused"].Liars = nil },
		"500 from /evidence": func(s *story) { s.named["accused"].Hiding = []int{1} },
	},
	ruleFormat: {
		"an old header":    func(s *story) { s.blocks[0].version = 1 },
		"a height skipped": func(s *story) { s.blocks[1].height = 3 },
		"half a nonce":     func(s *story) { s.blocks[1].hailed = 8 },
		"too many nonces":  func(s *story) { s.blocks[1].hailed = 65 * 16 },
		"from the future":  func(s *story) { s.blocks[1].time = int64(2 * time.Minute) },
		"an old receipt":   func(s *story) { s.named["receipt"].Receipt = []byte(`{"version":1}`) },
	},
	ruleCatchUp: {
		"votes from behind":     func(s *story) { s.named["rejoined"].Held = 3 },
		"votes with no journal": func(s *story) { s.named["stranded"].Voters = []int{2} },
	},
	ruleOldFolder: {
		"runs on":   func(s *story) { s.named["old folder"].Exit = -1 },
		"no reason": func(s *story) { s.named["old folder"].Note = "damaged" },
		"deleted":   func(s *story) { s.named["old folder"].Afterwards = "b" },
	},
	ruleOverload: {"never drains": func(s *story) { s.named["flood"].Unanswered = 1 }},
	ruleCertified: {
		"one short of a quorum": func(s *story) { s.slots[0].vote.signers = 2 },
		"of another header":     func(s *story) { s.slots[0].vote.header[1]++ },
		"of another phase":      func(s *story) { s.slots[0].vote.phase = 2 },
		"of another batch":      func(s *story) { s.slots[0].digest[1]++ },
		"of another committee":  func(s *story) { s.slots[0].vote.named = false },
		"no certificate":        func(s *story) { s.slots[0].vote = nil },
		"out of order":          func(s *story) { s.slots[1].round = 3 },
	},
	ruleSeats: {"two for one operator": func(s *story) { s.slots[0].members[1] = 4 }},
	ruleBundles: {
		"repeated":                   func(s *story) { s.slots[2].bundles[0].number = 2 },
		"repeated below the window":  func(s *story) { s.slots[2].bundles[1].number = 1 },
		"early":                      func(s *story) { s.slots[0].bundles[1].number = 1 + numberWindow },
		"of a deposed writer":        func(s *story) { s.slots[2].bundles[0].generation, s.slots[2].bundles[0].number = 2, 0 },
		"a gap in the positions":     func(s *story) { s.slots[0].bundles[1].count = 1 },
		"positions without a bundle": func(s *story) { s.slots = s.slots[:2] },
	},
	ruleOpened: {
		"falsely over quota": func(s *story) { s.named["open"].Results[0].Outcome = "over_quota" },
		"another account":    func(s *story) { s.named["open"].Results[0].Account = "0:4" },
		"another profile":    func(s *story) { s.slots[2].bundles[1].opened[0].profile[0]++ },
		"lost":               func(s *story) { s.slots[2].bundles[1].opened = nil },
		"an index skipped":   func(s *story) { s.slots[2].bundles[1].opened[1].account = "0:5" },
	},
	ruleShards: {
		"only small batches":    func(s *story) { s.slots[2].size = largeBatch },
		"only before the fault": func(s *story) { s.named["shards"].After = 7 },
		"none rebuilt":          func(s *story) { s.named["shards"].Rebuilt = 0 },
	},
}

func TestCorrectRecordPasses(t *testing.T) {
	s, report := correctStory(), new(strings.Builder)
	if !judgeRecord(s.ops, s.evidence).report(report) {
		t.Fatal(report)
	}
}

func TestEveryRuleCatchesADoctoredRecord(t *testing.T) {
	for _, rule := range rules {
		wrongs := doctorings[rule]
		if wrongs == nil {
			wrongs = paymentDoctorings[rule]
		}
		if wrongs == nil {
			wrongs = schemeDoctorings[rule]
		}
		if wrongs == nil {
			wrongs = messageDoctorings[rule]
		}
		if len(wrongs) == 0 {
			t.Errorf("nothing shows that %s can fail", rule)
		}
		for name, doctor := range wrongs {
			s := correctStory()
			doctor(s)
			if j := judgeRecord(s.ops, s.evidence); len(j.violations[rule]) == 0 || j.report(io.Discard) {
				t.Errorf("%s missed %q; the rules that objected: %v", rule, name, slices.Collect(maps.Keys(j.violations)))
			}
		}
	}
}

func TestRecordWithoutReadsDoesNotPass(t *testing.T) {
	s := correctStory()
	s.named["lagging read"].Status, s.named["held read"].Status = 0, 0
	if j := judgeRecord(s.ops, s.evidence); len(j.violations) > 0 || j.report(io.Discard) {
		t.Errorf("it passed, or had violations: %v", j.violations)
	}
}

func TestOpeningsAreHeldToTheQuota(t *testing.T) {
	for mayOpen, wrong := range []int{1, 0, 1} {
		s := correctStory()
		s.mayOpen = mayOpen
		s.history = slices.Insert(s.history, 4,
			entry{transfer: transfer{Key: "8", terms: terms{Kind: "open"}}, Position: 6, Outcome: "posted"},
			entry{transfer: transfer{Key: "9", terms: terms{Kind: "open"}}, Position: 7, Outcome: "over_quota"})
		if found := judgeRecord(s.ops, s.evidence).violations[ruleReplay]; len(found) != wrong {
			t.Errorf("with room for %d, the violations are %v", mayOpen, found)
		}
	}
}

func TestFloodWithinCapacityDoesNotPass(t *testing.T) {
	s := correctStory()
	s.named["flood"].Logged = 6
	if judgeRecord(s.ops, s.evidence).report(io.Discard) {
		t.Error("it passed")
	}
}

func TestA500FromEvidenceIsRecorded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	rec, err := newRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	l := &load{net: &network{}, rec: rec}
	for _, code := range []int{200, 500, 429, 503} {
		port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }))
		defer port.Close()
		l.net.admin = append(l.net.admin, port.Listener.Addr().String())
	}
	l.collectAccusations(t.Context(), nil)
	if err := rec.close(); err != nil {
		t.Fatal(err)
	}
	ops, err := readRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(ops[0].Hiding, []int{1}) {
		t.Errorf("the record names %v", ops[0].Hiding)
	}
}

// The vectors have every kind of entry, a skipped bundle, a lapse and a fence.
func TestSlotsOfTheVectorsPass(t *testing.T) {
	e := &evidence{committeeSize: 4}
	if err := e.readBlocks("../../docs/vectors/log.raw"); err != nil {
		t.Fatal(err)
	}
	j := &judge{evidence: e, end: e.blocks[len(e.blocks)-1].position, checks: map[string]int{}, violations: map[string][]string{}}
	if j.judgeSlots(); len(j.violations) > 0 || j.checks[ruleBundles] < 2 {
		t.Errorf("%v, in %v", j.violations, j.checks)
	}
}

func TestEveryRuleIsListed(t *testing.T) {
	promises, err := os.ReadFile("PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range rules {
		if !strings.Contains(string(promises), "`"+rule+"`") {
			t.Errorf("PROMISES.md does not mention %s", rule)
		}
	}
}
