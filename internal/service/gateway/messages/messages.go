package messages

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/accesslog"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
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

type messageInput struct{ call.Upload }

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

// parse reads a message in its token's turn. A large one takes a core for many milliseconds, and a token may have hundreds
// under way, so each token gets only half of the cores. Time limits run from the turn, and not from the call.
// A message that is refused may come with its error, for recallRefused.
func (s *Service) parse(ctx context.Context, who *admission.Share, data []byte, now time.Time) (*iso20022.Message, error) {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	began := time.Now()
	if p := who.Await(overtime, admission.Parsers, 1); p != nil {
		if errors.Is(overtime.Err(), context.Canceled) {
			return nil, overtime.Err()
		}
		return nil, p
	}
	defer who.GiveBack(admission.Parsers, 1)
	message, fault := s.scheme.Read(data, now.Add(time.Since(began)))
	if fault != nil {
		return s.scheme.Identify(data, now, fault), api.Problemf(api.InvalidMessage, "%s", fault.Reason).At(fault.Path)
	}
	return message, nil
}

func readMessage(body io.Reader) ([]byte, *api.Problem) {
	data, err := io.ReadAll(io.LimitReader(body, iso20022.MaxBytes+1))
	if len(data) > iso20022.MaxBytes {
		return nil, api.Problemf(api.TooLarge, "a message has at most %d bytes; split it", iso20022.MaxBytes)
	}
	if err != nil {
		return nil, api.Problemf(api.BodyTimeout, "the message did not arrive whole; send it again")
	}
	return data, nil
}

// SubmitMessage answers with the status of each transaction, once all are final or the wait has run out.
func (s *Service) SubmitMessage(ctx context.Context, in *messageInput) (*xmlAnswer, error) {
	data, p := admission.Receive(ctx, &in.Upload, readMessage)
	if p != nil {
		return nil, p
	}
	who, size := admission.ShareOf(in.Request), int64(len(data))
	if p := who.Take(admission.MessageBytes, size); p != nil {
		return nil, p
	}
	defer who.GiveBack(admission.MessageBytes, size)
	now, err := s.awaitMessageTime(ctx, who, data) // holds lapse by the log's clock, and not by this machine's
	if err != nil {
		return nil, err
	}
	message, err := s.parse(ctx, who, data, now)
	if err != nil {
		if statuses := s.recallRefused(in.Request, message); statuses != nil {
			return s.report(message, statuses), nil
		}
		return nil, err
	}
	if p := admission.Authorize(in.Request, tokens.Read); p != nil && asks(message) {
		p.Detail = "with only pay, a message must name each payment by its own UETR, and not just ask for a status: " + p.Detail
		return nil, p
	}
	if message.Family == iso20022.StatusReport || message.Family == iso20022.Inquiry { // its payments' time runs out while it waits here
		var cancel context.CancelFunc
		ctx, cancel = s.WhileCurrent(ctx)
		defer cancel()
	}
	x := s.exchangeOf(ctx, message)
	if err := x.take(ctx, message.Family); errors.Is(err, context.Canceled) {
		return nil, cmp.Or(context.Cause(ctx), err)
	} else if err != nil {
		return nil, err
	}
	if x.tooFarBehind {
		s.queue(in.Request, data, now, x.statuses)
	}
	return s.report(message, x.statuses), nil
}

func (s *Service) report(message *iso20022.Message, statuses []iso20022.Status) *xmlAnswer {
	report := &xmlAnswer{ContentType: MediaType, Body: message.Report(statuses, time.Now())}
	if slices.ContainsFunc(statuses, func(s iso20022.Status) bool { return !s.Final() }) && s.CheckCurrent() != nil {
		report.Behind = "true"
	}
	return report
}

// recallRefused returns the statuses of a refused message if the log has any of its transactions. It submits nothing, and waits
// only for a moment, since a refusal says nothing of them.
func (s *Service) recallRefused(r *http.Request, m *iso20022.Message) []iso20022.Status {
	if m == nil || asks(m) && admission.Authorize(r, tokens.Read) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), s.MaxLag()/5)
	defer cancel()
	ctx = call.Begin(ctx) // so it gets no overtime
	x := s.exchangeOf(ctx, m)
	logged := func(s iso20022.Status) bool {
		return s.Position != 0 && (s.Final() || m.Family != iso20022.StatusReport)
	}
	if x.take(ctx, m.Family) != nil || !slices.ContainsFunc(x.statuses, logged) {
		return nil
	}
	return x.statuses
}

// asks reports whether a message could be used to read. Anyone can guess a position, and the statuses would then tell which
// guesses at that payment are right. A payment's own UETR is known only to those who were told of it.
func asks(m *iso20022.Message) bool {
	return m.Family == iso20022.Inquiry || !m.Family.Pays() && slices.ContainsFunc(m.Transactions, func(t iso20022.Transaction) bool {
		return t.Identified && (t.Original.UETR == ledger.Key{} || m.Family == iso20022.StatusReport && t.Entry.Kind == 0)
	})
}

// exchange is one message on its way. Its methods return an error only if nothing has been submitted. After that, whatever
// goes wrong leaves a status pending, and the sender asks again.
type exchange struct {
	*Service
	tooFarBehind bool // see mayEncrypt

	transactions []iso20022.Transaction
	statuses     []iso20022.Status
	outcomes     []outcome // of payments and returns
	caughtUp     func() error
}

func (s *Service) exchangeOf(ctx context.Context, m *iso20022.Message) *exchange {
	x := &exchange{
		Service: s, transactions: m.Transactions, statuses: make([]iso20022.Status, len(m.Transactions)),
		outcomes: make([]outcome, len(m.Transactions)), caughtUp: sync.OnceValue(func() error { return s.CatchUp(ctx) }),
	}
	for i, t := range x.transactions {
		if !t.Identified {
			x.statuses[i] = iso20022.Rejection(t.Fault)
		}
	}
	return x
}

func (x *exchange) take(ctx context.Context, family iso20022.Family) error {
	return map[iso20022.Family]func(context.Context) error{
		iso20022.CreditTransfer: x.pay, iso20022.StatusReport: x.answer, iso20022.PaymentReturn: x.giveBack,
		iso20022.Initiation: x.pay, iso20022.Inquiry: x.inquire, iso20022.Recall: x.notify, iso20022.Resolution: x.notify,
	}[family](ctx)
}

// blame gives a transaction a fault, unless it has its own.
func (x *exchange) blame(i int, code, reason string) {
	x.transactions[i].Fault = cmp.Or(x.transactions[i].Fault, &iso20022.Fault{Code: code, Reason: reason})
}

func (x *exchange) reject(i int, code, reason string) {
	x.blame(i, code, reason)
	x.statuses[i] = iso20022.Rejection(x.transactions[i].Fault)
}

// open yields the transactions that have no final status yet.
func (x *exchange) open(yield func(int, *iso20022.Transaction) bool) {
	for i := range x.transactions {
		if !x.statuses[i].Final() && !yield(i, &x.transactions[i]) {
			return
		}
	}
}

// pay logs each payment's hold, and waits for its end. A payment with both a UETR and a TxId takes the keys of both or
// neither, in one chain, so that a second payment can reuse neither.
func (x *exchange) pay(ctx context.Context) error {
	var sound []int
	for i, t := range x.open {
		reject := x.reject
		if isRouted(t) { // a copy may have been paid by another directory, so the log is asked first
			reject = x.blame
		}
		switch e := &t.Entry; {
		case e.From.Processor != x.Processor:
			reject(i, iso20022.Forbidden, x.Foreign(e.From).Detail)
		case e.From == e.To:
			reject(i, iso20022.WrongAccount, "the debtor's and the creditor's account are the same")
		case t.Fault == nil:
			sound = append(sound, i)
		}
	}
	overtime, deadline, cancel := x.Overtime(ctx)
	defer cancel()
	if err := x.submit(ctx, overtime, deadline, sound); err != nil {
		return err
	}
	x.awaitEnds(ctx)
	return nil
}

func isRouted(t *iso20022.Transaction) bool { return t.FromRouted || t.ToRouted }

// submit logs the sound transactions, and gives all their statuses.
func (x *exchange) submit(ctx, overtime context.Context, deadline time.Time, sound []int) error {
	err := x.log(overtime, x.submittable(ctx, overtime, sound), func(entries []ledger.Entry) ([]client.Result, error) {
		return x.payments.CommitBy(overtime, deadline, entries)
	})
	if err == nil {
		x.noteAll(ctx)
	}
	return err
}

// lookUpFaulty rejects each transaction that has a fault, unless its key is logged. An earlier release may have taken it, or
// a copy under another header, and it then gets the result that it would have got if it had been submitted.
func (x *exchange) lookUpFaulty(ctx context.Context) {
	overtime, _, cancel := x.Overtime(ctx)
	defer cancel()
	var faulty []int
	for i, t := range x.open {
		if t.Fault != nil && (t.Entry.From != t.Entry.To || isRouted(t)) { // a return has no accounts until its payment is found
			faulty = append(faulty, i)
		}
	}
	// After any error they stay pending.
	if faulty, _ = x.recall(overtime, faulty); len(faulty) == 0 || x.CatchUp(overtime) != nil {
		return
	}
	faulty, _ = x.recall(overtime, faulty)
	for _, i := range faulty {
		x.statuses[i] = iso20022.Rejection(x.transactions[i].Fault)
	}
}

// noteAll gives each transaction the status of its outcome. It goes through them in turn, so a message
// has one question of its own at the validators, however large it is. More would be refused once the client had too many.
func (x *exchange) noteAll(ctx context.Context) {
	x.lookUpFaulty(ctx)
	var rejected []uint64 // where copies are logged that only validators can show, in the order in which they are needed
	for _, r := range x.outcomes {
		if r.Status == client.Conflict && r.Position != 0 && !r.Outcome.Succeeded() {
			rejected = append(rejected, r.Position)
		}
	}
	for i := range x.open {
		if len(rejected) > 0 && rejected[0] == x.outcomes[i].Position {
			rejected = rejected[1:]
		}
		if o := x.outcomes[i]; o.lookAlike {
			x.statuses[i] = iso20022.Undecided(fmt.Sprintf("a transaction with these accounts, this amount and this reference is logged just after "+
				"position %d, under a memo key that this gateway lacks, so it cannot tell whether this one is logged too. ", o.Position), giveFormerKey)
		} else {
			x.note(ctx, i, o.Result, rejected...)
		}
	}
}

// loggedAs returns the entry that a result belongs to. A rejected or forgotten one is not in the history, and costs a question to a validator. One
// after another, those of a large message would outlast any wait, so the next positions are read meanwhile, and all are kept for a retry.
func (x *exchange) loggedAs(ctx context.Context, result client.Result, next []uint64) (entry ledger.Entry, known bool) {
	if result.Outcome.Succeeded() {
		// A result comes before its event. Validators get only a moment to say what it was, but the sender has time.
		if entry, known = x.Contents(ctx, result); !known && x.History.Await(ctx, result.Position) == nil {
			entry, known = x.Contents(ctx, result)
		}
		if known {
			return entry, true
		}
	}
	logged, err := x.Client.EntryAt(ctx, result.Position, next...)
	return logged.Entry, err == nil
}

// persist repeats a search that fails, until the sender's wait ends or no validator has the entry. The history may be unreadable for a while.
func persist[T any](ctx context.Context, search func() (T, error)) (T, error) {
	for {
		found, err := search()
		if err == nil || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrClosed) {
			return found, err
		}
		select {
		case <-time.After(view.RecheckEvery):
		case <-ctx.Done():
			return found, err
		}
	}
}

// note gives a payment or a return the status of its result.
//
// One that is sent again always meets a conflict, since its memo has a fresh nonce, and its hold may be counted from another
// moment. The digest in the logged memo then tells whether it is the same transaction.
func (x *exchange) note(ctx context.Context, i int, result client.Result, next ...uint64) {
	t := &x.transactions[i]
	logged := t.Entry
	if result.Status == client.Conflict && result.Position != 0 {
		result.Status = client.Committed
		var known bool
		if logged, known = x.loggedAs(ctx, result, next); !known {
			return
		}
		sent := t.Entry
		sent.Key, sent.Memo, sent.HoldUntil, sent.Deadline = logged.Key, logged.Memo, logged.HoldUntil, logged.Deadline
		if t.FromRouted {
			sent.From = logged.From
		}
		if t.ToRouted {
			sent.To = logged.To
		}
		details, read := x.decrypt(&logged, x.Processor, logged.To.Processor)
		if !sent.Equal(&logged) || logged.Memo == "" || read && details.Digest != t.Details.Digest {
			result.Status = client.Conflict
		} else if !read {
			x.noteUnread(ctx, i, result)
			return
		}
	}
	switch {
	case result.Status == client.Conflict:
		x.reject(i, iso20022.Duplicate, "this identifier names another transaction")
	case result.Status != client.Committed:
	case logged.Deadline == iso20022.Void:
		x.statuses[i] = iso20022.TooEarly()
	default:
		x.statuses[i] = iso20022.StatusOf(result.Position, result.Outcome, result.Time, iso20022.Details{})
	}
}

const giveFormerKey = "Sending the same again will not help, unless the gateway gets that memo's key with --former-key-file."

// noteUnread is for a transaction that may or may not be the one that is logged under its key. If that was not paid, this
// one is rejected either way, since the key is spent, and only the reason is in doubt. Otherwise no final status is sure.
func (x *exchange) noteUnread(ctx context.Context, i int, logged client.Result) {
	end, err := x.paidAt(ctx, &iso20022.Payment{Logged: ledger.Logged{Position: logged.Position, Outcome: logged.Outcome}})
	reason := fmt.Sprintf("this identifier is logged at position %d, with a memo that this gateway's keys cannot read, "+
		"so it cannot tell whether that is the same transaction; ", logged.Position)
	if err != nil || end.Position == 0 || end.Outcome == ledger.Posted {
		x.statuses[i] = iso20022.Undecided(reason+"look that position up. ", giveFormerKey)
	} else {
		x.statuses[i] = iso20022.Unpaid(logged.Position, fmt.Sprintf("%sneither is paid, since that one is %s", reason, end.Outcome))
	}
}

// answer accepts or refuses each hold that is still open. The status that it gives is the payment's, however that came
// about, so a payee that is too late, or contradicts itself, learns the truth.
func (x *exchange) answer(ctx context.Context) error {
	var answering, undecided []int
	payers := map[int]ledger.ProcessorID{}
	overtime, deadline, cancel := x.Overtime(ctx)
	defer cancel()
	for i, t := range x.open {
		if err := call.SearchEnded(overtime); err != nil {
			return err
		}
		payment := x.original(ctx, i, x.findOriginal)
		if payment == nil {
			continue
		}
		x.statuses[i], payers[i] = iso20022.StatusOf(payment.Position, payment.Outcome, payment.Time, iso20022.Details{}), payment.Processor
		_, _ = x.lookForEnd(ctx, i, 0) // if that fails, the log itself tells that the hold has ended
		if t.Fault == nil {
			t.Fault = t.Answering(&x.scheme, payment)
		}
		if t.Fault != nil && !x.statuses[i].Final() { // another gateway may have taken this very answer
			if err := x.caughtUp(); err != nil {
				continue
			}
			if _, err := x.lookForEnd(ctx, i, 0); err != nil {
				continue
			}
		}
		switch {
		case t.Fault != nil && !x.statuses[i].Final():
			x.statuses[i] = iso20022.Rejection(t.Fault)
		case x.statuses[i].Final() || t.Entry.Kind == 0:
			undecided = append(undecided, i)
		default:
			if t.Entry.Kind == ledger.Accept && x.misdirected(payment) {
				t.Entry.Kind, t.Details = ledger.Refuse, iso20022.Undeclared()
			}
			answering = append(answering, i)
		}
	}
	answering = x.withoutContradictions(answering)
	if len(answering) > 0 && !x.mayEncrypt(ctx) {
		return nil
	}
	// An answer can fail and leave its hold open, as it does while a party is suspended. Its key is then spent, so an answer
	// that comes after that takes the next.
	began := x.Client.Progress().Position
	for attempt := uint64(0); len(answering) > 0; attempt++ {
		entries := make([]ledger.Entry, len(answering))
		for n, i := range answering {
			t := &x.transactions[i]
			entries[n] = x.answerEntry(t.Entry.Kind, x.statuses[i].Position, payers[i], &t.Details, attempt)
		}
		results, err := x.payments.CommitBy(overtime, deadline, entries)
		if err != nil && attempt == 0 {
			return err
		}
		var again []int
		for n, r := range results {
			switch {
			case r.Position == 0 || r.Outcome.Succeeded() || r.Outcome == ledger.UnknownHold:
			case r.Position <= began:
				again = append(again, answering[n])
			default:
				undecided = append(undecided, answering[n])
			}
		}
		answering = again
	}
	x.awaitEnds(ctx, undecided...)
	return nil
}

// withoutContradictions rejects the answers to any hold that is both accepted and refused, and returns the others.
func (x *exchange) withoutContradictions(answering []int) []int {
	kinds, contradicted := map[uint64]ledger.Kind{}, map[uint64]bool{}
	for _, i := range answering {
		hold, kind := x.statuses[i].Position, x.transactions[i].Entry.Kind
		if earlier, again := kinds[hold]; again && earlier != kind {
			contradicted[hold] = true
		}
		kinds[hold] = kind
	}
	return slices.DeleteFunc(answering, func(i int) bool {
		if !contradicted[x.statuses[i].Position] {
			return false
		}
		x.statuses[i] = iso20022.Contradiction()
		return true
	})
}

// answerEntry has the same key for every copy of an answer, so that repeating one adds nothing to the log.
func (s *Service) answerEntry(kind ledger.Kind, hold uint64, payer ledger.ProcessorID, details *iso20022.Details, attempt uint64) ledger.Entry {
	e := ledger.Entry{Kind: kind, Resolves: hold}
	sum := canon.Sum("answer", e.Append(nil), binary.BigEndian.AppendUint64(nil, attempt))
	sum[6] &= 0x0f // so that it is never taken for a key with a date
	if e.Key = ledger.Key(sum[:]); kind == ledger.Refuse || !details.Empty() {
		s.encrypt(&e, payer, details)
	}
	return e
}

type finder func(context.Context, *iso20022.Original) (*iso20022.Payment, error)

// original returns the payment that a transaction names. If it returns nil, the transaction is rejected or stays pending.
func (x *exchange) original(ctx context.Context, i int, search finder) *iso20022.Payment {
	o := &x.transactions[i].Original
	find := func() (*iso20022.Payment, error) { return search(ctx, o) }
	payment, err := persist(ctx, find)
	if payment == nil && err == nil { // another gateway may have delivered what this one has not heard of yet
		if err = x.caughtUp(); err == nil {
			payment, err = persist(ctx, find)
		}
	}
	switch {
	case err != nil || payment != nil && o.FitsDetails(payment):
		return payment
	case payment != nil && payment.Unread: // this very transaction may have taken effect while the memo could be read
		x.statuses[i] = iso20022.Undecided(fmt.Sprintf("the payment at position %d has a memo that this gateway's keys cannot read, so "+
			"it cannot compare what is said of it here; name the payment by only its UETR. ", payment.Position), giveFormerKey)
	default:
		x.reject(i, iso20022.NoOriginal, "no payment to this processor, or from it for a recall, fits all that is said of it here")
	}
	return nil
}

// lookForEnd gives a transaction the status of its hold's end, if that lies after a position. It returns how far it looked.
func (x *exchange) lookForEnd(ctx context.Context, i int, after uint64) (through uint64, err error) {
	hold := x.statuses[i].Position
	if x.statuses[i].Final() {
		return math.MaxUint64, nil
	}
	end, through, err := x.End(ctx, hold, after)
	if end.Position == 0 {
		return through, err
	}
	answer, _ := x.decrypt(&end.Entry, end.Hold.To.Processor, end.Hold.From.Processor)
	x.statuses[i] = iso20022.StatusOf(hold, end.Outcome, end.Time, answer)
	if paid := end.Hold.Settled(&end.Entry); paid < end.Hold.Amount {
		x.statuses[i] = x.statuses[i].InPart(paid, end.Hold.Amount)
	}
	return math.MaxUint64, nil
}

// awaitEnds waits until the hold of every transaction has ended, apart from some.
func (x *exchange) awaitEnds(ctx context.Context, except ...int) {
	overtime, _, cancel := x.Overtime(ctx)
	defer cancel()
	for after := uint64(0); ; {
		through, failed := uint64(math.MaxUint64), false
		for i := range x.open {
			if overtime.Err() != nil {
				return
			}
			if x.statuses[i].Position != 0 && !slices.Contains(except, i) {
				looked, err := x.lookForEnd(ctx, i, after)
				through, failed = min(through, looked), failed || err != nil
			}
		}
		if failed { // the history has what it could not read, so Await would return at once
			select {
			case <-time.After(view.RecheckEvery):
			case <-ctx.Done():
			}
		}
		if through == math.MaxUint64 || ctx.Err() != nil || x.History.Await(ctx, through+1) != nil {
			return
		}
		after = through
	}
}

// giveBack logs each return. Those of one payment take turns, as they would if they came in separate messages.
func (x *exchange) giveBack(ctx context.Context) error {
	var sound []int
	overtime, deadline, cancel := x.Overtime(ctx)
	defer cancel()
	for i, t := range x.open {
		if err := call.SearchEnded(overtime); err != nil {
			return err
		}
		payment := x.original(ctx, i, x.findOriginal)
		if payment == nil {
			continue
		}
		paid, err := x.paidAt(ctx, payment)
		if err != nil {
			continue
		}
		// A rejection that is not logged must stay true, since another copy of the return may come after the acceptance.
		if paid.Position == 0 && t.Entry.Amount <= payment.Amount && t.Fault == nil {
			x.statuses[i] = iso20022.Undecided("its payment is still a hold; send this again once that has been accepted")
			if _, dated := payment.Key.Date(); dated && payment.Position <= x.History.Floor() {
				x.statuses[i] = iso20022.Undecided("its payment is a hold with a dated key, from before this gateway's horizon; " +
					"return it in JSON, by the position of its acceptance, or at a gateway that has no horizon")
			}
			continue
		}
		if _, isPaid := client.PaymentOf(&paid); !isPaid {
			x.reject(i, iso20022.NotReturnable, client.ErrNotReturnable.Error())
			continue
		}
		e := &t.Entry
		e.From, e.To, e.Returns, e.Reference = payment.To, payment.From, paid.Position, client.StorableReference(payment.Reference)
		if t.Fault == nil {
			sound = append(sound, i)
		}
	}
	byPayment := map[uint64][]int{}
	for _, i := range x.submittable(ctx, overtime, sound) {
		payment := x.transactions[i].Entry.Returns
		byPayment[payment] = append(byPayment[payment], i)
	}
	commit := func(chain []ledger.Entry) ([]client.Result, error) {
		if err := accesslog.Submitting(overtime, chain...); err != nil {
			return nil, err
		}
		return x.payments.Returns(deadline).Commit(overtime, chain...)
	}
	var returning sync.WaitGroup
	for _, indexes := range byPayment {
		returning.Go(func() {
			for _, i := range indexes {
				if call.BrokenOff(ctx) != nil {
					return
				}
				if err := x.log(overtime, []int{i}, commit); errors.Is(err, client.ErrNotReturnable) {
					x.reject(i, iso20022.NotReturnable, err.Error())
				}
			}
		})
	}
	returning.Wait()
	x.noteAll(ctx)
	return nil
}

// paidAt returns the event that ended a payment: its own, unless it is a hold. That of an open hold is zero.
func (x *exchange) paidAt(ctx context.Context, payment *iso20022.Payment) (history.Event, error) {
	if payment.Outcome != ledger.Held {
		return payment.Logged, nil
	}
	find := func() (history.Event, error) {
		end, _, err := x.End(ctx, payment.Position, 0)
		return end, err
	}
	end, err := persist(ctx, find)
	if end.Position == 0 && err == nil {
		if err = x.caughtUp(); err == nil {
			end, err = persist(ctx, find)
		}
	}
	return end, err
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
