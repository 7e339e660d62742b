package main

import "time"

// addScheme goes on with a block in which the authority freezes an account, and processor 1 is suspended, is given a new
// key and is reinstated. It gives the last position.
func (s *story) addScheme(add func(string, op)) (end uint64) {
	first := entry{transfer: transfer{"", "0:0", "1:0", "10", terms{HoldUntil: s.at(8).HoldUntil}}, Position: 8}
	add("holds", op{Kind: opHolds, Gateway: "c", Position: 14, Entries: []entry{first}, More: true})
	add("totals", op{Kind: opTotals, Gateway: "c", Position: 17, Balances: []balance{{Balance: "215", Held: "20"}}})

	last := s.blocks[len(s.blocks)-1]
	now, position := last.time+1, last.position
	s.blocks = append(s.blocks, block{position: 25, hash: [32]byte{6}, previous: last.hash, time: now, version: formatVersion, height: 5})
	s.slots = append(s.slots, slot{block: 4, round: 5, bundles: []bundle{{0, 1, 5, 19, 7, nil}}})
	for len(s.ops) < int(now/int64(time.Second))-1 {
		add("idle", op{Kind: opFault})
	}
	sent := op{Kind: opSubmit, Gateway: "d"}
	log := func(processor int, outcome string, t transfer) {
		position++
		s.history = append(s.history, entry{transfer: t, Position: position, Outcome: outcome, Time: stamp(now), processor: processor})
		if processor == 0 {
			sent.Transfers = append(sent.Transfers, t)
			sent.Results = append(sent.Results, result{t.Key, "committed", position, outcome, "", stamp(now), ""})
		}
	}
	log(authorityID, "posted", transfer{Key: "1", To: "0:1", terms: terms{Kind: "embargo"}}) // 19
	log(0, "posted", transfer{Key: "30", From: "0:1", terms: terms{Kind: "unfreeze"}})       // 20
	log(0, "account_frozen", transfer{"31", "0:1", "0:2", "1", terms{}})                     // 21
	log(authorityID, "posted", transfer{Key: "2", terms: terms{Kind: "amend"}})              // 22
	log(0, "suspended", transfer{"32", "0:2", "1:2", "1", terms{}})                          // 23
	log(1, "posted", transfer{Key: "0", terms: terms{Kind: "generation"}})                   // 24
	log(authorityID, "posted", transfer{Key: "3", terms: terms{Kind: "amend"}})              // 25
	add("governed", sent)
	add("suspend", op{Kind: opAmend, Position: 22, Suspended: []int{1}})
	add("shut out", op{Kind: opShutOut, Processor: 1, After: 22, Held: 23})
	add("reinstate", op{Kind: opAmend, Position: 25, Reinstated: []int{1}})
	return position
}

var schemeDoctorings = map[string]map[string]func(*story){
	ruleTotals: {
		"counts what is held": func(s *story) { s.named["totals"].Balances[0].Balance = "235" },
		"of another position": func(s *story) { s.named["totals"].Position = 14 },
	},
	ruleScheme: {
		"an embargo is undone": func(s *story) { s.at(21).Outcome = "posted" },
		"paid while suspended": func(s *story) { s.at(23).Outcome = "posted" },
		"never suspended":      func(s *story) { s.named["suspend"].Suspended = nil },
		"the old writer pays":  func(s *story) { s.at(24).Kind = "attest" },
		"the old key swaps":    func(s *story) { s.named["shut out"].Held = 24 },
	},
}
