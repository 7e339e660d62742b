package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

// routes lists every call, by the scope that it needs.
func (g *gateway) routes(r router) {
	pay, read, administer, public := r.with(tokens.Pay), r.with(tokens.Read), r.with(tokens.Administer), r.with("")

	post[api.Transfers](pay, "/v1/transfers", "transfer",
		"Submit transfers and wait for their results", g.submitter(transferForm))
	post[api.Resolutions](pay, "/v1/resolutions", "resolve",
		"Accept or refuse holds that are payable to you", g.submitter(resolutionForm))
	post[string](pay, messagesPath, "submitMessage",
		"Submit a pacs.008, pacs.002 or pacs.004, and get the final statuses in a pacs.002", g.submitMessage)

	get(read, "/v1/transfers/{key}", "lookUp", "Look up the result of a key, and what it names", g.lookUp)
	get(read, "/v1/transfers/{key}/receipt", "getReceipt",
		"Get the receipt of a key, which verifies offline", g.receiptOfKey)
	get(read, "/v1/receipts/{position}", "getReceiptAt",
		"Get the receipt of a position, such as an incoming payment's", g.receiptAt)
	get(read, "/v1/accounts/{account}", "getBalance", "Read a balance", g.balance)
	get(read.and(tokens.Pay), "/v1/accounts/{account}/proof", "proveBalance",
		"Log a balance, and get a proof of it that verifies offline", g.balanceProof)
	get(read, "/v1/accounts/{account}/profile", "getProfile", "Read what an account was opened with", g.profile)
	get(read, "/v1/balances", "getBalances", "Read several balances at one position", g.balances)
	get(read, "/v1/position", "getPosition", "Read the sums of all your balances, and of your open holds", g.totals)
	get(read, "/v1/holds", "listHolds", "List the open holds that you have placed, or have to answer", g.holds)
	get(read, "/v1/accounts/{account}/statement", "getStatement",
		"Read a page of a statement, with running balances", g.statement)
	get(read, statementsPath+"{account}", "getStatementMessage",
		"Read a page of a statement as a camt.053", g.statementMessage)
	get(read, messagesPath, "getMessage",
		"Wait for the next payment or return to you, as a pacs.008 or pacs.004", g.deliver)
	get(read, "/v1/events", "streamEvents",
		"Follow every debit, credit and hold, in order and without gaps", g.events)
	get(read, "/v1/status", "getStatus", "Describe the gateway", g.status)

	post[api.Openings](administer, "/v1/accounts", "openAccounts", "Open accounts", g.submitter(openingForm))
	post[api.Freezes](administer, "/v1/freezes", "freeze",
		"Stop or allow the debits of accounts", g.submitter(freezeForm))
	post[api.Rotation](administer, "/v1/rotations", "rotateKey",
		"Replace the processor's long-term key with a fresh one", g.rotate)
	post[api.Issues](administer, "/v1/issues", "issue",
		"Create money (the clearing authority only)", g.submitter(issueForm))
	post[api.Embargoes](administer, "/v1/embargoes", "embargo",
		"Freeze anyone's accounts, or lift that (the clearing authority only)", g.submitter(embargoForm))
	post[api.Redemptions](administer, "/v1/redemptions", "redeem",
		"Destroy money (the clearing authority only)", g.submitter(redemptionForm))
	post[api.Amendments](administer, "/v1/amendments", "amend",
		"Log changes of the roster that the operators have approved", g.submitter(amendmentForm))
	register(administer, huma.Operation{
		Method: http.MethodPost, Path: "/v1/roll-calls", OperationID: "callRoll",
		Summary: "Ask every validator whether it votes, and keeps the whole log, before an amendment changes the fleet",
	}, g.callRoll)

	get(public, "/healthz", "isAlive", "Succeed if the gateway runs", g.alive)
	get(public, "/readyz", "isReady",
		"Succeed if the gateway is current: it has learnt its keys, and is at most ten seconds behind the log", g.ready)
}

// router registers a gateway's calls.
type router struct {
	huma.API
	gateway *gateway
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

func (g *gateway) handler() http.Handler {
	mux := http.NewServeMux()
	g.describe(mux)
	mux.Handle("GET /metrics", g.metrics.handler)
	mux.HandleFunc("GET /debug/pprof/", g.guarded(tokens.Administer, pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", g.guarded(tokens.Administer, pprof.Profile))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { unrouted(mux, w, r) })

	route := func(w http.ResponseWriter, r *http.Request) {
		if p := normalizeQuery(r); p != nil {
			refuse(w, p)
			return
		}
		mux.ServeHTTP(w, r)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.running.TryRLock() {
			refuse(w, problemOf(client.ErrClosed))
			return
		}
		defer g.running.RUnlock()
		if isPublic(r.URL.Path) {
			route(w, r)
		} else {
			g.callers.serve(w, r, route)
		}
	})
}

func unrouted(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			w.Header().Set("Allow", method)
			refuse(w, api.Problemf(api.WrongMethod, "use %s for this path", method))
			return
		}
	}
	refuse(w, api.Problemf(api.NoSuchCall, "there is no such call; /openapi.json lists them all"))
}

// refuse writes a problem from outside a call's handler.
func refuse(w http.ResponseWriter, p *api.Problem) {
	maps.Copy(w.Header(), p.GetHeaders())
	w.Header().Set("Content-Type", p.ContentType(""))
	w.WriteHeader(p.Status)
	_ = writeJSON(w, p) // a problem always encodes
}

func writeJSON(w io.Writer, value any) error {
	text, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true)) // a problem may quote the request
	if err == nil {
		_, _ = w.Write(append(text, '\n')) // if the caller has gone, there is nobody to tell
	}
	return err
}

// problemOf turns any error of a handler into a problem.
func problemOf(err error) *api.Problem {
	p := horizonProblem(err)
	switch {
	case p != nil, errors.As(err, &p):
		return p
	case errors.Is(err, history.ErrRebuilding):
		return api.Problemf(api.Learning,
			"part of the gateway's folder is damaged, and is being rebuilt from the log; ask again shortly")
	case errors.Is(err, client.ErrOverloaded):
		return api.Problemf(api.Overloaded,
			"too much is pending, and none of this request was submitted; send it again shortly")
	case errors.Is(err, client.ErrForeignAccount):
		return api.Problemf(api.ForeignAccount, "%v", err).At("account")
	case errors.Is(err, client.ErrNotReturnable):
		return api.Problemf(api.NotReturnable, "%v", err)
	case errors.Is(err, client.ErrInvalid):
		return api.Problemf(api.InvalidParameter, "%v", err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, client.ErrFeedStuck):
		return api.Problemf(api.Unavailable,
			"no verified answer came in time, because this gateway is behind, or the log is stalled or has not reached "+
				"that position; ask again, or ask another")
	case errors.Is(err, context.Canceled), errors.Is(err, client.ErrClosed):
		return api.Problemf(api.Unavailable, "the gateway is stopping; ask again, or ask another")
	case errors.Is(err, client.ErrUnavailable):
		return api.Problemf(api.Unavailable, "%v; ask again later", err)
	}
	return api.Problemf(api.Internal, "%v; the same request is safe to send again", err)
}

// answer is a handler's JSON body.
type answer[T any] struct{ Body T }

// Deadline is the parameter of every call that may have to wait.
type Deadline struct {
	Wait string `query:"wait" default:"10s" doc:"How long to wait at most, such as 500ms or 30s; up to 2m."`
}

const maxWait = 2 * time.Minute

func (d *Deadline) limit() string { return d.Wait }

// get registers a call without a body.
func get[I, O any](a group, path, id, summary string, handle func(context.Context, *I) (*O, error)) {
	register(a, huma.Operation{Method: http.MethodGet, Path: path, OperationID: id, Summary: summary}, handle)
}

// post registers a call whose handler reads its own body, which the document describes as a Body.
func post[Body, O any](a group, path, id, summary string, handle func(context.Context, *upload) (*O, error)) {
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
		p := a.gateway.authorize(r, a.scope)
		for _, scope := range a.also {
			p = cmp.Or(p, a.gateway.authorize(r, scope))
		}
		if onlyReads := a.scope == tokens.Read && a.also == nil; p == nil && !onlyReads {
			p = a.gateway.wrongKey()
		}
		if p != nil {
			refuse(w, p)
			return
		}
		next(ctx)
	}}
}

// register applies the call's Deadline, if it has one, and makes sure that every error is a problem.
func register[I, O any](a group, op huma.Operation, handle func(context.Context, *I) (*O, error)) {
	a.protect(&op)
	huma.Register(a.API, op, func(ctx context.Context, in *I) (*O, error) {
		if d, ok := any(in).(interface{ limit() string }); ok {
			wait, err := time.ParseDuration(d.limit())
			if err != nil || wait < 0 || wait > maxWait {
				return nil, api.Problemf(api.InvalidParameter,
					"give a time from 0s to 2m, such as 500ms or 30s").At("wait")
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, wait)
			defer cancel()
			ctx, cancel = a.gateway.keyGood.bound(ctx)
			defer cancel()
		}
		out, err := handle(ctx, in)
		if err == nil {
			return out, nil
		}
		p := problemOf(err)
		if p.Status == http.StatusServiceUnavailable { // then waiting may not mend it
			p = cmp.Or(a.gateway.wrongKey(), p)
		}
		return nil, a.gateway.noteBehind(p)
	})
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
