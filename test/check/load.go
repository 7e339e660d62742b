package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A load is the clients at work on a network, and the faults of their gateways. It is the same whether the
// validators are this program's children or on other machines.
type load struct {
	*options
	net     *network
	rec     *recorder
	clients []*client // the first duels all the time
	prober  *client   // sends only probes, and its gateways fail only in a blackout
	opener  *client   // only in a heavy run; its gateways too fail only in a blackout

	receivers     []*receiver
	accusations   map[accusation]bool
	gatewayFaults sync.Mutex // held by whoever is disturbing gateways
	stopSending   context.CancelFunc
	stopAll       context.CancelFunc
	senders       sync.WaitGroup
	followers     sync.WaitGroup
}

func newLoad(o *options, n *network) (*load, error) {
	if len(n.genesis.Processors) < 3 {
		return nil, errors.New("the check needs a network with at least three processors")
	}
	out := filepath.Join(o.out, "gateways")
	if err := os.MkdirAll(out, 0o700); err != nil {
		return nil, err
	}
	rec, err := newRecorder(o.recordPath())
	if err != nil {
		return nil, err
	}
	l := &load{options: o, net: n, rec: rec, accusations: map[accusation]bool{}, stopSending: func() {}, stopAll: func() {}}
	processors := min(openerID, len(n.genesis.Processors))
	if o.heavy {
		processors++
	}
	secure, err := writeCertificate(out)
	if err = errors.Join(err, writeDirectory(out)); err != nil {
		return nil, err
	}
	for p := range processors {
		c := &client{processor: p, payees: n.genesis.Processors, rec: rec, rng: o.rng(fmt.Sprint("client", p))}
		c.incoming, c.dated = make(chan entry, maxCalls), o.horizon > 0 && p == datedID && processors >= openerID
		if err := c.grantTokens(n, out); err != nil {
			return nil, err
		}
		var flags []string
		if p == 1 {
			flags = []string{"--max-pending", "65536"} // so that a flood gets 429
		}
		if c.gateways[0], err = newGateway(n, rec, out, p, "a", flags...); err != nil {
			return nil, err
		}
		if p > 0 {
			flags = append(flags, "--standby")
		}
		if c.gateways[1], err = newGateway(n, rec, out, p, "b", flags...); err != nil {
			return nil, err
		}
		if c.dated {
			c.gateways[0].setHorizon(o.horizon)
			c.gateways[1].setHorizon(2 * o.horizon)
		}
		if err := l.configure(c, out, secure); err != nil {
			return nil, err
		}
		l.clients = append(l.clients, c)
	}
	if o.heavy {
		l.clients, l.opener = l.clients[:openerID], l.clients[openerID]
	}
	l.clients, l.prober = l.clients[:len(l.clients)-1], l.clients[len(l.clients)-1]
	for i, c := range l.clients[:2] { // their gateways have no horizon
		c.partner, c.terms = l.clients[1-i], n.genesis.schemeTerms
	}
	return l, nil
}

// configure gives a client and its gateways what the seed has chosen.
func (l *load) configure(c *client, dir string, secure *http.Client) error {
	choices := &l.choices
	if c.processor >= len(choices.gateways) {
		return nil
	}
	if c.processor == datedID && !c.dated {
		choices.keepsUndated = false // the flag needs a horizon
	}
	c.routes, c.keepsUndated = choices.routes(), c.dated && choices.keepsUndated
	for i, g := range c.gateways {
		g.command = append(g.command, choices.forGateway(c.processor, i, dir, g.name)...)
		chosen := choices.gateways[c.processor][i]
		if chosen.tls {
			g.secure = secure
		}
		if chosen.webhook {
			r, err := l.net.newReceiver(g, dir)
			if err != nil {
				return err
			}
			l.receivers = append(l.receivers, r)
		}
	}
	return nil
}

func (l *load) everyone() []*client {
	all := append(slices.Clone(l.clients), l.prober)
	if l.heavy {
		all = append(all, l.opener)
	}
	return all
}

func (l *load) gateways() (all []*process) {
	for _, c := range l.everyone() {
		all = append(all, c.gateways[0].process, c.gateways[1].process)
	}
	return all
}

func (l *load) start(ctx context.Context) error {
	if !l.awaitVoters(ctx) {
		return errors.New("the validators are not all voting")
	}
	top, _ := summarise(l.net.statuses(ctx))
	begin := &op{Kind: opBegin, Position: top.Position, Clock: l.rec.began.UnixNano(), Note: fmt.Sprintf("seed %d at %s", l.seed, l.rec.began.Format(time.RFC3339Nano))}
	for _, c := range l.everyone() {
		begin.Processors = append(begin.Processors, c.processor)
		c.counter.Store(top.Position << 32) // clear of the keys of an earlier record
	}
	l.rec.add(begin)
	if err := each(l.gateways(), (*process).start); err != nil {
		return err
	}
	ctx, l.stopAll = context.WithCancel(ctx)
	sending, stop := context.WithCancel(ctx)
	l.stopSending = stop
	l.clients[0].duels.Store(true)
	for _, c := range l.clients {
		l.senders.Go(func() { c.run(ctx, sending, l.rate/len(l.clients)) })
		l.followers.Go(func() { c.follow(ctx, l.rng(fmt.Sprint("stream", c.processor)), top.Position) })
	}
	if l.heavy {
		l.senders.Go(func() { l.opener.openAccounts(ctx, sending, l.committees) })
	}
	l.senders.Go(func() {
		for rng := l.rng("gateways"); sleep(sending, time.Duration(1000+rng.IntN(5000))*time.Millisecond); {
			if err := l.disturbGateway(sending, rng); err != nil {
				l.rec.add(&op{Kind: opExit, Note: "a gateway's fault", Failure: err.Error()})
			}
		}
	})
	return nil
}

// disturbGateway hurts one gateway, or makes a processor write through both of its own, for a moment.
func (l *load) disturbGateway(ctx context.Context, rng *rand.Rand) error {
	l.gatewayFaults.Lock()
	defer l.gatewayFaults.Unlock()
	c := l.clients[rng.IntN(len(l.clients))]
	g := c.gateways[(int(c.current.Load())+rng.IntN(4)/3)%2] // mostly the writer
	lasts := time.Duration(rng.IntN(3000)) * time.Millisecond
	disk := g.backUp
	harm := rng.IntN(6)
	if l.choices.needsConsent && c == l.clients[0] && harm > 1 {
		harm = 5
	}
	switch _, noBackup := os.Stat(g.dataDir + ".old"); harm {
	case 0:
		l.rec.fault("  pause %s", g.name)
		err := g.pause()
		sleep(ctx, callTimeout/2+2*lasts) // often long enough for the client to turn to the other
		return errors.Join(err, g.resume())
	case 1:
		l.rec.fault("  duel of processor %d's gateways", c.processor)
		defer c.duels.Store(c.duels.Swap(true))
		sleep(ctx, lasts)
		return nil
	case 2:
		l.rec.fault("  wipe %s", g.name)
		disk = g.wipe
	case 3, 4:
		if noBackup == nil {
			l.rec.fault("  roll back %s", g.name)
			disk = g.rollBack
			break
		}
		fallthrough
	default:
		l.rec.fault("  kill %s", g.name)
	}
	kill(g.process)
	err := disk()
	sleep(ctx, lasts/2)
	return errors.Join(err, g.start())
}

// expect records whether something that is promised happens within the patience.
func (l *load) expect(ctx context.Context, what string, happen func(context.Context, *op)) bool {
	patient, cancel := context.WithTimeout(ctx, l.patience)
	defer cancel()
	o := &op{Kind: opProgress, Start: l.rec.now(), Note: what}
	happen(patient, o)
	if patient.Err() != nil {
		o.Failure = fmt.Sprintf("not within %v %s", l.patience, o.Failure)
		l.rec.say("%s: %s", what, o.Failure)
	} else {
		o.Failure = ""
	}
	if ctx.Err() == nil {
		l.rec.add(o)
	}
	return o.Failure == ""
}

func (l *load) awaitVoters(ctx context.Context, except ...int) bool {
	return l.expect(ctx, "all validators vote", func(ctx context.Context, o *op) {
		for {
			_, silent := summarise(l.net.statuses(ctx))
			silent = slices.DeleteFunc(silent, func(id int) bool { return slices.Contains(except, id) })
			if ctx.Err() != nil || len(silent) == 0 {
				return
			}
			o.Failure = fmt.Sprint("for ", silent)
			sleep(ctx, 300*time.Millisecond)
		}
	})
}

// awaitCommit sends a new transfer. On a healed network it also counts the epochs that pass meanwhile.
func (l *load) awaitCommit(ctx context.Context, when string, healed bool) bool {
	return l.expect(ctx, "a transfer commits "+when, func(ctx context.Context, o *op) {
		before, _ := summarise(l.net.statuses(ctx))
		l.prober.settle(ctx, []transfer{l.prober.probe()})
		if after, _ := summarise(l.net.statuses(ctx)); healed {
			o.Epochs = after.Epoch - before.Epoch
		}
	})
}

// timeProbes counts the sealed rounds that a few transfers take, one after another, so that they meet different
// committees. The bound holds only while at most f of each committee are faulty, and the prober's gateway is writing.
func (l *load) timeProbes(ctx context.Context, when string) {
	for range 3 {
		l.expect(ctx, "a transfer commits "+when, func(ctx context.Context, o *op) {
			before, _ := summarise(l.net.statuses(ctx))
			probe := l.prober.probe()
			l.prober.settle(ctx, []transfer{probe})
			var r struct {
				Proof struct{ Slot struct{ Round int } }
			}
			for json.Unmarshal(l.prober.writer().receipt(ctx, probe.Key, 0).Receipt, &r) != nil && sleep(ctx, 100*time.Millisecond) {
			}
			o.Rounds = r.Proof.Slot.Round - before.Round
		})
	}
}

// collectAccusations records whom the proofs of equivocation name that have appeared since it was last called,
// and who failed to show its proofs. To be down, loading (503) or busy (429) is no such failure.
func (l *load) collectAccusations(ctx context.Context, liars []int) {
	o := &op{Kind: opAccused, Start: l.rec.now(), Liars: liars}
	pages, codes := askAll[[]accusation](ctx, l.net, "/evidence")
	for id, code := range codes {
		if code == http.StatusInternalServerError {
			o.Hiding = append(o.Hiding, id)
		}
	}
	for _, a := range slices.Concat(pages...) {
		if !l.accusations[a] {
			l.accusations[a] = true
			o.Accused = append(o.Accused, a.Signer)
		}
	}
	l.rec.add(o)
}

// finish lets every client get its answers and events, and then has it ask a gateway with an empty disk about
// every key again.
func (l *load) finish(ctx context.Context) error {
	l.stopSending()
	l.senders.Wait()
	l.clients[0].duels.Store(false)
	l.knock(ctx)
	if err := l.revokeToken(ctx); err != nil {
		return err
	}
	l.rec.say("waiting for the last answers")
	errs := make([]error, len(l.clients))
	inParallel(len(l.clients), len(l.clients), func(i int) { errs[i] = l.finishClient(ctx, l.clients[i]) })
	if l.heavy {
		l.awaitAnswers(ctx, l.opener)
	}
	l.rec.add(&op{Kind: opEnd})
	return errors.Join(append(errs, ctx.Err())...)
}

func (l *load) awaitAnswers(ctx context.Context, c *client) bool {
	return l.expect(ctx, fmt.Sprintf("processor %d has every answer", c.processor), func(ctx context.Context, _ *op) {
		answered, cancel := context.WithCancel(ctx)
		go func() {
			c.writes.Wait()
			cancel()
		}()
		<-answered.Done()
	})
}

func (l *load) finishClient(ctx context.Context, c *client) error {
	name := fmt.Sprintf("processor %d", c.processor)
	if !l.awaitAnswers(ctx, c) {
		return nil
	}
	l.expect(ctx, name+" has every event", func(ctx context.Context, _ *op) {
		last := c.settle(ctx, []transfer{c.probe()})
		for c.streamed.Load() < last && sleep(ctx, 100*time.Millisecond) {
		}
	})
	l.awaitWebhooks(ctx, c)
	kill(c.gateways[0].process, c.gateways[1].process)
	c.current.Store(0)
	if err := errors.Join(c.gateways[0].wipe(), c.gateways[0].start()); err != nil {
		return err
	}
	l.expect(ctx, name+" has every answer again, from an empty disk", func(ctx context.Context, _ *op) {
		for batch := range slices.Chunk(c.sent, 8192) {
			c.settle(ctx, batch)
		}
		inParallel(len(c.paid), 64, func(i int) { c.settle(ctx, c.paid[i]) })
	})
	if c.dated {
		l.observeHorizon(ctx, c)
	}
	return nil
}

func (l *load) close() error {
	l.stopAll()
	l.senders.Wait()
	l.followers.Wait()
	for _, c := range l.everyone() {
		c.writes.Wait()
	}
	kill(l.gateways()...)
	var err error
	for _, r := range l.receivers {
		err = errors.Join(err, r.Shutdown(context.Background()))
	}
	return errors.Join(err, l.rec.close())
}

// record loads a network whose validators run, and fail, elsewhere.
func record(ctx context.Context, o *options) (err error) {
	n, err := openNetwork(o.binary, o.dir)
	if err != nil {
		return err
	}
	l, err := newLoad(o, n)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.close()) }()
	if err := l.start(ctx); err != nil {
		return err
	}
	l.rec.say("recording: faults may begin. Create %s to finish early", o.stopPath())
	for end := l.rec.now() + o.duration; l.rec.now() < end && sleep(ctx, 2*time.Second); {
		top, silent := summarise(n.statuses(ctx))
		l.rec.fault("epoch %d, position %d, %d of %d validators vote", top.Epoch, l.rec.position(), len(n.admin)-len(silent), len(n.admin))
		if _, err := os.Stat(o.stopPath()); err == nil {
			break
		}
	}
	l.awaitVoters(ctx)
	l.awaitCommit(ctx, "after healing", true)
	l.timeProbes(ctx, "after healing")
	l.collectAccusations(ctx, nil)
	return l.finish(ctx)
}
