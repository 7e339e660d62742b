package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	messagesPath = "/v1/iso20022/messages"
	// gathering is the longest that a payment waits for its message to fill. That is part of its wait.
	gathering = 50 * time.Millisecond
	// maxMessages are in flight from one payer, and as many from one payee. Each takes a connection.
	maxMessages = 8192
	// maxUnsettled keeps one payer's messages within what a gateway holds for a token.
	maxUnsettled = 100_000
	// statusBytes is a little more than a report takes for each payment.
	statusBytes = 400
	// messageTimeout is longer than a gateway keeps any request.
	messageTimeout = time.Minute
)

// Instant says how banks send and fetch their messages.
type Instant struct {
	PerMessage int // transactions in a pacs.008, and in a pacs.002
	Fetchers   int // of each payee
}

// A bank is a processor's side of a run in ISO 20022. As a Sender it is the payer, and answers for a payment once a final pacs.002 has
// come. As a payee it fetches, checks and accepts every payment. The two parts share nothing, so they may be on different load hosts.
type bank struct {
	Instant
	ctx        context.Context
	processor  ledger.ProcessorID
	url, token string
	http       *http.Client
	papers     papers
	testimony  *testimony
	answering  *semaphore.Weighted // a unit for each pacs.002

	mu        sync.Mutex
	gathered  []instantPayment
	timer     *time.Timer // sends those
	unsettled int
}

type instantPayment struct {
	ledger.Entry
	index  int
	answer func(int, client.Result)
}

// UseMessages is UseGateways for instant payments.
func (t *Target) UseMessages(ctx context.Context, share Share, how Instant) error {
	manifest, err := t.Dir.ReadManifest()
	if err != nil {
		return err
	}
	if len(manifest.Gateways) < len(t.Genesis.Processors) {
		return fmt.Errorf("every processor must accept payments, but only %d have a gateway", len(manifest.Gateways))
	}
	t.Senders, t.Holds, t.testimony = make([]Sender, len(t.Genesis.Processors)), true, newTestimony()
	for _, p := range load.Share(len(t.Senders), share.Host, share.Hosts) {
		transport := &http.Transport{DialContext: dial.Context, MaxIdleConnsPerHost: 2 * maxMessages, DisableCompression: true}
		context.AfterFunc(ctx, transport.CloseIdleConnections)
		b := &bank{
			Instant: how, ctx: ctx, processor: p, url: manifest.Gateways[p].URL, token: manifest.Gateways[p].Token, testimony: t.testimony,
			http: &http.Client{Transport: transport, Timeout: messageTimeout}, papers: papers{t.Genesis.Currency}, answering: semaphore.NewWeighted(maxMessages),
		}
		var status api.Health
		t.Senders[p], t.gateway = b, &api.Caller{URL: b.url, Token: b.token}
		if err := t.gateway.Get(ctx, "/v1/status", &status); err != nil {
			return err
		}
		for i := range how.Fetchers {
			go b.fetch(fmt.Sprintf("%d_%dof%d", status.EventPosition, i+1, how.Fetchers))
		}
	}
	return nil
}

// HearPayees waits for the statuses of the last acceptances, and adds to a run's result what only the banks have seen.
func (t *Target) HearPayees(ctx context.Context, drain time.Duration, r *result.Result) {
	if t.testimony == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, max(drain, time.Second))
	defer cancel()
	for _, sender := range t.Senders {
		if b, isOurs := sender.(*bank); isOurs && b.answering.Acquire(ctx, maxMessages) != nil {
			t.testimony.note(true, "processor %d has no final status for some of its acceptances", b.processor)
		}
	}
	t.testimony.close(r)
}

// Submit implements Sender.
func (b *bank) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unsettled >= min(maxUnsettled, maxMessages*b.PerMessage) {
		return client.ErrOverloaded
	}
	b.unsettled += len(entries)
	for i := range entries {
		if b.gathered = append(b.gathered, instantPayment{entries[i], i, answer}); len(b.gathered) == b.PerMessage {
			b.flush()
		}
	}
	if len(b.gathered) > 0 && b.timer == nil {
		b.timer = time.AfterFunc(gathering, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.flush()
		})
	}
	return nil
}

func (b *bank) flush() {
	if b.timer != nil {
		b.timer.Stop()
	}
	if len(b.gathered) > 0 {
		go b.pay(b.gathered)
	}
	b.gathered, b.timer = make([]instantPayment, 0, b.PerMessage), nil
}

// pay sends some payments until each has a final status.
func (b *bank) pay(payments []instantPayment) {
	defer func(count int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.unsettled -= count
	}(len(payments))
	for first := true; len(payments) > 0; first = false {
		if !first {
			time.Sleep(retryPause)
		}
		statuses, answered := b.send(b.papers.creditTransfer(payments), len(payments))
		if !answered && b.ctx.Err() != nil {
			return
		}
		pending := payments[:0]
		for i, p := range payments {
			if !answered {
				p.answer(p.index, client.Result{Key: p.Key, Status: client.Pending})
			} else if statuses[i].code == "PDNG" {
				pending = append(pending, p)
			} else {
				if s := &statuses[i]; s.reference != p.Reference || s.id != txID(p.Key) {
					b.testimony.note(true, "the status of payment %v names %q and %q", p.Key, s.reference, s.id)
				}
				p.answer(p.index, b.resultOf(&statuses[i]))
			}
		}
		payments = pending
	}
}

var ledgersRefusals = map[string]ledger.Outcome{"AM04": ledger.InsufficientFunds, "AC01": ledger.UnknownAccount}

// resultOf gives an accepted payment the outcome of its hold. One that the network has failed to carry, such as one that has
// lapsed, counts as unanswered: its rejection is true, but it is no payment.
func (b *bank) resultOf(s *status) client.Result {
	r := client.Result{Key: s.uetr, Status: client.Committed, Position: s.position, Committee: unknownCommittee}
	outcome, ofTheLedger := ledgersRefusals[s.reason]
	switch {
	case s.is("ACSC", ""):
		r.Outcome = ledger.Held
	case s.code == "RJCT" && ofTheLedger && s.position != 0:
		r.Outcome = outcome
	case s.code == "RJCT" && s.reason == "AM05":
		r.Status = client.Conflict
	default:
		b.testimony.note(s.code != "RJCT", "payment %v got the status %s %s", s.uetr, s.code, s.reason)
		r.Status = client.Pending
	}
	return r
}

// fetch takes a share of the processor's messages, until the run ends. Each payment must come once, and as it was sent.
func (b *bank) fetch(cursor string) {
	for room := new(bytes.Buffer); ; {
		page, header, answered := b.call(http.MethodGet, "?limit=1000&cursor="+cursor, nil, room)
		if !answered {
			return
		}
		cursor = header.Get("Tidewater-Cursor")
		var payments []status
		for message := range documents(page) {
			if !isOfARun(message) {
				continue
			}
			p, err := b.papers.checkDelivery(message, b.processor)
			if err == nil && !b.testimony.noteDelivery(&p) {
				err = fmt.Errorf("position %d has come before", p.position)
			}
			if err != nil {
				b.testimony.note(true, "payment %v to processor %d: %v", p.uetr, b.processor, err)
			} else {
				payments = append(payments, p.status)
			}
		}
		for some := range slices.Chunk(payments, b.PerMessage) {
			if b.answering.Acquire(b.ctx, 1) != nil {
				return
			}
			go func() {
				b.accept(some)
				b.answering.Release(1)
			}()
		}
	}
}

// accept answers some payments until each has a final status. It must be settled, unless it has lapsed, which its payer counts.
func (b *bank) accept(payments []status) {
	for first := true; len(payments) > 0; first = false {
		if !first {
			time.Sleep(retryPause)
		}
		statuses, answered := b.send(b.papers.acceptance(payments), len(payments))
		if !answered && b.ctx.Err() == nil {
			b.testimony.note(true, "the acceptance of %v at %d got no status", payments[0].uetr, payments[0].position)
		}
		pending := payments[:0]
		for i, s := range statuses {
			switch p := payments[i]; {
			case s.code == "PDNG":
				pending = append(pending, p)
			case s.uetr != p.uetr || s.position != p.position || !s.is("ACSC", "") && !s.is("RJCT", "AB05"):
				b.testimony.note(true, "the acceptance of %v at %d got %s %s, for %v at %d", p.uetr, p.position, s.code, s.reason, s.uetr, s.position)
			default:
				b.testimony.noteEnd(p.position, s.code == "ACSC")
			}
		}
		payments = pending
	}
}

// send returns a status for each of a message's transactions, unless it is refused or the run ends.
func (b *bank) send(message []byte, count int) (statuses []status, answered bool) {
	report, _, answered := b.call(http.MethodPost, "", message, bytes.NewBuffer(make([]byte, 0, bytes.MinRead+(count+1)*statusBytes)))
	if statuses = statusesIn(report); answered && len(statuses) != count {
		b.testimony.note(true, "a message of %d transactions got %d statuses", count, len(statuses))
		return nil, false
	}
	return statuses, answered
}

// call repeats a request until it is answered, refused for good, or the run ends.
func (b *bank) call(method, query string, message []byte, into *bytes.Buffer) (body []byte, _ http.Header, answered bool) {
	for b.ctx.Err() == nil {
		pause := retryPause
		switch code, header, body, err := b.try(method, query, message, into); {
		case err != nil:
		case code == http.StatusOK || code == http.StatusNoContent:
			return body, header, true
		case code < 500 && code != http.StatusTooManyRequests && code != http.StatusRequestTimeout:
			b.testimony.note(false, "%s refused a %s: %.300s", b.url, method, body)
			return nil, nil, false
		default:
			seconds, _ := strconv.Atoi(header.Get("Retry-After"))
			pause = max(pause, time.Duration(seconds)*time.Second)
		}
		time.Sleep(pause)
	}
	return nil, nil, false
}

func (b *bank) try(method, query string, message []byte, into *bytes.Buffer) (code int, _ http.Header, body []byte, _ error) {
	into.Reset()
	request, err := http.NewRequestWithContext(b.ctx, method, b.url+messagesPath+query, bytes.NewReader(message))
	if err != nil {
		return 0, nil, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.token)
	response, err := b.http.Do(request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	_, err = into.ReadFrom(response.Body)
	return response.StatusCode, response.Header, into.Bytes(), err
}
