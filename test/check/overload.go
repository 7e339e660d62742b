package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	validatorsPerCore = 28 // under an overload; so few cores keep a flood well beyond capacity small enough to record
	floodRate         = 120000
	floodLasts        = 15 * time.Second
	floodBatch        = 8192
	maxRequest        = 16384 // transfers, by the processors' guide
)

// overload crowds the validators onto a few cores and floods them. Then, on the same cores and under the usual
// load, every transfer that a gateway did not refuse must get its answer.
func (f *fleet) overload(ctx context.Context) (err error) {
	all, err := allowedCores()
	if err != nil {
		return fmt.Errorf("%w: %w", errSkipped, err)
	}
	few := all[max(0, len(all)-1-(len(f.validators)-1)/validatorsPerCore):]
	defer func() { err = errors.Join(err, f.confine(all)) }()
	if err := f.confine(few); err != nil {
		return err
	}
	// A quick core may carry over half of the flood, which then shows too little. It is judged all the same, and a larger one follows.
	for rate := floodRate; rate <= 4*floodRate; rate *= 2 {
		f.rec.fault("crowd the validators onto cores %v, and send %d transfers a second for %v", few, rate, floodLasts)
		if o := f.floodAndDrain(ctx, rate); o.overwhelmed() {
			break
		}
	}
	return nil
}

// overwhelmed reports whether a flood was twice what the network logged, or left something unanswered.
func (o *op) overwhelmed() bool { return o.Offered >= 2*o.Logged || o.Unanswered > 0 }

func (f *fleet) floodAndDrain(ctx context.Context, rate int) *op {
	o, owed := &op{Kind: opFlood, Start: f.rec.now()}, make([][][]transfer, len(f.clients))
	var offered atomic.Int64
	before, _ := summarise(f.net.statuses(ctx))
	inParallel(len(f.clients), len(f.clients), func(i int) { owed[i] = f.flood(ctx, f.clients[i], rate, &offered) })
	o.End = f.rec.now()
	after, _ := summarise(f.net.statuses(ctx))
	o.Offered, o.Logged = int(offered.Load()), int(max(after.Position, f.rec.position())-before.Position)
	f.rec.say("%d were offered, and %d logged meanwhile", o.Offered, o.Logged)

	patient, cancel := context.WithTimeout(ctx, f.patience)
	defer cancel()
	var unanswered atomic.Int64
	inParallel(len(f.clients), len(f.clients), func(i int) {
		inParallel(len(owed[i]), 8, func(k int) {
			if f.clients[i].settle(patient, owed[i][k]); patient.Err() != nil {
				unanswered.Add(1)
			}
		})
	})
	o.Unanswered = int(unanswered.Load())
	f.rec.say("%d of the flood's requests are unanswered, %.0fs after it", o.Unanswered, (f.rec.now() - o.End).Seconds())
	f.rec.add(o)
	f.awaitCommit(ctx, "after overload, on few cores", false)
	return o
}

// flood sends each request once, whatever became of those before, and gives the ones that may have been submitted
// and lack an answer. Those that were refused are given up, so they must never be logged.
func (l *load) flood(ctx context.Context, c *client, rate int, offered *atomic.Int64) (owed [][]transfer) {
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	drawer := &client{processor: c.processor, payees: c.payees, dated: c.dated, rng: l.rng(fmt.Sprint("flood", c.processor))}
	gap := time.Second * floodBatch * time.Duration(len(l.clients)) / time.Duration(rate)
	for due, end := time.Now(), time.Now().Add(floodLasts); due.Before(end) && sleep(ctx, time.Until(due)); due = due.Add(gap) {
		drawer.counter.Store(c.counter.Add(floodBatch) - floodBatch)
		batch := make([]transfer, floodBatch)
		for i := range batch {
			batch[i] = drawer.fresh()
		}
		calls.Go(func() {
			o := c.writer().submit(ctx, opSubmit, batch, gatewayWait)
			if !strings.Contains(o.Failure, "connection refused") {
				offered.Add(floodBatch)
			}
			if o.Status == http.StatusTooManyRequests || o.Status == http.StatusServiceUnavailable {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if open := o.open(); open != nil {
				owed = append(owed, open)
			}
		})
	}
	calls.Wait()
	return owed
}

// allowedCores spells out Linux's list of the cores that the check may use, such as 0-3,8.
func allowedCores() (cores []string, err error) {
	status, err := os.ReadFile("/proc/self/status")
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:\t")
	list, _, _ = strings.Cut(list, "\n")
	for span := range strings.SplitSeq(list, ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // a single core has no last
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	_, missing := exec.LookPath("taskset")
	return cores, errors.Join(err, missing)
}

func (f *fleet) confine(cores []string) error {
	return each(f.validators, func(p *process) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.running == nil {
			return nil
		}
		return quietly(exec.Command("taskset", "-a", "-p", "-c", strings.Join(cores, ","), strconv.Itoa(p.running.Pid)))
	})
}

// knock sends what a gateway must refuse whole: a transfer with another processor's token, and too many at once.
func (l *load) knock(ctx context.Context) {
	stranger := *l.prober.writer()
	stranger.token = l.clients[0].writer().token
	stranger.submit(ctx, opMalformed, []transfer{l.prober.probe()}, gatewayWait)
	tooMany := make([]transfer, maxRequest+1)
	for i := range tooMany {
		tooMany[i] = l.prober.probe()
	}
	l.prober.writer().submit(ctx, opMalformed, tooMany, gatewayWait)
}
