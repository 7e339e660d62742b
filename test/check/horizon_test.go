package main

import (
	"testing"
	"time"
)

func TestAKeyIsForgottenWithItsChainOnlyIfItIsNotLogged(t *testing.T) {
	now := time.Now()
	old, recent := new(client).keyOf(now.Add(-time.Hour)), new(client).keyOf(now)
	linked := func(key string) transfer { return transfer{Key: key, terms: terms{Linked: true}} }
	for title, c := range map[string]struct {
		sent       []transfer
		loggedAt   uint64
		violations int
	}{
		"linked to an old key":               {[]transfer{linked(old), {Key: "7"}}, 0, 0},
		"linked to a later, old key":         {[]transfer{linked("7"), {Key: old}}, 0, 0},
		"beside a key that only looks dated": {[]transfer{linked(old), linked("c27a66d4-646c-72b9-0000-0001000034c2"), {Key: "7"}}, 0, 0},
		"logged afterwards":                  {[]transfer{linked(old), {Key: "7"}}, 6, 0},
		"logged already":                     {[]transfer{linked(old), {Key: "7"}}, 5, 1},
		"linked to a recent key":             {[]transfer{linked(recent), {Key: "7"}}, 0, 1},
		"after an old key":                   {[]transfer{{Key: old}, {Key: "7"}}, 0, 1},
		"before an old key":                  {[]transfer{{Key: "7"}, {Key: old}}, 0, 1},
	} {
		j := &judge{checks: map[string]int{}, violations: map[string][]string{}, clock: now.UnixNano()}
		j.log, j.shown = &replay{byName: map[name]entry{}}, map[string]timeline{"": {{Position: 5}}}
		if c.loggedAt > 0 {
			j.log.byName[name{0, "7"}] = entry{Position: c.loggedAt}
		}
		j.judgeResult(&op{Start: 1, Horizon: time.Minute, Transfers: c.sent}, transfer{Key: "7"}, result{Key: "7", Status: "forgotten"})
		if found := j.violations[ruleHorizon]; len(found) != c.violations {
			t.Errorf("%s: the violations are %v", title, found)
		}
	}
}
