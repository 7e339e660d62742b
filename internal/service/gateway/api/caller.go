package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Caller calls a processor's gateway. A refusal comes back as a *Problem. Any other error leaves open whether a
// gateway got the request, so send the same keys again.
type Caller struct {
	URL string
	// Standbys take the same token. Calls stay with one gateway until it is down or silent, or says that it is not current.
	Standbys []string
	Token    string
	HTTP     *http.Client // nil means http.DefaultClient

	current  atomic.Int64 // the place, among the URLs, of the gateway that answered last
	silences sync.Map     // by URL
	orders   orders
}

const (
	// maxSilence is three times as long as a healthy stream of events is ever silent.
	maxSilence = 45 * time.Second
	// A consumer of events pauses before it resumes, for twice as long each time that it has got nothing.
	firstPause, longestPause = 20 * time.Millisecond, time.Second
)

// Get fetches a path, which may have a query, into answer.
func (c *Caller) Get(ctx context.Context, path string, answer any) error {
	return c.call(ctx, http.MethodGet, path, nil, answer)
}

// Post sends request to a path, and fills answer.
func (c *Caller) Post(ctx context.Context, path string, request, answer any) error {
	if results, submits := answer.(*Results); submits {
		return c.Submit(ctx, path, request, results)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, answer)
}

// Exchange sends XML to a path, or fetches the path if request is nil. It returns the answer as it is, and the
// path of its next page if it has one.
func (c *Caller) Exchange(ctx context.Context, path string, request []byte) (answer []byte, next string, err error) {
	usual := usualWait
	if request != nil {
		usual = LongestHold
	}
	last, err := outlast(ctx, path, usual, func(path string) (reply, bool, error) {
		r, err := c.exchange(ctx, path, request)
		return r, r.behind, err
	})
	return last.text, last.next, err
}

type reply struct {
	text   []byte
	next   string
	behind bool
}

func (c *Caller) exchange(ctx context.Context, path string, request []byte) (answer reply, err error) {
	method := http.MethodGet
	if request != nil {
		method = http.MethodPost
	}
	err = c.inTurn(ctx, method, func(url string) error {
		response, err := c.open(ctx, method, url, path, "application/xml", request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, err := readWhole(response)
		if err != nil {
			return err
		}
		if answer = (reply{text, NextPage(path, response.Header), response.Header.Get("Tidewater-Behind") == "true"}); answer.behind {
			return errBehind
		}
		return nil
	})
	if answer.text != nil { // at worst a pending status, which no other gateway bettered
		err = nil
	}
	return answer, err
}

// readWhole returns a body of XML or JSON, unless it is cut off. A proxy that asks in HTTP/1.0 cannot tell a gateway's death from an answer's end.
func readWhole(response *http.Response) ([]byte, error) {
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode == http.StatusNoContent {
		return text, err
	}
	if jsontext.Value(text).IsValid() {
		return text, nil
	}
	if err := xml.Unmarshal(text, new(struct{})); err != nil {
		return nil, fmt.Errorf("the gateway's answer is cut off: %w", err)
	}
	return text, nil
}

// NextPage returns the path to which the answer for a path links, or "" if it is the last page. A link has only a query.
func NextPage(path string, answer http.Header) string {
	query, _, linked := strings.Cut(strings.TrimPrefix(answer.Get("Link"), "<"), ">")
	if !linked {
		return ""
	}
	path, _, _ = strings.Cut(path, "?")
	return path + query
}

// Receive waits for the first payment or return to the processor after a position. The message is nil if none came.
func (c *Caller) Receive(ctx context.Context, after uint64, wait time.Duration) (message []byte, position uint64, err error) {
	d, err := c.receive(ctx, fmt.Sprint("after=", after), wait)
	return d.Message, d.Position, err
}

// Delivery is a message of ISO 20022 to the processor.
type Delivery struct {
	Message  []byte // nil if none came
	Position uint64
	Cursor   string // for the next
}

// ReceiveInTurn is Receive from a cursor, with which payers take turns.
func (c *Caller) ReceiveInTurn(ctx context.Context, cursor string, wait time.Duration) (Delivery, error) {
	return c.receive(ctx, "cursor="+url.QueryEscape(cursor), wait)
}

func (c *Caller) receive(ctx context.Context, from string, wait time.Duration) (Delivery, error) {
	path := fmt.Sprintf("/v1/iso20022/messages?%s&wait=%dms", from, wait.Milliseconds())
	return outlast(ctx, path, wait, func(path string) (Delivery, bool, error) {
		d, err := c.deliver(ctx, path)
		return d, false, err
	})
}

func (c *Caller) deliver(ctx context.Context, path string) (d Delivery, err error) {
	err = c.inTurn(ctx, http.MethodGet, func(url string) error {
		response, err := c.open(ctx, http.MethodGet, url, path, "application/xml", nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		at, err := strconv.ParseUint(response.Header.Get("Tidewater-Position"), 10, 64)
		if err != nil {
			return err
		}
		text, err := readWhole(response)
		if err != nil {
			return err
		}
		if d.Position, d.Cursor = at, response.Header.Get("Tidewater-Cursor"); response.StatusCode == http.StatusOK {
			d.Message = text
		}
		return nil
	})
	return d, err
}

// Transfer submits transfers, and waits for as long as the gateway does by default.
func (c *Caller) Transfer(ctx context.Context, transfers ...Transfer) ([]Result, error) {
	answer, err := c.TransferWith(ctx, "", transfers...)
	return answer.Results, err
}

// TransferWith is Transfer with receipts in some form, unless that is empty. It does not verify them.
func (c *Caller) TransferWith(ctx context.Context, receipts ReceiptForm, transfers ...Transfer) (Results, error) {
	path := "/v1/transfers"
	if receipts != "" {
		path += "?receipts=" + string(receipts)
	}
	var answer Results
	if err := c.Post(ctx, path, Transfers{transfers}, &answer); err != nil {
		return Results{}, err
	}
	if len(answer.Results) != len(transfers) {
		return Results{}, fmt.Errorf("the gateway gave %d results for %d transfers", len(answer.Results), len(transfers))
	}
	return answer, nil
}

// Events calls visit for each event after a position, until visit returns false. It resumes by itself, at each gateway
// in turn, for as long as any says that it is only behind or busy. It fails once all have broken off or refused, with no
// sign of life from any since the first of them did. A connection that has brought events is always followed by another.
func (c *Caller) Events(ctx context.Context, after uint64, visit func(Event) bool) error {
	urls := c.urls()
	notBefore := make([]time.Time, len(urls))
	for turn, broken, pause := int(c.current.Load()), 0, firstPause; ; pause = min(2*pause, longestPause) {
		from := after
		err := c.stream(ctx, urls[turn], after, func() { broken = 0 }, func(e Event) bool {
			after, pause = e.Position, firstPause
			return visit(e)
		})
		if after != from { // a sound gateway, or its proxy, hangs up on a consumer that is slow
			broken = -1
		}
		var problem *Problem
		if errors.Is(err, errBehind) || isBusy(err) || errors.As(err, &problem) && problem.Passing() && problem.Code != WrongKey {
			broken = 0
		} else if broken++; !isGatewaysFault(err) || broken == len(urls) {
			return err
		}
		if notBefore[turn] = time.Now().Add(RetryAfter(err)); !isBusy(err) {
			turn = (turn + 1) % len(urls)
		}
		if Pause(ctx, nil, max(pause, time.Until(notBefore[turn]))); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// stream reads events from one connection. It returns errBehind if the gateway ends the stream of its own accord.
// It calls alive for each comment. A stream that has no event to send begins with one.
func (c *Caller) stream(ctx context.Context, url string, after uint64, alive func(), visit func(Event) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(maxSilence, func() { cancel(errors.New("the stream of events has fallen silent")) })
	defer silence.Stop()
	response, err := c.open(ctx, http.MethodGet, url, fmt.Sprintf("/v1/events?after=%d", after), jsonType, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	// A line that the connection's end cuts short is dropped.
	lines.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	for ; lines.Scan(); silence.Reset(maxSilence) {
		silence.Stop() // a slow consumer is not a silent gateway
		if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
			var event Event
			if err := json.Unmarshal(data, &event); err != nil || !visit(event) {
				return err
			}
		} else if bytes.HasPrefix(lines.Bytes(), []byte(":")) {
			alive()
		}
	}
	return cmp.Or(lines.Err(), errBehind)
}

func (c *Caller) call(ctx context.Context, method, path string, request []byte, answer any) error {
	var usual time.Duration
	if strings.HasPrefix(path, "/v1/") { // a probe does not wait
		usual = usualWait
	}
	_, err := outlast(ctx, path, usual, func(path string) (any, bool, error) {
		return nil, false, c.inTurn(ctx, method, func(url string) error { return c.fetch(ctx, method, url, path, request, answer) })
	})
	return err
}

// fetch fills answer from one gateway.
func (c *Caller) fetch(ctx context.Context, method, url, path string, request []byte, answer any) error {
	response, err := c.open(ctx, method, url, path, jsonType, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if results, own := answer.(*Results); own { // each attempt has its own
		return json.UnmarshalRead(response.Body, results)
	}
	var text jsontext.Value // read whole first, or the fields of a cut answer would stay beside those of the next
	if err := json.UnmarshalRead(response.Body, &text); err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

// IsTooLarge reports whether a gateway, or a proxy before it, has refused a request for its size.
func IsTooLarge(err error) bool { return hasStatus(lastOf(err), http.StatusRequestEntityTooLarge) }

// IsTooSlow reports whether a gateway has refused a request because its body took too long.
func IsTooSlow(err error) bool {
	problem, refused := errors.AsType[*Problem](lastOf(err))
	return refused && problem.Code == BodyTimeout
}

const jsonType = "application/json"

// ListPaths take a list that may be longer than a proxy lets a URL be. So a POST may bring their query as a form.
var ListPaths = []string{"/v1/balances", "/v1/receipts"}

// refusesForms reports whether an error may be that of a gateway of e0575b3, or of a proxy that allows only GET.
func refusesForms(err error) bool {
	if problem, refused := errors.AsType[*Problem](err); refused {
		return problem.Code == WrongMethod
	}
	return err != nil && !errors.As(err, new(*url.Error)) && !hasStatus(err, http.StatusTooManyRequests)
}

// longestQuery passes any usual proxy.
const longestQuery = 2000

func (c *Caller) open(ctx context.Context, method, url, path, mediaType string, body []byte) (*http.Response, error) {
	return waitOut(path, func(path string) (*http.Response, error) {
		if call, query, _ := strings.Cut(path, "?"); method == http.MethodGet && len(query) > longestQuery && slices.Contains(ListPaths, call) {
			response, err := c.ask(ctx, http.MethodPost, url, call, "application/x-www-form-urlencoded", []byte(query))
			if !refusesForms(err) {
				return response, err
			}
		}
		return c.ask(ctx, method, url, path, mediaType, body)
	})
}

func (c *Caller) ask(ctx context.Context, method, url, path, mediaType string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(url, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", mediaType)
	response, err := c.do(url, request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return response, nil
	}
	defer response.Body.Close()
	var problem Problem
	if json.UnmarshalRead(response.Body, &problem) != nil || problem.Code == "" {
		return nil, &statusError{fmt.Sprintf("%s %s: %s", method, request.URL, response.Status), response.StatusCode, retryAfterIn(response.Header)}
	}
	problem.RetryAfter = retryAfterIn(response.Header)
	return nil, &problem
}
