package main

import "testing"

// addMessages tells of the two holds of addPayments in ISO 20022. The first was accepted, and the second lapsed.
func (s *story) addMessages(add func(string, op)) {
	tell := func(name, family, uetr string, position uint64, got reply) {
		m := &message{Family: family, UETR: uetr, From: "0:0", To: "1:0", Amount: 11, ID: "order", Text: "Ada", Got: got}
		add(name, op{Kind: opMessage, Gateway: "a", Message: m, Position: position})
	}
	tell("paid", "pacs.008", "20", 8, reply{Status: "ACSC"})
	tell("lapsed", "pacs.002", "21", 9, reply{Status: "RJCT", Reason: "AB05"})
	tell("delivered", "", "20", 8, reply{UETR: "20", Text: "Ada"})
	tell("too large a return", "pacs.004", "20", 0, reply{Status: "RJCT", Reason: "AM09"})
}

var messageDoctorings = map[string]map[string]func(*story){
	ruleInstant: {
		"settled, and not paid":   func(s *story) { s.named["lapsed"].Message.Got.Status = "ACSC" },
		"rejected, and paid":      func(s *story) { s.named["paid"].Message.Got.Status = "RJCT" },
		"another's position":      func(s *story) { s.named["paid"].Position = 9 },
		"a lost name":             func(s *story) { s.named["delivered"].Message.Got.Text = "" },
		"another amount":          func(s *story) { s.named["delivered"].Message.Got.Amount = "500" },
		"undecided, with its key": func(s *story) { s.named["paid"].Message.Got = reply{Status: "PDNG", Reason: "NARR"} },
		"a return of nothing":     func(s *story) { s.named["too large a return"].Message.Got = reply{Status: "ACSC"} },
	},
	ruleReturns: {
		"refused, though it fits": func(s *story) { s.named["too large a return"].Message.Amount = 10 },
		"a retry refused for its own amount": func(s *story) {
			o := s.named["pay back"]
			s.at(4).Amount, o.Transfers[0].Amount = "40", "40"
			o.Status, o.Code, o.Results = 400, "not_returnable", nil
		},
		"a message refused for its own amount": func(s *story) {
			s.at(4).Amount, s.at(4).Reference = "11", "order"
			s.named["too large a return"].Message.ID = "back"
		},
		"more than was paid": func(s *story) { s.at(4).Amount = "61" },
		"to another account": func(s *story) { s.at(4).To = "0:2" },
	},
}

func TestAUsedTxIdGetsOneCodeWhichIsLogged(t *testing.T) {
	verdict := func(code string) entry {
		return entry{transfer: transfer{"99", "0:0", "0:0", "0", terms{Reference: "RJCT " + code}}, Outcome: "expired"}
	}
	paid := entry{transfer: transfer{"99", "0:0", "1:0", "11", terms{}}, Outcome: "held"}
	for title, c := range map[string]struct {
		first      string
		logged     entry
		got        reply
		violations int
	}{
		"it may be paid":         {"held", verdict("AM05"), reply{Status: "RJCT", Reason: "AM05"}, 0},
		"it was rejected":        {"insufficient_funds", verdict("AM04"), reply{Status: "RJCT", Reason: "AM04"}, 0},
		"a TxId used twice":      {"held", paid, reply{Status: "RJCT", Reason: "AM05"}, 1},
		"paid, with no reason":   {"posted", paid, reply{Status: "RJCT"}, 1},
		"an undecided rival":     {"held", verdict("AM05"), reply{Status: "PDNG", Reason: "NARR"}, 1},
		"called unpaid":          {"held", verdict("AM04"), reply{Status: "RJCT", Reason: "AM04"}, 1},
		"called perhaps paid":    {"insufficient_funds", verdict("AM05"), reply{Status: "RJCT", Reason: "AM05"}, 1},
		"its UETR is left free":  {"held", entry{}, reply{Status: "RJCT", Reason: "AM05"}, 1},
		"another code is logged": {"held", verdict("AM04"), reply{Status: "RJCT", Reason: "AM05"}, 1},
	} {
		j := &judge{checks: map[string]int{}, violations: map[string][]string{}}
		j.log = &replay{byName: map[name]entry{{0, "20"}: {Outcome: c.first}, {0, "99"}: c.logged}}
		j.judgeMessage(&op{Message: &message{Family: "pacs.008", UETR: "99", From: "0:0", To: "1:0", Rival: "20", Got: c.got}})
		if found := j.violations[ruleInstant]; len(found) != c.violations {
			t.Errorf("%s: the violations are %v", title, found)
		}
	}
}

func TestOnlyReasonsToAFormerKeyMayBeUnread(t *testing.T) {
	refusal := &message{UETR: "20", Says: "RJCT"}
	for title, c := range map[string]struct {
		answer     op
		keyInJSON  string
		violations int
	}{
		"given before it was replaced":   {op{Start: 1, Status: 200, Message: refusal}, "31", 0},
		"perhaps given":                  {op{Start: 1, Failure: "EOF", Message: refusal}, "31", 0},
		"given afterwards":               {op{Start: 3, Status: 200, Message: refusal}, "31", 1},
		"never given":                    {op{Start: 1, Status: 200, Message: &message{UETR: "21", Says: "RJCT"}}, "31", 1},
		"turned down":                    {op{Start: 1, Status: 429, Message: refusal}, "31", 1},
		"given to an unavailable one":    {op{Start: 1, Status: 503, Message: refusal}, "31", 1},
		"given to one that was down":     {op{Start: 1, Failure: "connect: connection refused", Message: refusal}, "31", 1},
		"overtaken by a refusal as JSON": {op{Start: 1, Status: 200, Message: refusal}, "30", 1},
	} {
		j := &judge{checks: map[string]int{}, violations: map[string][]string{}}
		c.answer.Kind = opMessage
		j.ops = []*op{
			&c.answer, {Kind: opAmend, Position: 9, End: 2}, {Kind: opShutOut, After: 9},
			{Kind: opSubmit, Processor: 1, Transfers: []transfer{{Key: c.keyInJSON}}},
		}
		j.log = &replay{
			byName: map[name]entry{{0, "20"}: {Position: 8, Outcome: "held"}},
			endOf:  map[uint64]entry{8: {transfer: transfer{Key: "30", terms: terms{Kind: "refuse"}}, Position: 10, processor: 1}},
		}
		got := reply{Status: "RJCT", Reason: "NARR", Text: "the payee has refused it, and its reasons are in a memo"}
		j.judgeMessage(&op{line: 3, Position: 8, Message: &message{Family: "pacs.008", UETR: "20", From: "0:0", To: "1:0", Got: got}})
		if found := j.violations[ruleInstant]; len(found) != c.violations {
			t.Errorf("%s: the violations are %v", title, found)
		}
	}
}

func TestOnlyARivalThatWasTakenExcusesItsRejection(t *testing.T) {
	j := new(judge)
	for uetr, status := range map[string]int{"taken": 200, "unanswered": 0, "refused": 429, "unavailable": 503} {
		j.ops = append(j.ops, &op{Status: status, Message: &message{UETR: uetr, From: "0:0", Rival: "20"}})
	}
	j.ops = append(j.ops, &op{Status: 200, Message: &message{UETR: "20", From: "0:0"}})
	if rivals := j.rivals(); len(rivals) != 2 || !rivals[name{0, "taken"}] || !rivals[name{0, "unanswered"}] {
		t.Errorf("the rivals are %v", rivals)
	}
}

// Processors 0 and 2 have each used one TxId. Of two returns of each payment, with the same RtrIds and amounts, only one fits.
func TestRefusedReturnsAreJudgedForEachPayer(t *testing.T) {
	back := func(from, id, reason string) *message {
		return &message{Family: "pacs.004", From: from, To: "1:0", Amount: 7, ID: id, Got: reply{Reason: reason}}
	}
	for name, c := range map[string]struct {
		messages   []*message
		violations int
	}{
		"the other's refusal is not held against it": {[]*message{back("0:0", "A", ""), back("0:0", "B", "AM09"), back("2:0", "A", "AM09"), back("2:0", "B", "")}, 0},
		"the other's return does not excuse it":      {[]*message{back("0:0", "A", "AM09"), back("2:0", "B", "")}, 1},
	} {
		j := &judge{checks: map[string]int{}, violations: map[string][]string{}}
		j.judgeRefusedReturns(entry{transfer: transfer{From: "1:0", To: "0:0", Amount: "7"}, Outcome: "posted"}, c.messages)
		if found := j.violations[ruleReturns]; len(found) != c.violations {
			t.Errorf("%s: the violations are %v", name, found)
		}
	}
}

func TestOnlyAReturnThatWasNeverPaidExcusesALoggedRejection(t *testing.T) {
	j := new(judge)
	for _, told := range [][2]string{{"A", "PDNG"}, {"A", "ACSC"}, {"B", "PDNG"}, {"B", "RJCT"}, {"C", ""}} {
		j.ops = append(j.ops, &op{Message: &message{Family: "pacs.004", From: "0:0", To: "1:0", ID: told[0], Got: reply{Status: told[1]}}})
	}
	if counts := j.unpaidReturns(); counts[1] != 2 || len(counts) != 1 {
		t.Errorf("the counts are %v", counts)
	}
}
