package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// datedID is the processor whose gateways forget. Their horizons are seconds, so that outages outlast them.
const datedID = 2

func (g *gateway) setHorizon(horizon time.Duration) {
	g.horizon = horizon
	g.command = append(g.command, "--horizon", horizon.String(), "--save-every", (horizon / 8).String())
}

// keyOf makes a version 7 UUID with a date.
func (c *client) keyOf(date time.Time) string {
	ms, n := date.UnixMilli(), c.counter.Add(1)
	return fmt.Sprintf("%08x-%04x-7000-8%03x-%012x", ms>>16, ms&0xffff, n>>48&0xfff, n&(1<<48-1))
}

// dateOf gives the date of a version 7 UUID, and 0 for any other key.
func dateOf(key string) int64 {
	if len(key) != 36 || key[14] != '7' || !strings.Contains("89ab", key[19:20]) {
		return 0
	}
	ms, _ := strconv.ParseInt(strings.ReplaceAll(key[:13], "-", ""), 16, 64) // what is not hexadecimal has no date
	return ms * int64(time.Millisecond)
}

// oldestInChain gives the earliest date of a key and those that are linked to it, or 0.
func oldestInChain(transfers []transfer, key string) int64 {
	var oldest int64
	found := false
	for _, t := range transfers {
		own := t.canonical().Key
		if date := dateOf(own); date != 0 && (oldest == 0 || date < oldest) {
			oldest = date
		}
		if found = found || own == key; t.Linked {
			continue
		} else if found {
			return oldest
		}
		oldest = 0
	}
	return dateOf(key)
}

// testDates draws a payment whose key is about to pass a horizon, is from the future, or has no date.
func (c *client) testDates(ctx context.Context) func() {
	t := c.payment()
	if !c.dated {
		return c.race(ctx, []transfer{t})
	}
	switch horizon := c.gateways[c.rng.IntN(2)].horizon; c.rng.IntN(8) {
	case 0:
		if t.Key = strconv.FormatUint(c.counter.Add(1), 10); c.keepsUndated {
			return c.race(ctx, []transfer{t})
		}
	case 1:
		t.Key = c.keyOf(time.Now().Add(time.Hour))
	case 2, 3: // as far ahead as is allowed, so that it outlives the block that logs it
		t.Key = c.keyOf(time.Now().Add(9 * time.Second))
		return c.race(ctx, []transfer{t})
	default:
		t.Key = c.keyOf(time.Now().Add(time.Duration(c.rng.Int64N(int64(time.Second))) - horizon))
		return c.race(ctx, []transfer{t}, []transfer{t})
	}
	return func() { c.writer().submit(ctx, opMalformed, []transfer{t}, gatewayWait) }
}

// horizonPosition asks from where on the gateway has events.
func (g *gateway) horizonPosition(ctx context.Context) (position uint64, answered bool) {
	response, err := g.send(ctx, "/v1/status", nil, nil)
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	var status struct {
		Position uint64 `json:"horizon_position"`
	}
	err = json.NewDecoder(response.Body).Decode(&status)
	return status.Position, err == nil && response.StatusCode == http.StatusOK
}

func (l *load) observeHorizon(ctx context.Context, c *client) {
	g := c.gateways[0]
	l.expect(ctx, g.name+" states its horizon", func(ctx context.Context, _ *op) {
		for o := (&op{Kind: opHorizon, Start: l.rec.now(), Horizon: g.horizon, KeepsUndated: c.keepsUndated}); sleep(ctx, tick); {
			if position, answered := g.horizonPosition(ctx); answered {
				o.After = position
				l.rec.add(o)
				return
			}
		}
	})
}

// checkForgettable requires what a gateway has forgotten to be older than its horizon.
func (j *judge) checkForgettable(o *op, date int64, what string) {
	age := time.Duration(j.clock-date) + o.End
	allowed := o.Horizon > 0 && date != 0 && age >= o.Horizon-maxSkew
	j.check(ruleHorizon, o, allowed, "%s is forgotten after %v, with a horizon of %v", what, age, o.Horizon)
}

// dateAfter gives the latest time that the log can have had while it stood at a position.
func (j *judge) dateAfter(position uint64) int64 {
	return j.blocks[min(j.blockOf(position+1), len(j.blocks)-1)].time
}

// judgeGone takes a 410, which is right only for a key, or the start of a range, beyond the horizon.
func (j *judge) judgeGone(o *op) {
	switch {
	case o.Key != "":
		j.checkForgettable(o, dateOf(o.Key), "key "+o.Key)
	case o.Kind == opEvents || o.Kind == opStatement:
		j.checkForgettable(o, max(o.Since, j.dateAfter(o.After)), fmt.Sprint("what follows position ", o.After))
	default:
		j.check(ruleHorizon, o, false, "410 %s, for what has no horizon", o.Code)
	}
}

// judgeFloor requires a gateway that began on an empty disk to have read the last horizon, and not the whole log.
// One that keeps undated keys must read it all.
func (j *judge) judgeFloor(o *op) {
	if o.After > 0 {
		j.checkForgettable(o, j.dateAfter(o.After-1), fmt.Sprint("position ", o.After))
	}
	j.check(ruleHorizon, o, o.After > 0 || o.KeepsUndated || o.End < 4*o.Horizon, "it has forgotten nothing in %v", o.End)
}
