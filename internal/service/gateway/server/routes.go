package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/accesslog"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/events"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/messages"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// leastRead is the time that a read gets however short its wait, since even what the gateway knows takes a moment to tell.
const leastRead = 250 * time.Millisecond

// routes lists every call, by the scope that it needs.
func (s *Server) routes(r router) {
	pay, read, administer, public := r.with(tokens.Pay), r.with(tokens.Read), r.with(tokens.Administer), r.with("")

	post[api.Transfers](pay, "/v1/transfers", "transfer",
		"Submit transfers and wait for their results", s.Payments.Submitter(forms.Transfers))
	post[api.Resolutions](pay, "/v1/resolutions", "resolve",
		"Accept or refuse holds that are payable to you", s.Payments.Submitter(forms.Resolutions))
	post[string](pay, messages.Path, "submitMessage",
		"Submit a pacs.008, pacs.002, pacs.004, pacs.028, camt.056, camt.029 or pain.001, and get the statuses in a pacs.002", s.Messages.SubmitMessage)
	register(pay, huma.Operation{
		Method: http.MethodPost, Path: api.CatchUpPath, OperationID: "catchUp",
		Summary: "Wait for the log's present position, which tells the results of old keys from those of new ones",
	}, s.Reads.Present)

	get(read, "/v1/transfers", "findPayments", "Find the payments, sent or received, that have a reference or a UETR", s.Reads.FindPayments)
	get(read, "/v1/net-positions", "getNetPositions", "Add up what you and each other processor have paid each other in a period", s.Reads.NetPositions)
	get(read, "/v1/settlement", "getSettlement", "Read everyone's net positions for a period (the clearing authority only)", s.Reads.Settlement)
	get(read, "/v1/accounts", "listAccounts", "List your accounts, or those that are low", s.Reads.Accounts)
	get(read, "/v1/statement", "getWholeStatement", "Read a page of one statement for all your accounts", s.Reads.WholeStatement)
	get(read, "/v1/low-balances", "awaitLowBalances", "Wait for the next debits that take an account below an amount", s.Reads.LowBalances)
	get(read, "/v1/transfers/{key}", "lookUp", "Look up the result of a key, and what it names", s.Reads.LookUp)
	get(read, "/v1/transfers/{key}/receipt", "getReceipt",
		"Get the receipt of a key, which verifies offline", s.Reads.ReceiptOfKey)
	get(read, "/v1/receipts/{position}", "getReceiptAt",
		"Get the receipt of a position, such as an incoming payment's", s.Reads.ReceiptAt)
	get(read, "/v1/returns/{position}", "checkReturn", "Check whether one of your events is a true return, whatever else its sender has sent", s.Reads.CheckedReturn)
	get(read, "/v1/receipts", "getReceipts", "Get the results and receipts of many positions", s.Reads.ReceiptsAt)
	get(read, "/v1/accounts/{account}", "getBalance", "Read a balance", s.Reads.Balance)
	get(read.and(tokens.Pay), "/v1/accounts/{account}/proof", "proveBalance",
		"Log a balance, and get a proof of it that verifies offline", s.Reads.BalanceProof)
	get(read, "/v1/accounts/{account}/profile", "getProfile", "Read what an account was opened with", s.Reads.Profile)
	get(read, "/v1/balances", "getBalances", "Read several balances at one position", s.Reads.Balances)
	get(read, "/v1/position", "getPosition", "Read the sums of all your balances, and of your open holds", s.Reads.Totals)
	get(read, "/v1/participants", "listParticipants",
		"List the processors, who is suspended, and your limits; the clearing authority also gets their totals", s.Reads.Participants)
	get(read, "/v1/anchor", "getAnchor", "Read the roster that this gateway trusts, for your own verifiers", s.Reads.Anchor)
	get(read, "/v1/holds", "listHolds", "List the open holds that you have placed, or have to answer", s.Reads.Holds)
	get(read, "/v1/accounts/{account}/statement", "getStatement",
		"Read a page of a statement, with running balances", s.Reads.Statement)
	get(read, messages.StatementsPath+"{account}", "getStatementMessage",
		"Read a page of a statement as a camt.053", s.Messages.StatementMessage)
	get(read, messages.Path, "getMessage",
		"Wait for the next message to you: a pacs.008, pacs.004, camt.056 or camt.029", s.Messages.Deliver)
	get(read, "/v1/iso20022/directory", "getDirectory", "Read the currency, and the banks that payments are routed to", s.Messages.Directory)
	get(read, events.Path, "streamEvents",
		"Follow every debit, credit, hold, embargo and suspension, in order and without gaps", s.Events.Events)
	get(read, "/v1/status", "getStatus", "Describe the gateway", s.Reads.Status)

	post[api.Openings](administer, "/v1/accounts", "openAccounts", "Open accounts", s.Payments.Submitter(forms.Openings))
	post[api.Freezes](administer, "/v1/freezes", "freeze",
		"Stop or allow the debits of accounts", s.Payments.Submitter(forms.Freezes))
	post[api.Permits](administer, "/v1/permits", "permit",
		"Let one payment out of an account that you have frozen or embargoed", s.Payments.Submitter(forms.Permits))
	post[api.Closures](administer, "/v1/closures", "closeAccounts", "Close empty accounts, or reopen them", s.Payments.Submitter(forms.Closures))
	post[api.Rotation](administer, rotationsPath, "rotateKey",
		"Replace the processor's long-term key with a fresh one", s.Rotation.Rotate)
	post[api.Revocation](administer, api.RevocationsPath, "revokeToken",
		"Revoke a token at all of your gateways, from a position in the log", s.Revocation.Revoke)
	post[api.Issues](administer, "/v1/issues", "issue",
		"Create money (the clearing authority only)", s.Payments.Submitter(forms.Issues))
	post[api.Embargoes](administer, "/v1/embargoes", "embargo",
		"Freeze anyone's accounts, or lift that (the clearing authority only)", s.Payments.Submitter(forms.Embargoes))
	post[api.Redemptions](administer, "/v1/redemptions", "redeem",
		"Destroy money (the clearing authority only)", s.Payments.Submitter(forms.Redemptions))
	post[api.Amendments](administer, "/v1/amendments", "amend",
		"Log changes of the roster that the operators have approved", s.Payments.Submitter(forms.Amendments))
	register(administer, huma.Operation{
		Method: http.MethodPost, Path: "/v1/roll-calls", OperationID: "callRoll",
		Summary: "Ask every validator whether it votes, and keeps the whole log, before an amendment changes the fleet",
	}, s.Reads.CallRoll)

	get(public, "/healthz", "isAlive", "Succeed if the gateway runs", s.Reads.Alive)
	get(public, "/readyz", "isReady",
		"Succeed if the gateway is current: it has learnt its keys, is neither cut off nor held up by its disk, and is at most ten seconds behind the log", s.Reads.Ready)
}

// router registers a gateway's calls.
type router struct {
	huma.API
	server *Server
}

// group registers the calls that need one scope, or no token at all if the scope is empty.
type group struct {
	router
	scope tokens.Scope
	also  []tokens.Scope
}

func (r router) with(scope tokens.Scope) group { return group{r, scope, nil} }

// and is for a call that does what two scopes allow. Whatever logs an entry can depose the processor's writer, so a token
// that only reads must not be able to.
func (a group) and(scope tokens.Scope) group { return group{a.router, a.scope, []tokens.Scope{scope}} }

func (s *Server) handler() http.Handler {
	mux := http.NewServeMux()
	s.describe(mux)
	mux.Handle("GET /metrics", s.Metrics)
	mux.HandleFunc("GET /debug/pprof/", s.Gate.Guarded(tokens.Administer, pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", s.Gate.Guarded(tokens.Administer, pprof.Profile))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { unrouted(mux, w, r) })

	route := func(w http.ResponseWriter, r *http.Request) {
		if p := normalizeQuery(r); p != nil {
			call.Refuse(w, p)
			return
		}
		mux.ServeHTTP(w, r)
	}
	for _, path := range api.ListPaths {
		mux.HandleFunc("POST "+path, asRead(route))
	}
	admit := func(w http.ResponseWriter, r *http.Request) {
		if !s.running.TryRLock() {
			call.Refuse(w, call.ProblemOf(client.ErrClosed))
			return
		}
		defer s.running.RUnlock()
		if isPublic(r.URL.Path) {
			route(w, r)
		} else {
			s.Gate.Serve(w, r, route)
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := accesslog.Identify(w, r)
		if w = events.ForEventSource(w, r); s.AccessLog == nil || isPublic(r.URL.Path) {
			admit(w, r)
		} else {
			s.AccessLog.Serve(w, r, id, admit)
		}
	})
}

func unrouted(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	allowed := slices.DeleteFunc([]string{http.MethodGet, http.MethodHead, http.MethodPost}, func(method string) bool {
		_, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL})
		return pattern == "/"
	})
	if len(allowed) > 0 {
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		call.Refuse(w, api.Problemf(api.WrongMethod, "use %s for this path", strings.Join(allowed, " or ")))
		return
	}
	call.Refuse(w, api.Problemf(api.NoSuchCall, "there is no such call; /openapi.json lists them all"))
}

// get registers a call without a body.
func get[I, O any](a group, path, id, summary string, handle func(context.Context, *I) (*O, error)) {
	register(a, huma.Operation{Method: http.MethodGet, Path: path, OperationID: id, Summary: summary}, handle)
}

// post registers a call whose handler reads its own body, which the document describes as a Body.
func post[Body, I, O any](a group, path, id, summary string, handle func(context.Context, *I) (*O, error)) {
	op := huma.Operation{Method: http.MethodPost, Path: path, OperationID: id, Summary: summary}
	register(a, op, handle)
	a.OpenAPI().Paths[path].Post.RequestBody = &huma.RequestBody{Required: true, Content: content[Body](a.OpenAPI(), "application/json")}
}

// protect gives a call its check of the token, and its place in the document.
func (a group) protect(op *huma.Operation) {
	describeRefusals(a.OpenAPI(), op)
	if a.scope == "" {
		op.Tags, op.Security = []string{publicTag}, []map[string][]string{{}}
		return
	}
	needed := []string{string(a.scope)}
	for _, scope := range a.also {
		needed = append(needed, string(scope))
	}
	op.Tags, op.Security = []string{string(a.scope)}, []map[string][]string{{"token": needed}}
	op.Middlewares = huma.Middlewares{func(ctx huma.Context, next func(huma.Context)) {
		r, w := humago.Unwrap(ctx)
		p := a.server.Gate.Authorize(r, a.scope)
		for _, scope := range a.also {
			p = cmp.Or(p, a.server.Gate.Authorize(r, scope))
		}
		if onlyReads := a.scope == tokens.Read && a.also == nil; p == nil && !onlyReads && op.Path != api.RevocationsPath { // which refuses the token first
			p = a.server.View.RefusesWork(needOf(op.Path))
		}
		if p != nil {
			call.Refuse(w, p)
			return
		}
		next(ctx)
	}}
}

// register applies the call's Deadline, if it has one, and makes sure that every error is a problem.
func register[I, O any](a group, op huma.Operation, handle func(context.Context, *I) (*O, error)) {
	a.protect(&op)
	huma.Register(a.API, op, func(ctx context.Context, in *I) (*O, error) {
		if d, ok := any(in).(interface{ MaxWait() string }); ok {
			wait, err := api.HoldFor(d.MaxWait())
			if err != nil {
				return nil, err
			}
			if _, polls := any(in).(interface{ Polls() }); op.Method == http.MethodGet && !polls {
				wait = max(wait, leastRead)
			}
			var cancel context.CancelFunc
			ctx, cancel = a.server.View.WhileAble(ctx, wait, needOf(op.Path))
			defer cancel()
		}
		out, err := handle(ctx, in)
		if err == nil {
			return out, nil
		}
		p := call.ProblemOf(err)
		if p.Status == http.StatusServiceUnavailable { // then waiting may not mend it
			p = cmp.Or(a.server.View.WrongKey(), p)
		}
		if p.Code == api.Unavailable {
			p = a.server.View.WhyUnavailable(ctx, p)
		}
		return nil, a.server.View.NoteBehind(admission.Refusing(ctx, p))
	})
}

const rotationsPath = "/v1/rotations"

func needOf(path string) view.Need {
	switch path {
	case rotationsPath: // only this gateway has the next key
		return view.NeedsKey
	case messages.Path:
		return view.NeedsPresent
	}
	return view.NeedsLog
}

// The framework has only globals for these. Its own errors, here, are all about parameters.
func init() {
	huma.DefaultArrayNullable = false
	huma.NewError = func(status int, message string, details ...error) huma.StatusError {
		for _, detail := range details {
			if d := (*huma.ErrorDetail)(nil); errors.As(detail, &d) {
				_, name, _ := strings.Cut(d.Location, ".")
				return api.Problemf(api.InvalidParameter,
					"%s; /openapi.json describes the parameters", d.Message).At(name)
			}
		}
		if status < http.StatusInternalServerError {
			return api.Problemf(api.InvalidParameter, "%s", message)
		}
		return api.Problemf(api.Internal, "%s", message)
	}
}

// isPublic reports whether a path needs no token. Those say nothing of any payment.
func isPublic(path string) bool {
	return path == "/healthz" || path == "/readyz" || path == "/metrics" || strings.HasPrefix(path, "/openapi")
}
