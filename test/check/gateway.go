package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	gatewayWait = 2 * time.Second // what a gateway is asked to wait
	callTimeout = 5 * time.Second // after which a call has had no answer
)

const idleConnections = 256

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnections}}

// A gateway is one of a processor's two. Every call to it is recorded.
type gateway struct {
	*process
	processor int
	address   string
	token     string
	horizon   time.Duration
	secure    *http.Client // nil unless it serves TLS
}

func newGateway(n *network, rec *recorder, out string, processor int, suffix string, flags ...string) (*gateway, error) {
	tokenPath := filepath.Join(n.dir, "keys", fmt.Sprintf("gateway-%d.token", processor))
	token, err := os.ReadFile(tokenPath)
	if err != nil {
		return nil, err
	}
	address, err := n.freeAddress()
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("gateway-%d%s", processor, suffix)
	p := &process{name: name, dataDir: filepath.Join(out, name), logPath: filepath.Join(out, name+".log"), rec: rec}
	p.command = append([]string{
		n.binary, "gateway", "--genesis", n.genesisPath(), "--processor", strconv.Itoa(processor),
		"--key-file", n.keyPath(processor),
		"--token-file", grantsPath(out, processor), "--data-dir", p.dataDir, "--listen", address,
	}, flags...)
	return &gateway{process: p, processor: processor, address: address, token: strings.TrimSpace(string(token))}, nil
}

// Gateways listen below the ephemeral range, so that no connection takes the port while one is down.
var nextPort = 12000 + rand.IntN(6000)

// freeAddress passes over the validators' addresses, which look free while they are down, as all are before a local run.
func (n *network) freeAddress() (address string, err error) {
	taken := slices.Clone(n.admin)
	for _, v := range n.genesis.Validators {
		taken = append(taken, v.Address)
	}
	for range 1000 + len(taken) {
		nextPort++
		if address = fmt.Sprintf("127.0.0.1:%d", nextPort); slices.Contains(taken, address) {
			continue
		}
		var l net.Listener
		if l, err = net.Listen("tcp", address); err == nil {
			return l.Addr().String(), l.Close()
		}
	}
	return "", err
}

func (g *gateway) send(ctx context.Context, path string, body []byte, header http.Header) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	scheme, caller := "http://", web
	if g.secure != nil {
		scheme, caller = "https://", g.secure
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+g.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	request.Header.Set("Content-Type", "application/json")
	return caller.Do(request)
}

// call makes one request, lets decode put a 200's body into o, and records o.
func (g *gateway) call(ctx context.Context, o *op, path string, body []byte, decode func([]byte) error) *op {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	o.Gateway, o.Processor, o.Horizon, o.Start = g.name, g.processor, g.horizon, g.rec.now()
	defer g.rec.add(o)
	response, err := g.send(ctx, path, body, nil)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	o.End = g.rec.now()
	if err != nil {
		o.Failure = err.Error()
		return o
	}
	if o.Status = response.StatusCode; o.Status == http.StatusOK {
		err = decode(body)
	} else {
		var problem struct{ Code string }
		err = json.Unmarshal(body, &problem)
		o.Code, o.RetryAfter = problem.Code, response.Header.Get("Retry-After")
	}
	if err != nil {
		o.Failure = fmt.Sprintf("%v: %.200s", err, body)
	}
	return o
}

func (g *gateway) submit(ctx context.Context, kind string, transfers []transfer, wait time.Duration) *op {
	o := &op{Kind: kind, Transfers: transfers}
	path, body := requestOf(transfers)
	return g.call(ctx, o, path+"?wait="+wait.String(), body, func(body []byte) error {
		return json.Unmarshal(body, &struct{ Results *[]result }{&o.Results})
	})
}

func (g *gateway) lookUp(ctx context.Context, key string) {
	o := &op{Kind: opLookup, Key: key}
	g.call(ctx, o, fmt.Sprintf("/v1/transfers/%s?wait=%v", key, gatewayWait), nil, func(body []byte) error {
		o.Results = make([]result, 1)
		return json.Unmarshal(body, &o.Results[0])
	})
}

// receipt asks by key, as a payer does, or else by position, as a payee does.
func (g *gateway) receipt(ctx context.Context, key string, position uint64) *op {
	o, path := &op{Kind: opReceipt, Key: key}, "/v1/transfers/"+key+"/receipt"
	if key == "" {
		o.MinPosition, path = position, fmt.Sprintf("/v1/receipts/%d", position)
	}
	return g.fetchReceipt(ctx, o, path)
}

func (g *gateway) prove(ctx context.Context, account string) {
	g.fetchReceipt(ctx, &op{Kind: opProof, Accounts: []string{account}}, "/v1/accounts/"+account+"/proof")
}

func (g *gateway) fetchReceipt(ctx context.Context, o *op, path string) *op {
	return g.call(ctx, o, fmt.Sprintf("%s?wait=%v", path, gatewayWait), nil, func(body []byte) error {
		var r receipt
		if err := json.Unmarshal(body, &r); err != nil {
			return err
		}
		o.Receipt, o.Position = body, r.Position
		return nil
	})
}

func (g *gateway) balances(ctx context.Context, accounts []string, minPosition uint64) {
	o := &op{Kind: opBalances, Accounts: accounts, MinPosition: minPosition}
	query := fmt.Sprintf("min_position=%d&wait=%v", minPosition, gatewayWait)
	path := "/v1/accounts/" + accounts[0] + "?" + query
	if len(accounts) > 1 {
		path = "/v1/balances?accounts=" + strings.Join(accounts, ",") + "&" + query
	}
	g.call(ctx, o, path, nil, func(body []byte) error {
		var answer struct {
			balance
			Balances []balance
		}
		err := json.Unmarshal(body, &answer)
		if o.Position, o.Balances = answer.Position, answer.Balances; len(accounts) == 1 {
			o.Balances = []balance{answer.balance}
		}
		return err
	})
}

// statement reads a page. Unless until is 0, that is of the period from since to until.
func (g *gateway) statement(ctx context.Context, account string, after uint64, limit int, since, until int64) {
	o := &op{Kind: opStatement, Accounts: []string{account}, After: after, Since: since, Until: until}
	path := fmt.Sprintf("/v1/accounts/%s/statement?after=%d&limit=%d&wait=%v", account, after, limit, gatewayWait)
	if until != 0 {
		path += "&since=" + stamp(since) + "&before=" + stamp(until)
	}
	g.call(ctx, o, path, nil, func(body []byte) error {
		var more bool
		err := json.Unmarshal(body, &struct {
			Lines     *[]entry
			NextAfter *uint64 `json:"next_after"`
			More      *bool
		}{&o.Entries, &o.NextAfter, &more})
		o.LastPage = !more
		return err
	})
}

// events reads the stream until it breaks or ctx ends, and passes on each piece that it records.
// It reports whether the gateway said that the start is beyond its horizon.
func (g *gateway) events(ctx context.Context, after uint64, byHeader bool, reached func([]entry)) (gone bool) {
	path, header := fmt.Sprintf("/v1/events?after=%d", after), http.Header{}
	if byHeader {
		path = "/v1/events?after=0"
		header.Set("Last-Event-ID", strconv.FormatUint(after, 10))
	}
	o := &op{Kind: opEvents, Gateway: g.name, Processor: g.processor, Start: g.rec.now(), After: after, Status: http.StatusOK}
	response, err := g.send(ctx, path, nil, header)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusGone {
		var problem struct{ Code string }
		if json.NewDecoder(response.Body).Decode(&problem) == nil {
			o.Status, o.Code, o.Horizon = response.StatusCode, problem.Code, g.horizon
			g.rec.add(o)
		}
		return true
	}
	for in := bufio.NewReaderSize(response.Body, 1<<16); err == nil && response.StatusCode == http.StatusOK; {
		var line []byte
		line, err = in.ReadBytes('\n')
		if data, ok := bytes.CutPrefix(line, []byte("data:")); ok && err == nil {
			var e entry
			if err = json.Unmarshal(data, &e); err != nil {
				o.Failure = errors.Join(err, errors.New(string(line))).Error()
			}
			o.Entries = append(o.Entries, e)
		}
		if len(o.Entries) > 0 && (err != nil || in.Buffered() == 0 || len(o.Entries) == 1000) {
			g.rec.add(o)
			piece := o.Entries
			o.After, o.Entries, o.End = piece[len(piece)-1].Position, nil, 0
			reached(piece)
		}
	}
	return false
}
