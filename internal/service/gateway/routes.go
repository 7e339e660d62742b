package gateway

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/pprof"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

const overview = `One processor's way to the ledger. Give every transfer a key of your own, and send it until the answer is
committed or conflict: a key is logged once, however often and through whichever gateway it is sent, and always
gets its first outcome. Errors are RFC 9457 problems with a stable code. After 429 and 503, wait for Retry-After
and send the same again.`

// routes lists every call. The OpenAPI document is made from this list and the handlers' types.
func (g *gateway) routes(a huma.API) {
	post[api.Transfers](a, "/v1/transfers", "transfer", "Submit transfers and wait for their results", g.submitter(transferForm))
	get(a, "/v1/transfers/{key}", "lookUp", "Look up the result of a key", g.lookUp)
	get(a, "/v1/transfers/{key}/receipt", "getReceipt", "Get the receipt of a key, which verifies offline", g.receiptOfKey)
	get(a, "/v1/receipts/{position}", "getReceiptAt", "Get the receipt of a position, such as an incoming payment's", g.receiptAt)
	post[api.Openings](a, "/v1/accounts", "openAccounts", "Open accounts", g.submitter(openingForm))
	get(a, "/v1/accounts/{account}", "getBalance", "Read a balance", g.balance)
	get(a, "/v1/accounts/{account}/profile", "getProfile", "Read what an account was opened with", g.profile)
	get(a, "/v1/balances", "getBalances", "Read several balances at one position", g.balances)
	get(a, "/v1/accounts/{account}/statement", "getStatement", "Read a page of a statement, with running balances", g.statement)
	get(a, "/v1/events", "streamEvents", "Follow every debit and credit, in order and without gaps", g.events)
	post[api.Rotation](a, "/v1/rotations", "rotateKey", "Replace the processor's long-term key with a fresh one", g.rotate)
	post[api.Issues](a, "/v1/issues", "issue", "Create money (the clearing authority only)", g.submitter(issueForm))
	post[api.Redemptions](a, "/v1/redemptions", "redeem", "Destroy money (the clearing authority only)", g.submitter(redemptionForm))
	post[api.Amendments](a, "/v1/amendments", "amend", "Log changes of the roster that the operators have approved", g.submitter(amendmentForm))
	get(a, "/v1/status", "getStatus", "Describe the gateway", g.status)
	get(a, "/healthz", "isAlive", "Succeed if the gateway runs", g.alive)
	get(a, "/readyz", "isReady", "Succeed if the gateway has learnt its keys, and still hears from the log", g.ready)
}

// isPublic reports whether a path needs no token. Those say nothing of any payment.
func isPublic(path string) bool {
	return path == "/healthz" || path == "/readyz" || path == "/metrics" || strings.HasPrefix(path, "/openapi")
}

func (g *gateway) handler() http.Handler {
	mux := http.NewServeMux()
	a := humago.New(mux, apiConfig())
	g.routes(a)
	finishDocument(a.OpenAPI())
	mux.Handle("GET /metrics", g.metrics.handler)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { unrouted(mux, w, r) })

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !isPublic(r.URL.Path) && !g.admit(r):
			refuse(w, api.Problemf(api.Unauthenticated, "send one of this gateway's tokens, as Authorization: Bearer TOKEN").At("Authorization"))
		case !g.requests.TryAcquire(1):
			refuse(w, api.Problemf(api.Overloaded, "%d requests are being served; put more transfers in fewer requests", maxRequests))
		default:
			defer g.requests.Release(1)
			if p := normalizeQuery(r); p != nil {
				refuse(w, p)
				return
			}
			mux.ServeHTTP(w, r)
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
	var p *api.Problem
	switch {
	case errors.As(err, &p):
		return p
	case errors.Is(err, history.ErrRebuilding):
		return api.Problemf(api.Learning, "part of the gateway's folder is damaged, and is being rebuilt from the log; ask again shortly")
	case errors.Is(err, client.ErrOverloaded):
		return api.Problemf(api.Overloaded, "too much is pending, and none of this request was submitted; send it again shortly")
	case errors.Is(err, client.ErrForeignAccount):
		return api.Problemf(api.ForeignAccount, "%v", err).At("account")
	case errors.Is(err, client.ErrInvalid):
		return api.Problemf(api.InvalidParameter, "%v", err)
	case errors.Is(err, context.DeadlineExceeded):
		return api.Problemf(api.Unavailable, "no verified answer came in time, because the log is stalled or has not reached that position; ask again")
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
func get[I, O any](a huma.API, path, id, summary string, handle func(context.Context, *I) (*O, error)) {
	register(a, huma.Operation{Method: http.MethodGet, Path: path, OperationID: id, Summary: summary}, handle)
}

// post registers a call whose handler reads its own body, which the document describes as a Body.
func post[Body, O any](a huma.API, path, id, summary string, handle func(context.Context, *upload) (*O, error)) {
	op := huma.Operation{Method: http.MethodPost, Path: path, OperationID: id, Summary: summary}
	register(a, op, handle)
	a.OpenAPI().Paths[path].Post.RequestBody = &huma.RequestBody{Required: true, Content: content[Body](a.OpenAPI(), "application/json")}
}

// register applies the call's Deadline, if it has one, and makes sure that every error is a problem.
func register[I, O any](a huma.API, op huma.Operation, handle func(context.Context, *I) (*O, error)) {
	if !isPublic(op.Path) {
		op.Security = []map[string][]string{{"token": {}}}
	}
	huma.Register(a, op, func(ctx context.Context, in *I) (*O, error) {
		if d, ok := any(in).(interface{ limit() string }); ok {
			wait, err := time.ParseDuration(d.limit())
			if err != nil || wait < 0 || wait > maxWait {
				return nil, api.Problemf(api.InvalidParameter, "give a time from 0s to 2m, such as 500ms or 30s").At("wait")
			}
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, wait)
			defer cancel()
		}
		out, err := handle(ctx, in)
		if err != nil {
			return nil, problemOf(err)
		}
		return out, nil
	})
}

// The framework has only globals for these. Its own errors, here, are all about parameters.
func init() {
	huma.DefaultArrayNullable = false
	huma.NewError = func(status int, message string, details ...error) huma.StatusError {
		for _, detail := range details {
			if d := (*huma.ErrorDetail)(nil); errors.As(detail, &d) {
				_, name, _ := strings.Cut(d.Location, ".")
				return api.Problemf(api.InvalidParameter, "%s; /openapi.json describes the parameters", d.Message).At(name)
			}
		}
		if status < http.StatusInternalServerError {
			return api.Problemf(api.InvalidParameter, "%s", message)
		}
		return api.Problemf(api.Internal, "%s", message)
	}
}

func apiConfig() huma.Config {
	c := huma.DefaultConfig("Tidewater gateway", "1")
	c.Info.Description = overview
	c.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	c.CreateHooks, c.DocsPath, c.SchemasPath = nil, "", "" // no links in answers, and no page that loads scripts from elsewhere
	c.RejectUnknownQueryParameters = true                  // a misspelt min_position must not give a stale read
	format := huma.Format{Marshal: writeJSON}
	c.Formats = map[string]huma.Format{"application/json": format, "json": format}
	return c
}

// finishDocument adds what types do not say.
func finishDocument(document *huma.OpenAPI) {
	document.Paths["/v1/events"].Get.Responses["200"].Content = content[api.Event](document, "text/event-stream")
	schemas := document.Components.Schemas
	for name, schema := range schemas.Map() { // the framework overlooks the option that quotes a number
		for _, field := range reflect.VisibleFields(schemas.TypeFromRef("#/components/schemas/" + name)) {
			if property, quoted := strings.CutSuffix(field.Tag.Get("json"), ",string"); quoted {
				schema.Properties[property] = &huma.Schema{Type: huma.TypeString, Pattern: "^-?[0-9]+$", Description: field.Tag.Get("doc")}
			}
		}
	}
	code := schemas.Map()["Problem"].Properties["code"]
	for _, name := range slices.Sorted(maps.Keys(api.Statuses)) {
		code.Enum = append(code.Enum, name)
	}
}

func content[T any](document *huma.OpenAPI, mediaType string) map[string]*huma.MediaType {
	return map[string]*huma.MediaType{mediaType: {Schema: document.Components.Schemas.Schema(reflect.TypeFor[T](), true, "")}}
}
