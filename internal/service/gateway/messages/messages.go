package messages

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file takes messages of ISO 20022. A credit transfer becomes a hold, the payee's status report accepts or refuses
// it, and a return is a transfer the other way. Each is answered with what the log says of it, and nothing about a
// message is kept anywhere else. So any message can be sent again, at any time, through any gateway of the processor.

// Where messages are served, and as what.
const (
	Path      = "/v1/iso20022/messages"
	MediaType = "application/xml"
	// DefaultWait is the default wait of a message, which outlasts any time limit.
	DefaultWait = "2m"
)

type messageInput struct {
	call.Upload
	OnlyLogged bool `query:"only_logged" doc:"Pay, answer and reject nothing. A transaction that is not logged yet gets PDNG."`
}

// Resolve implements huma.Resolver.
func (in *messageInput) Resolve(ctx huma.Context) []error {
	if ctx.Query("wait") == "" {
		in.Wait = DefaultWait
	}
	return in.Upload.Resolve(ctx)
}

// xmlAnswer is a handler's XML body.
type xmlAnswer struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Behind      string `header:"Tidewater-Behind" doc:"It is true if a status is pending and this gateway is not current. Send the same again to your standby."`
	Body        []byte
}

// awaitISO returns once the gateway can take and deliver messages, or reports why it cannot.
func (s *Service) awaitISO(ctx context.Context) error {
	if s.Horizon != 0 && !s.KeepUndated {
		return api.Problemf(api.UndatedKey, "the identifiers of ISO 20022 carry no date, so use a gateway that has --keep-undated, or no horizon")
	}
	if _, known := s.Client.LogTime(); !known || s.IsLearning() {
		if err := s.AwaitPeriod(ctx, 0); err != nil {
			return call.Learning()
		}
	}
	if s.Client.AwaitMemoKeys(ctx, s.Client.Progress().Position) != nil {
		return call.Learning()
	}
	if p := s.memos.CheckKey(); p != nil {
		return p
	}
	return nil
}

// awaitMessageTime returns the log's time once the gateway can take a message. A status report waits for that only while the
// gateway is current, since its payments' time runs out meanwhile, and a standby may be ready.
func (s *Service) awaitMessageTime(ctx context.Context, who *admission.Share, data []byte) (time.Time, error) {
	await := func(ctx context.Context) (time.Time, error) {
		if err := s.awaitISO(ctx); err != nil {
			return time.Time{}, err
		}
		return s.awaitTime(ctx)
	}
	current, cancel := s.WhileCurrent(ctx)
	defer cancel()
	now, err := await(current)
	if err == nil || current.Err() == nil || ctx.Err() != nil {
		return now, err
	}
	// Only the family is taken from this reading, and that does not depend on the time.
	if message, _ := s.parse(ctx, who, data, time.Now()); message != nil && message.Family == iso20022.StatusReport {
		return time.Time{}, context.Cause(current)
	}
	return await(ctx)
}

// smallBytes is more than a message of one transaction takes.
const smallBytes = 32 << 10

// parse reads a message in its token's turn. A large one takes a core for many milliseconds, and a token may have hundreds
// under way, so each token gets only half of the cores. Small ones have a line of their own, so an instant payment waits for no file.
// Time limits run from the turn, and not from the call.
// A message that is refused may come with its error, for recallRefused.
func (s *Service) parse(ctx context.Context, who *admission.Share, data []byte, now time.Time) (*iso20022.Message, error) {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	began, parsers := time.Now(), admission.Parsers
	if len(data) <= smallBytes {
		parsers = admission.SmallParsers
	}
	if p := who.Await(overtime, parsers, 1); p != nil {
		if errors.Is(overtime.Err(), context.Canceled) {
			return nil, overtime.Err()
		}
		return nil, p
	}
	defer who.GiveBack(parsers, 1)
	scheme := s.routed()
	message, fault := scheme.Read(data, now.Add(time.Since(began)))
	if fault != nil {
		return scheme.Identify(data, now, fault), api.Problemf(api.InvalidMessage, "%s", fault.Reason).At(fault.Path)
	}
	return message, nil
}

// readMessage takes the length that the request has stated, which is negative if it is not known.
func readMessage(body io.Reader, length int64) ([]byte, *api.Problem) {
	text := bytes.NewBuffer(make([]byte, 0, min(length, iso20022.MaxBytes)+1+bytes.MinRead))
	_, err := text.ReadFrom(io.LimitReader(body, iso20022.MaxBytes+1))
	data := text.Bytes()
	if len(data) > iso20022.MaxBytes {
		return nil, api.Problemf(api.TooLarge, "a message has at most %d bytes; split it", iso20022.MaxBytes)
	}
	if err != nil {
		return nil, api.Problemf(api.BodyTimeout, "the message did not arrive whole; send it again")
	}
	return data, nil
}

// memoryFor returns about what a message takes until it is answered, besides its entries in the client. It needs no parsing, since the name of
// every kind of transaction has TxInf in it.
func memoryFor(message []byte) int64 {
	const request, transaction, tags = 24 << 10, 1200, 2
	transactions := min(bytes.Count(message, []byte("TxInf"))/tags, iso20022.MaxTransactions)
	return int64(request + max(len(message), len(message)/2+transaction*transactions))
}

// SubmitMessage answers with the status of each transaction, once all are final or the wait has run out.
func (s *Service) SubmitMessage(ctx context.Context, in *messageInput) (*xmlAnswer, error) {
	data, p := admission.Receive(ctx, &in.Upload, func(body io.Reader) ([]byte, *api.Problem) { return readMessage(body, in.Request.ContentLength) })
	if p != nil {
		return nil, p
	}
	who, size := admission.ShareOf(in.Request), int64(len(data))
	pays := iso20022.MayPay(data)
	release, p := who.Reserve(memoryFor(data), pays)
	if p != nil && pays {
		return nil, admission.RefusePayments(ctx, p)
	} else if p != nil {
		return nil, p
	}
	defer release()
	if pays {
		done, p := admission.Paying(ctx, size)
		if p != nil {
			return nil, p
		}
		defer done()
	}
	weight := who.Weigh(size)
	if p := who.Take(admission.MessageBytes, weight); p != nil {
		return nil, p
	}
	defer who.GiveBack(admission.MessageBytes, weight)
	now, err := s.awaitMessageTime(ctx, who, data) // holds lapse by the log's clock, and not by this machine's
	if err != nil {
		return nil, err
	}
	began, under := time.Now(), s.Client.Roster().Incarnation()
	message, err := s.parse(ctx, who, data, now)
	if err == nil && !in.OnlyLogged && s.awaitRows(ctx, message) {
		now = now.Add(time.Since(began))
		message, err = s.parse(ctx, who, data, now)
	}
	if message != nil && in.OnlyLogged {
		message.OnlyAsk()
	}
	if err != nil {
		statuses, doubt := s.recallRefused(ctx, in, message)
		if statuses == nil {
			return nil, cmp.Or(doubt, err)
		}
		return s.report(in.Request, message, statuses, s.CheckCurrent), nil
	}
	if p := admission.Authorize(in.Request, tokens.Read); p != nil && asks(message) {
		p.Detail = "with only pay, a message must name each payment by its own UETR, and not just ask for a status: " + p.Detail
		return nil, p
	}
	x, waiting := s.exchangeOf(ctx, message, in.OnlyLogged), ctx
	x.text = data
	inTime := func() *api.Problem { return cmp.Or(view.EndedEarly(waiting), s.CheckInTime(x.due.Load())) }
	if message.Family == iso20022.StatusReport || message.Family == iso20022.Inquiry { // its payments' time runs out while it waits here
		var cancel context.CancelFunc
		ctx, cancel = view.While(ctx, inTime)
		defer cancel()
	}
	if err := x.take(ctx, message.Family); errors.Is(err, context.Canceled) {
		return nil, cmp.Or(context.Cause(ctx), err)
	} else if err != nil {
		return nil, err
	}
	if len(x.postponed) > 0 {
		s.queue(&queued{in.Request, x.text, now, x.postponed, under})
	}
	return s.report(in.Request, message, x.statuses, inTime), nil
}

func (s *Service) report(r *http.Request, message *iso20022.Message, statuses []iso20022.Status, behind func() *api.Problem) *xmlAnswer {
	if admission.Authorize(r, tokens.Read) != nil {
		for i := range statuses {
			statuses[i] = statuses[i].Discreet()
		}
	}
	report := &xmlAnswer{ContentType: MediaType, Body: message.Report(statuses, time.Now())}
	if slices.ContainsFunc(statuses, func(s iso20022.Status) bool { return !s.Final() }) && behind() != nil {
		report.Behind = "true"
	}
	return report
}

// asks reports whether a message could be used to read. Anyone can guess a position, and the statuses would then tell which
// guesses at that payment are right. A payment's own UETR is known only to those who were told of it.
func asks(m *iso20022.Message) bool {
	return m.Family == iso20022.Inquiry || !m.Family.Pays() && slices.ContainsFunc(m.Transactions, func(t iso20022.Transaction) bool {
		return t.Identified && (t.Original.UETR == ledger.Key{} || m.Family == iso20022.StatusReport && t.Entry.Kind == 0)
	})
}

// headerDelay is about the most that a header of a healthy network takes to reach a gateway.
const headerDelay = 500 * time.Millisecond

// awaitTime returns the log's time, for counting a time limit from. That is at most headerDelay too late, so nothing can be paid long
// after its limit. Too early a time would make a payment expire for good. So if it could be early by a tenth of the limit, a fresh
// nonce is sealed first, which makes both bounds as tight as the network allows: a quarter of MaxLag, unless it is failing.
func (s *Service) awaitTime(ctx context.Context) (time.Time, error) {
	for doubt := headerDelay + s.scheme.TimeLimit/10; ; doubt = max(doubt, s.MaxLag()/4) {
		if earliest, latest, known := s.Client.LogTimeRange(); known && latest.Sub(earliest) <= doubt {
			return earliest.Add(min(latest.Sub(earliest), headerDelay)), nil
		}
		if err := s.CatchUp(ctx); err != nil {
			return time.Time{}, err
		}
	}
}
