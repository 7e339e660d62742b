package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
)

// Caller calls one gateway. A refusal comes back as a *Problem. Any other error leaves open whether the
// gateway got the request, so send the same keys again.
type Caller struct {
	URL   string
	Token string
	HTTP  *http.Client // nil means http.DefaultClient
}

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
	response, err := c.open(ctx, method, path, "application/xml", request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	next, _, _ = strings.Cut(strings.TrimPrefix(response.Header.Get("Link"), "<"), ">")
	answer, err = io.ReadAll(response.Body)
	return answer, next, err
}

// Transfer submits transfers, and waits for as long as the gateway does by default.
func (c *Caller) Transfer(ctx context.Context, transfers ...Transfer) ([]Result, error) {
	var answer Results
	if err := c.Post(ctx, "/v1/transfers", Transfers{transfers}, &answer); err != nil {
		return nil, err
	}
	if len(answer.Results) != len(transfers) {
		return nil, fmt.Errorf("the gateway gave %d results for %d transfers", len(answer.Results), len(transfers))
	}
	return answer.Results, nil
}

// Events calls visit for each event after a position, until visit returns false or the stream breaks.
func (c *Caller) Events(ctx context.Context, after uint64, visit func(Event) bool) error {
	response, err := c.open(ctx, http.MethodGet, fmt.Sprintf("/v1/events?after=%d", after), jsonType, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
			var event Event
			if err := json.Unmarshal(data, &event); err != nil || !visit(event) {
				return err
			}
		}
	}
	return cmp.Or(lines.Err(), io.ErrUnexpectedEOF)
}

func (c *Caller) call(ctx context.Context, method, path string, request []byte, answer any) error {
	response, err := c.open(ctx, method, path, jsonType, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.UnmarshalRead(response.Body, answer)
}

const jsonType = "application/json"

func (c *Caller) open(ctx context.Context, method, path, mediaType string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", mediaType)
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	var problem Problem
	if json.UnmarshalRead(response.Body, &problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s %s: %s", method, request.URL, response.Status)
	}
	return nil, &problem
}
