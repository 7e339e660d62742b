// Package accesslog gives each request an ID, and records which token did what, as lines of JSON.
//
// The keys that a request submits are synced first, so no crash leaves a payment without its line. Its answer has a line too,
// for which nothing waits. No header but the request ID, and no part of a body but the keys, is ever written.
package accesslog

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	idHeader = "X-Request-Id"
	maxID    = 128
	maxText  = 512      // bytes of a method, a path or a subject
	maxQuery = 32 << 10 // enough for the longest list of accounts
)

// Identify puts a request's ID in its answer, and returns it. That is the caller's own, if it can do no harm anywhere.
func Identify(w http.ResponseWriter, r *http.Request) string {
	id := r.Header[idHeader]
	if len(id) != 1 || !isID(id[0]) {
		id = []string{uuid.NewString()}
	}
	w.Header()[idHeader] = id
	return id[0]
}

func isID(text string) bool {
	for i, c := range []byte(text) {
		alphanumeric := '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
		if !alphanumeric && (i == 0 || strings.IndexByte("-_.:/+=", c) < 0) {
			return false
		}
	}
	return text != "" && len(text) <= maxID
}

// Request is the record of one request, and the writer of its answer.
type Request struct {
	http.ResponseWriter
	file     *File
	request  *http.Request
	id       string
	began    time.Time
	answered bool

	// These are set before the request's handler runs.
	token  string
	client *certificate.Client
}

type requestKey struct{}

// Serve records what next does with a request.
func (f *File) Serve(w http.ResponseWriter, r *http.Request, id string, next http.HandlerFunc) {
	record := &Request{ResponseWriter: w, file: f, request: r, id: id, began: time.Now()}
	next(record, r.WithContext(context.WithValue(r.Context(), requestKey{}, record)))
	record.answer(http.StatusOK)
}

// Caller notes the name of a request's token and its certificate, as far as they were found to be sound.
func Caller(ctx context.Context, token string, client *certificate.Client) {
	if r, logged := ctx.Value(requestKey{}).(*Request); logged {
		r.token, r.client = token, client
	}
}

// Submitting returns once the entries' keys are in the access log, if there is one. After an error they must not be submitted.
func Submitting(ctx context.Context, entries ...ledger.Entry) error {
	r, logged := ctx.Value(requestKey{}).(*Request)
	if !logged || len(entries) == 0 {
		return nil
	}
	const keyBytes = 39
	line := append(r.begin("submit", len(entries)*keyBytes), `,"keys":[`...)
	for i := range entries {
		line = append(entries[i].Key.Append(append(line, '"')), `",`...)
	}
	if !r.file.write(append(line[:len(line)-1], "]}\n"...)) {
		return api.Problemf(api.Unavailable, "this gateway cannot write its access log, and so submits nothing; ask again, or ask another")
	}
	return nil
}

// Unwrap is for http.ResponseController.
func (r *Request) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// WriteHeader records the answer when it begins, since a stream may never end.
func (r *Request) WriteHeader(status int) {
	r.answer(status)
	r.ResponseWriter.WriteHeader(status)
}

func (r *Request) Write(data []byte) (int, error) {
	r.answer(http.StatusOK)
	return r.ResponseWriter.Write(data)
}

func (r *Request) answer(status int) {
	if r.answered {
		return
	}
	r.answered = true
	if r.token == "" && !r.file.admitStranger() {
		return
	}
	line := r.begin("answer", 0)
	if status < http.StatusMultipleChoices { // a refused query may have any parameter, such as a password
		line = appendText(line, "query", r.request.URL.RawQuery, maxQuery)
	}
	line = strconv.AppendInt(append(line, `,"status":`...), int64(status), 10)
	line = strconv.AppendInt(append(line, `,"duration_us":`...), time.Since(r.began).Microseconds(), 10)
	r.file.add(append(line, "}\n"...))
}

// begin returns the start of a line, with room for so much more.
func (r *Request) begin(event string, room int) []byte {
	line := append(make([]byte, 0, 320+room), `{"time":"`...)
	line = time.Now().UTC().AppendFormat(line, time.RFC3339Nano)
	line = append(append(append(line, `","event":"`...), event...), '"')
	line = appendText(line, "request_id", r.id, maxID)
	line = appendText(line, "remote", r.request.RemoteAddr, maxText)
	if r.token != "" { // a name has only letters, digits and marks that JSON leaves alone
		line = append(append(append(line, `,"token":"`...), r.token...), '"')
	}
	if r.client != nil {
		line = appendText(line, "client", r.client.Subject, maxText)
		line = append(append(append(line, `,"client_serial":"`...), r.client.Serial...), '"')
	}
	line = appendText(line, "method", r.request.Method, maxText)
	return appendText(line, "path", r.request.URL.EscapedPath(), maxText)
}

// appendText appends a field that a caller chose, unless it is empty.
func appendText(line []byte, name, text string, limit int) []byte {
	if text == "" {
		return line
	}
	if text = tokens.Mask(text); len(text) > limit {
		text = text[:limit] + "…"
	}
	line = append(append(append(line, `,"`...), name...), `":`...)
	start := len(line)
	line, _ = jsontext.AppendQuote(line, text) // the error only says that invalid UTF-8 was replaced
	if strings.ContainsFunc(text, func(r rune) bool { return r > '~' }) {
		line = append(line[:start], escape.Terminal(string(line[start:]))...)
	}
	return line
}
