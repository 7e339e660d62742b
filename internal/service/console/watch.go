package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	askTimeout = 2 * time.Second
	// attention is how long after a browser's last request the console still works at full pace. Without
	// a browser it follows one validator, once a second, and asks the others only who they are.
	attention = 15 * time.Second
	// followPace is the time between requests for blocks.
	followPace = 200 * time.Millisecond
	// pollPace is the least time between requests for status, over all validators: a fleet of 960 is
	// asked in turn over five seconds. No validator is asked more than once a second.
	pollPace = 5 * time.Millisecond
)

func (c *Console) watched() bool { return time.Since(time.Unix(0, c.viewed.Load())) < attention }

func (c *Console) pollPeriod() time.Duration {
	return max(time.Second, time.Duration(len(c.urls))*pollPace)
}

// pause sleeps, and reports whether to go on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// poll asks one validator how far it is, again and again. One that may be at fault does not wait for its turn, so
// that the verdict soon has names.
func (c *Console) poll(ctx context.Context, i int) {
	n, period := time.Duration(len(c.urls)), c.pollPeriod()
	var asked time.Time
	for wait := period * time.Duration(i) / n; pause(ctx, wait); wait = time.Second {
		var nameless, suspect bool // once it is down, it is too late to ask who it is
		c.with(func(p *picture) { nameless, suspect = p.nameless(i), p.suspects(i, time.Now()) })
		if due := time.Since(asked) >= period; due && nameless || (due || suspect) && c.watched() {
			asked = time.Now()
			_, _ = c.ask(ctx, i) // the picture has the outcome
		}
	}
}

func (c *Console) ask(ctx context.Context, i int) (*node.Status, error) {
	var head uint64
	c.with(func(p *picture) { head = p.height })
	status := new(node.Status)
	err := c.getJSON(ctx, i, "/status", status)
	if err != nil {
		status = nil
	}
	c.with(func(p *picture) {
		p.targets[i].asked = time.Now()
		p.report(i, status, head)
	})
	return status, err
}

// follow reads the log's progress from one validator. It turns to another when that one fails, stops
// voting or has nothing new, so that one validator's trouble is not taken for the network's.
func (c *Console) follow(ctx context.Context) {
	source := 0
	for wait := time.Duration(0); pause(ctx, wait); {
		if wait = time.Second; c.watched() {
			wait = followPace
		}
		err := c.read(ctx, source)
		if err != nil {
			c.config.Logger.Debug("cannot follow a validator", "error", err)
			wait = followPace
		}
		c.with(func(p *picture) {
			quiet := time.Since(p.advanced) > p.patience()/2
			if err != nil || quiet || !p.source.Voting || !p.source.Current || p.source.KnownHeight > p.source.Height+p.roster.Genesis.Params.Window {
				source = p.choose()
			}
		})
	}
}

func (c *Console) read(ctx context.Context, source int) error {
	status, err := c.ask(ctx, source)
	if err != nil {
		return err
	}
	var blocks []node.Block
	var known picture
	c.with(func(p *picture) { known = *p })
	if status.Height > known.height {
		if err = c.getJSON(ctx, source, fmt.Sprint("/blocks?after=", known.height), &blocks); err != nil {
			blocks = nil
		}
	}
	now := time.Now()
	if len(blocks) > 0 && c.watched() {
		c.hear(ctx, witnessesOfNews)
	}
	c.with(func(p *picture) { // in one step, since a status without its blocks means that the picture is behind
		p.followed, p.source, p.heard = c.urls[source], *status, now
		for i := range blocks {
			p.addBlock(&blocks[i], p.sealedBy(&blocks[i], now))
		}
	})
	if err != nil {
		return err
	}
	if status.Height < known.height || !known.replan && status.Epoch == known.plan.Epoch {
		return nil
	}
	var plan node.Plan
	if err := c.getJSON(ctx, source, "/plan", &plan); err != nil {
		return err
	}
	roster, err := known.roster.Retrace(keys.BLS, plan.Amendments) // an earlier source may have shown a twin
	if err != nil {
		return err
	} else if len(roster.Amendments) < len(known.roster.Amendments) {
		roster = known.roster
	}
	c.with(func(p *picture) { p.setPlan(plan, roster) })
	return nil
}

// sample adds a point to the charts every second.
func (c *Console) sample(ctx context.Context) {
	receipts, seals := &meter{metric: "tidewater_gateway_wait_seconds"}, &meter{metric: "tidewater_seal_wait_seconds"}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var sealing histogram
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var followed []string
		c.with(func(p *picture) {
			if p.followed != "" {
				followed = []string{p.followed}
			}
		})
		waits := receipts.read(ctx, c.gateways, c.config.Gateways...)
		if c.watched() || tick%2 == 0 { // the metrics are a validator's longest page
			sealing = seals.read(ctx, c.client, followed...)
		}
		c.with(func(p *picture) {
			p.gateways.Answering = receipts.answered
			p.expire(time.Now().Add(-attention - c.pollPeriod()))
			p.addSample(waits, sealing)
		})
	}
}

func (c *Console) getJSON(ctx context.Context, target int, path string, value any) error {
	decode := func(body io.Reader) error { return json.NewDecoder(body).Decode(value) }
	return node.Read(ctx, c.client, c.urls[target], path, decode)
}
