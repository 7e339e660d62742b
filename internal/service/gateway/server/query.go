package server

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// listParameters may be repeated, as generated clients do with a list.
var listParameters = []string{"accounts", "positions"}

// placeParameters say how far a caller has come. An empty one is a slip, and taking it for none would give everything again.
var placeParameters = []string{"cursor", "after"}

// mayBeEmpty are the parameters for which an empty value means none, as the command line sends them. For any other it is a slip,
// and the default could pay what was only asked about, or give a stale balance.
var mayBeEmpty = []string{"reference", "uetr", "from", "to", "since", "before", "first", "last", "wait", "receipts"}

// normalizeQuery sees to it that no part of a query is silently ignored. The framework would read only the first
// value of a parameter, and would skip one that it cannot parse.
func normalizeQuery(r *http.Request) *api.Problem {
	if r.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return api.Problemf(api.InvalidParameter, "the query cannot be read: %v", err)
	}
	for name, values := range query {
		if values[0] == "" && slices.Contains(placeParameters, name) {
			return api.Problemf(api.InvalidParameter, "%s is empty; give the one that you have saved, or 0 to begin at the start of the log", name).At(name)
		}
		if values[0] == "" && !slices.Contains(mayBeEmpty, name) {
			return api.Problemf(api.InvalidParameter, "%s has no value; give it one, or leave it out", name).At(name)
		}
		if len(values) == 1 {
			continue
		}
		if !slices.Contains(listParameters, name) {
			return api.Problemf(api.InvalidParameter, "give %s only once", name).At(name)
		}
		query.Set(name, strings.Join(values, ","))
		r.URL.RawQuery = query.Encode()
	}
	return nil
}

// asRead serves a POST to one of api.ListPaths as the GET that it stands for.
func asRead(route http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		form, err := io.ReadAll(io.LimitReader(r.Body, maxHead+1))
		if err != nil || len(form) > maxHead {
			call.Refuse(w, api.Problemf(api.InvalidParameter, "the body must be a whole query, of at most %d bytes", maxHead))
			return
		}
		r.URL.RawQuery = strings.TrimPrefix(r.URL.RawQuery+"&"+strings.TrimSpace(string(form)), "&") // in place, for the access log
		read := r.WithContext(r.Context())
		read.Method = http.MethodGet
		route(w, read)
	}
}
