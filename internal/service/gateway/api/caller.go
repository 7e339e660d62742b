package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Caller calls a processor's gateway. A refusal comes back as a *Problem. Any other error leaves open whether a
// gateway got the request, so send the same keys again.
type Caller struct {
	URL string
	// Standbys take the same token. Each call turns to the next if a gateway is down, or says that it is not current.
	Standbys []string
	Token    string
	HTTP     *http.Client // nil means http.DefaultClient
}

const (
	// maxSilence is three times as long as a healthy stream of events is ever silent.
	maxSilence = 45 * time.Second
	// A consumer of events pauses before it resumes, for twice as long each time that it has got nothing.
	firstPause, longestPause = 20 * time.Millisecond, time.Second
)

func (c *Caller) urls() []string { return append([]string{c.URL}, c.Standbys...) }

// isGatewaysFault reports whether another gateway might do better. One that is only busy is kept, since a standby would depose it.
func isGatewaysFault(err error) bool {
	var problem *Problem
	return err != nil && (!errors.As(err, &problem) || problem.Status >= http.StatusInternalServerError || problem.Behind)
}

// inTurn tries the gateways until one gives an answer that another would not better.
func (c *Caller) inTurn(ctx context.Context, method string, try func(url string) error) error {
	var err, doubt error
	for _, url := range c.urls() {
		err = try(url)
		if !isGatewaysFault(err) || ctx.Err() != nil {
			break
		}
		if problem := (*Problem)(nil); method != http.MethodGet && (!errors.As(err, &problem) || problem.Code == Internal) {
			doubt = err
		}
	}
	if err == nil || doubt == nil || errors.Is(err, doubt) {
		return err
	}
	// A refusal would say that nothing was submitted, but speaks only for its own gateway.
	return fmt.Errorf("%w; and then %s", doubt, err.Error())
}

// errBehind stands for results that are pending at a gateway that is not current, or a stream that it has ended.
var errBehind = errors.New("the gateway is not current")

// Get fetches a path, which may have a query, into answer.
func (c *Caller) Get(ctx context.Context, path string, answer any) error {
	return c.call(ctx, http.MethodGet, path, nil, answer)
}

// Post sends request to a path, and fills answer.
func (c *Caller) Post(ctx context.Context, path string, request, answer any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, answer)
}

// Exchange sends XML to a path, or fetches the path if request is nil. It returns the answer as it is, and the
// path of its next page if it has one.
func (c *Caller) Exchange(ctx context.Context, path string, request []byte) (answer []byte, next string, err error) {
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
		next = NextPage(path, response.Header)
		text, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		if answer = text; response.Header.Get("Tidewater-Behind") == "true" {
			return errBehind
		}
		return nil
	})
	if answer != nil { // at worst a pending status, which no other gateway bettered
		err = nil
	}
	return answer, next, err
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
	path := fmt.Sprintf("/v1/iso20022/messages?after=%d&wait=%dms", after, wait.Milliseconds())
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
		text, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		if position = at; response.StatusCode == http.StatusOK {
			message = text
		}
		return nil
	})
	return message, position, err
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
// sign of life from any since the first of them did.
func (c *Caller) Events(ctx context.Context, after uint64, visit func(Event) bool) error {
	urls := c.urls()
	for turn, broken, pause := 0, 0, firstPause; ; turn, pause = turn+1, min(2*pause, longestPause) {
		err := c.stream(ctx, urls[turn%len(urls)], after, func() { broken = 0 }, func(e Event) bool {
			after, broken, pause = e.Position, 0, firstPause
			return visit(e)
		})
		var problem *Problem
		if errors.Is(err, errBehind) || errors.As(err, &problem) && problem.Passing() && problem.Code != WrongKey {
			broken = 0
		} else if broken++; !isGatewaysFault(err) || broken == len(urls) {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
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
	err := c.inTurn(ctx, method, func(url string) error {
		response, err := c.open(ctx, method, url, path, jsonType, request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		results, submits := answer.(*Results)
		if !submits {
			var text jsontext.Value // read whole first, or the fields of a cut answer would stay beside those of the next
			if err := json.UnmarshalRead(response.Body, &text); err != nil {
				return err
			}
			return json.Unmarshal(text, answer)
		}
		var latest Results
		if err := json.UnmarshalRead(response.Body, &latest); err != nil {
			return err
		}
		if *results = latest; latest.Behind {
			return errBehind
		}
		return nil
	})
	if errors.Is(err, errBehind) { // no gateway did better than those pending results
		return nil
	}
	return err
}

const jsonType = "application/json"

func (c *Caller) open(ctx context.Context, method, url, path, mediaType string, body []byte) (*http.Response, error) {
	return waitOut(path, func(path string) (*http.Response, error) { return c.ask(ctx, method, url, path, mediaType, body) })
}

func (c *Caller) ask(ctx context.Context, method, url, path, mediaType string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(url, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", mediaType)
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return response, nil
	}
	defer response.Body.Close()
	var problem Problem
	if json.UnmarshalRead(response.Body, &problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s %s: %s", method, request.URL, response.Status)
	}
	return nil, &problem
}
