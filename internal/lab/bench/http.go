package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	maxRequests    = 512                  // in flight to one gateway
	requestSpacing = 5 * time.Millisecond // between requests that are not full
	requestTimeout = 30 * time.Second     // a paused gateway never answers
	maxPositions   = 1024                 // in a request for receipts
	retryPause     = 100 * time.Millisecond

	unknownCommittee = math.MaxUint8 // a gateway does not say which one ordered a transfer
)

// gatewaySender is a Sender that calls a gateway, and repeats a request until every transfer in it has
// an answer. The gateway verifies the receipts.
type gatewaySender struct {
	ctx      context.Context
	caller   *api.Caller
	warnings io.Writer
	picker   picker // without an outsider, no receipts are asked for

	lastSent time.Time
	inFlight atomic.Int32
	resting  atomic.Int32 // requests that wait to be repeated, and that new ones should not overtake
	warned   atomic.Bool
}

func newGatewaySender(ctx context.Context, url, token string, warnings io.Writer) *gatewaySender {
	transport := &http.Transport{DialContext: dial.Context, MaxIdleConnsPerHost: maxRequests, DisableCompression: true}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	caller := &api.Caller{URL: url, Token: token, HTTP: &http.Client{Transport: transport, Timeout: requestTimeout}}
	return &gatewaySender{ctx: ctx, caller: caller, warnings: warnings}
}

// Submit implements Sender. It is not safe for concurrent use.
func (s *gatewaySender) Submit(entries []ledger.Entry, answer func(int, client.Result)) error {
	early := len(entries) < maxSubmission && time.Since(s.lastSent) < requestSpacing
	if early || s.inFlight.Load() >= maxRequests || s.resting.Load() > 0 {
		return client.ErrOverloaded
	}
	transfers, indexes := make([]api.Transfer, len(entries)), make([]int, len(entries))
	for i, e := range entries {
		transfers[i], indexes[i] = api.Transfer{Key: e.Key, From: e.From, To: e.To, Amount: e.Amount, Reference: e.Reference, Memo: e.Memo, RawMemo: e.RawMemo}, i
		if e.Deadline != 0 {
			transfers[i].Deadline = time.Unix(0, e.Deadline).UTC()
		}
		if e.HoldUntil != 0 {
			transfers[i].HoldUntil = time.Unix(0, e.HoldUntil).UTC()
		}
	}
	request := gatewayRequest{answer: answer, sample: s.picker.due(entries)}
	if s.lastSent = time.Now(); request.sample != nil {
		s.picker.taken()
	}
	s.inFlight.Add(1)
	go func() {
		defer s.inFlight.Add(-1)
		s.deliver(transfers, indexes, request)
	}()
	return nil
}

// gatewayRequest is what stays the same when a submission is repeated or split.
type gatewayRequest struct {
	answer func(int, client.Result)
	sample *ledger.Entry // the first, if its receipt is to be verified
}

// transfer counts a committed result as wrong if it lacks a receipt that was asked for.
func (s *gatewaySender) transfer(transfers []api.Transfer) (api.Results, error) {
	if s.picker.outsider == nil {
		return s.caller.TransferWith(s.ctx, "", transfers...)
	}
	answer, err := s.caller.TransferWith(s.ctx, api.Shared, transfers...)
	answer.Shared = cmp.Or(answer.Shared, new(proof.Shared))
	proved := newPositions()
	for _, position := range answer.Shared.Positions() {
		proved.add(position)
	}
	for i := range answer.Results {
		if r := &answer.Results[i]; !proved.Has(r.Position) {
			r.Position = 0
		}
	}
	return answer, err
}

func (s *gatewaySender) deliver(transfers []api.Transfer, indexes []int, request gatewayRequest) {
	for len(transfers) > 0 && s.ctx.Err() == nil {
		answer, err := s.transfer(transfers)
		if problem := new(api.Problem); errors.As(err, &problem) && problem.Status < 500 && !problem.Passing() {
			s.refused(problem, transfers, indexes, request)
			return
		} else if err != nil {
			s.resting.Add(1)
			time.Sleep(retryPause)
			s.resting.Add(-1)
			continue
		}
		pending := 0
		for i, r := range answer.Results {
			switch {
			case r.Status == api.Pending:
				transfers[pending], indexes[pending] = transfers[i], indexes[i]
				pending++
			case r.Status == api.Committed && indexes[i] == 0 && request.sample != nil:
				result := convert(r)
				go func() { request.answer(0, s.picker.confirm(answer.Shared, request.sample, result)) }()
			default:
				request.answer(indexes[i], convert(r))
			}
		}
		transfers, indexes = transfers[:pending], indexes[:pending]
	}
}

// refused sends each half of a request again by itself, so that only the transfers at fault are lost.
func (s *gatewaySender) refused(problem *api.Problem, transfers []api.Transfer, indexes []int, request gatewayRequest) {
	if half := len(transfers) / 2; half > 0 {
		s.deliver(transfers[:half], indexes[:half], request)
		s.deliver(transfers[half:], indexes[half:], request)
		return
	}
	if !s.warned.Swap(true) {
		fmt.Fprintf(s.warnings, "%s refused transfer %v: %v\n", s.caller.URL, transfers[0].Key, problem)
	}
	request.answer(indexes[0], client.Result{Key: transfers[0].Key, Status: client.Pending})
}

// receiptsAt is a receiptSource.
func (s *gatewaySender) receiptsAt(ctx context.Context, positions []uint64) (*proof.Shared, error) {
	all := new(proof.Shared)
	for some := range slices.Chunk(positions, maxPositions) {
		path := []byte("/v1/receipts?receipts=shared&positions=")
		for _, position := range some {
			path = append(strconv.AppendUint(path, position, 10), ',')
		}
		var answer api.Results
		if err := s.caller.Get(ctx, string(path[:len(path)-1]), &answer); err != nil || answer.Shared == nil {
			return nil, cmp.Or(err, errors.New("the gateway gave no receipts"))
		}
		all.Blocks = append(all.Blocks, answer.Shared.Blocks...)
	}
	return all, nil
}

// accept sends acceptances of holds, and reports whether all have their answers.
func (s *gatewaySender) accept(ctx context.Context, entries []ledger.Entry) bool {
	request := api.Resolutions{Resolutions: make([]api.Resolution, len(entries))}
	for i, e := range entries {
		request.Resolutions[i] = api.Resolution{Key: e.Key, Hold: e.Resolves, Action: api.Accept}
	}
	var answer api.Results
	err := s.caller.Post(ctx, "/v1/resolutions", request, &answer)
	return err == nil && !slices.ContainsFunc(answer.Results, func(r api.Result) bool { return r.Status == api.Pending })
}

// follow passes on the events after a position, and resumes whenever the stream breaks.
func (s *gatewaySender) follow(after uint64, see func(*ledger.Logged)) {
	caller := api.Caller{URL: s.caller.URL, Token: s.caller.Token} // without the requests' timeout
	for ; s.ctx.Err() == nil; time.Sleep(retryPause) {
		_ = caller.Events(s.ctx, after, func(e api.Event) bool {
			after = e.Position
			see(&ledger.Logged{
				Entry: ledger.Entry{Kind: e.Kind, To: e.To}, Position: e.Position, Time: e.Time.UnixNano(), Outcome: e.Outcome,
				Hold: ledger.Hold{Position: e.Hold, From: e.From},
			})
			return true
		})
	}
}

// convert leaves out the position of a result that makes no sense, so that it is counted as wrong.
func convert(r api.Result) client.Result {
	converted := client.Result{Key: r.Key, Status: client.Committed, Committee: unknownCommittee}
	if r.Status == api.Conflict {
		converted.Status = client.Conflict
	} else if r.Status == api.Committed && converted.Outcome.UnmarshalText([]byte(r.Outcome)) == nil {
		converted.Position = r.Position
	}
	return converted
}
