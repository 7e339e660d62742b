package events

import (
	"io"
	"net/http"
	"strings"
)

// Path is where the stream is served.
const Path = "/v1/events"

const mediaType = "text/event-stream"

// setHeaders tells whatever lies on the way to pass each event on as it comes.
func setHeaders(h http.Header) {
	h.Set("Content-Type", mediaType)
	h.Set("Cache-Control", "no-store, no-transform") // a compressor would hold events back
	h.Set("X-Accel-Buffering", "no")                 // and so would nginx
}

// ForEventSource returns the writer through which to answer a request. An EventSource takes any status but 200 as final, and
// reconnects only after a stream that ends. So it gets a passing refusal as a stream that has just the problem, in a comment.
func ForEventSource(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	reconnects := r.Header.Get("Last-Event-ID") != "" || strings.Contains(r.Header.Get("Accept"), mediaType)
	if r.Method == http.MethodGet && r.URL.Path == Path && reconnects {
		return eventSource{w}
	}
	return w
}

type eventSource struct{ http.ResponseWriter }

// Unwrap is for http.ResponseController.
func (w eventSource) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w eventSource) WriteHeader(status int) {
	if status != http.StatusTooManyRequests && status < http.StatusInternalServerError {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	setHeaders(w.Header())
	_, _ = io.WriteString(w.ResponseWriter, "retry: 1000\n: ") // the problem follows, in one line
}
