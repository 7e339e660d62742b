package server

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// listParameter is the one parameter that may be repeated, as generated clients do with a list.
const listParameter = "accounts"

// normalizeQuery sees to it that no part of a query is silently ignored. The framework would read only the first
// value of a parameter, and would skip one that it cannot parse.
func normalizeQuery(r *http.Request) *api.Problem {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return api.Problemf(api.InvalidParameter, "the query cannot be read: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 && name != listParameter {
			return api.Problemf(api.InvalidParameter, "give %s only once", name).At(name)
		}
	}
	if len(query[listParameter]) > 1 {
		query.Set(listParameter, strings.Join(query[listParameter], ","))
		r.URL.RawQuery = query.Encode()
	}
	return nil
}
