package main

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"
)

// addPayments goes on with two more blocks, in which a hold is accepted and another lapses, a deadline passes, a chain
// fails and an account is frozen.
func (s *story) addPayments(add func(string, op)) {
	now, soon := int64(len(s.ops))*int64(time.Second), int64(len(s.ops)+20)*int64(time.Second)
	var sent [2][]entry
	position := uint64(7)
	log := func(processor int, outcome string, t transfer) entry {
		position++
		e := entry{transfer: t, Position: position, Outcome: outcome, Time: stamp(now), processor: processor}
		if s.history = append(s.history, e); t.Kind != "attest" {
			sent[processor] = append(sent[processor], e)
		}
		return e
	}
	hold := log(0, "held", transfer{"20", "0:0", "1:0", "10", terms{HoldUntil: stamp(soon), Reference: "order"}}) // 8
	log(0, "held", transfer{"21", "0:0", "1:0", "20", terms{HoldUntil: stamp(soon)}})                             // 9
	log(0, "expired", transfer{"22", "0:0", "1:0", "1", terms{Deadline: stamp(now - 1)}})                         // 10
	log(0, "linked_failed", transfer{"23", "0:0", "1:0", "70", terms{Linked: true}})                              // 11
	log(0, "insufficient_funds", transfer{"24", "0:0", "1:0", "1", terms{Deadline: stamp(now)}})                  // 12
	log(0, "posted", transfer{Key: "25", From: "0:0", terms: terms{Kind: "freeze"}})                              // 13
	log(0, "account_frozen", transfer{"26", "0:0", "1:0", "1", terms{}})                                          // 14
	accept := log(1, "posted", transfer{Key: "20", terms: terms{Kind: "accept", Hold: 8}})                        // 15
	log(1, "unknown_hold", transfer{Key: "21", terms: terms{Kind: "refuse", Hold: 8}})                            // 16
	attest := log(0, "posted", transfer{Key: "27", From: "0:0", terms: terms{Kind: "attest"}})                    // 17
	s.history = append(s.history, entry{
		transfer: transfer{Key: "0", terms: terms{Kind: "lapse", Hold: 9}}, Position: 18, Outcome: "lapsed", Time: stamp(soon),
	})
	s.balances["0:0"], s.balances["1:0"] = "90", "110"
	s.blocks = append(s.blocks,
		block{position: 17, hash: [32]byte{4}, previous: [32]byte{3}, time: now, version: formatVersion, height: 3},
		block{position: 18, hash: [32]byte{5}, previous: [32]byte{4}, time: soon, version: formatVersion, height: 4, lapses: 1})
	s.slots = append(s.slots, slot{block: 2, round: 3, bundles: []bundle{{0, 1, 4, 8, 10, nil}}})

	for processor, name := range []string{"payments", "answers"} {
		o := op{Kind: opSubmit, Gateway: name, Processor: processor}
		for _, e := range sent[processor] {
			o.Transfers = append(o.Transfers, e.transfer)
			o.Results = append(o.Results, result{e.Key, "committed", e.Position, e.Outcome, "", e.Time, ""})
		}
		add(name, o)
	}
	state := balance{"0:0", "70", 17, "20", true}
	proof, _ := json.Marshal(receipt{Version: formatVersion, Entry: attest.transfer, Time: attest.Time, balance: state})
	add("proof", op{Kind: opProof, Gateway: "a", Accounts: []string{"0:0"}, Position: 17, Receipt: proof})
	add("held read", op{Kind: opBalances, Gateway: "a", Accounts: []string{"0:0"}, Position: 17, Balances: []balance{state}})
	resolved := entry{transfer: transfer{"", hold.From, hold.To, hold.Amount, terms{HoldUntil: hold.HoldUntil}}, Position: 8}
	proof, _ = json.Marshal(receipt{formatVersion, transfer{}, accept.transfer, resolved, "posted", accept.Time, balance{Position: 15}})
	add("accept's receipt", op{Kind: opReceipt, Gateway: "a", MinPosition: 15, Position: 15, Receipt: proof})
	add("foreign receipt", op{Kind: opReceipt, Gateway: "a", MinPosition: 16, Status: 403, Code: "foreign_entry"})
	s.addMessages(add)
	add("forbidden", op{Kind: opForbidden, Gateway: "a", Due: 403, Status: 403, Code: "missing_scope"})

	const horizon = 10 * time.Second
	old := transfer{new(client).keyOf(time.Unix(1, 0)), "0:0", "1:0", "1", terms{}}
	forgotten := []result{{Key: old.Key, Status: "forgotten"}}
	add("forgotten", op{Kind: opSubmit, Gateway: "a", Horizon: horizon, Transfers: []transfer{old}, Results: forgotten})
	add("gone", op{Kind: opEvents, Gateway: "a", Horizon: horizon, After: 3, Status: 410, Code: "beyond_horizon"})
	add("floor", op{Kind: opHorizon, Horizon: horizon, After: 7})
}

func (s *story) at(position uint64) *entry { return &beyond(s.history, position-1)[0] }

func (s *story) rewrite(name, old, replacement string) {
	s.named[name].Receipt = bytes.Replace(s.named[name].Receipt, []byte(old), []byte(replacement), 1)
}

var paymentDoctorings = map[string]map[string]func(*story){
	ruleDeadline: {
		"posts late":    func(s *story) { s.at(10).Outcome = "posted" },
		"expires early": func(s *story) { s.at(12).Outcome = "expired" },
	},
	ruleHolds: {
		"accepted and refused":  func(s *story) { s.at(16).Outcome = "released" },
		"accepted and lapsed":   func(s *story) { s.at(18).Hold = 8 },
		"accepted by the payer": func(s *story) { s.at(15).processor = 0 },
		"accepted late":         func(s *story) { s.blocks[2].time = s.blocks[3].time },
		"lasts too long":        func(s *story) { s.holdQuota.HoldSeconds-- },
		"beyond its share":      func(s *story) { s.holdQuota.OpenHolds-- },
		"listed after its end":  func(s *story) { s.named["holds"].Position = 15 },
		"left out of a list":    func(s *story) { s.named["holds"].More = false },
		"never lapses": func(s *story) {
			s.history = slices.DeleteFunc(s.history, func(e entry) bool { return e.Kind == "lapse" })
		},
		"lapses early": func(s *story) { s.blocks[3].time-- },
	},
	ruleLinked: {
		"half posts":       func(s *story) { s.at(11).Outcome = "posted" },
		"the wrong blame":  func(s *story) { s.at(12).Outcome = "linked_failed" },
		"its start is cut": func(s *story) { s.at(11).Key = "99" },
		"its end is cut":   func(s *story) { s.at(12).Key = "99" },
	},
	ruleFrozen: {
		"debited":      func(s *story) { s.at(14).Outcome = "posted" },
		"never frozen": func(s *story) { s.at(13).Kind = "unfreeze" },
	},
	ruleTimes: {
		"not its block's": func(s *story) { s.at(4).Time = s.at(2).Time },
		"a wrong result":  func(s *story) { s.named["pay"].Results[0].Time = s.at(4).Time },
		"held back":       func(s *story) { s.named["begin"].Clock += int64(3 * time.Second) },
		"pushed ahead":    func(s *story) { s.named["begin"].Clock -= int64(3 * time.Second) },
	},
	ruleProof: {
		"a wrong balance": func(s *story) { s.rewrite("proof", `"balance":"70"`, `"balance":"90"`) },
		"not frozen":      func(s *story) { s.rewrite("proof", `"frozen":true`, `"frozen":false`) },
		"an old one":      func(s *story) { s.named["proof"].Start = time.Hour },
	},
	rulePrivilege: {
		"let in":               func(s *story) { s.named["forbidden"].Status = 200 },
		"another's receipt":    func(s *story) { s.named["accept's receipt"].Processor = 2 },
		"refused its own hold": func(s *story) { s.named["foreign receipt"].MinPosition = 15 },
	},
	ruleHorizon: {
		"a young return that it had shown": func(s *story) {
			o := s.named["forgotten"]
			s.at(4).Key, o.Processor = new(client).keyOf(time.Unix(0, int64(o.Start))), 1
			o.Transfers[0], o.Results[0].Key = s.at(4).transfer, s.at(4).Key
		},
		"a return of an old payment": func(s *story) {
			o := s.named["gone"]
			o.Kind, o.Processor, o.Horizon = opSubmit, 1, time.Millisecond
			o.Transfers = []transfer{{"98", "1:0", "0:0", "1", terms{Returns: 15}}}
		},
		"a young key":       func(s *story) { s.named["forgotten"].Horizon = time.Minute },
		"without a horizon": func(s *story) { s.named["forgotten"].Horizon = 0 },
		"recent events":     func(s *story) { s.named["gone"].After = 17 },
		"too much skipped":  func(s *story) { s.named["floor"].After = 18 },
		"nothing forgotten": func(s *story) { s.named["floor"].After, s.named["floor"].Horizon = 0, time.Second },
	},
}

// A forgery that lost a field on the way would be refused for that, whatever `verify` makes of the change.
func TestAForgeryDiffersInOneValueOnly(t *testing.T) {
	text, err := os.ReadFile("../../docs/vectors/receipt-return.json")
	if err != nil {
		t.Fatal(err)
	}
	forged, err := forge(text, "amount")
	if err != nil {
		t.Fatal(err)
	}
	var want, got receipt
	json.Unmarshal(text, &want)
	json.Unmarshal(forged, &got)
	if want.Transfer.Amount = "20"; got != want {
		t.Errorf("it is %+v, not %+v", got, want)
	}
}
