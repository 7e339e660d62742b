package call

import (
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ParseKey reads an idempotency key.
func ParseKey(text string) (ledger.Key, *api.Problem) {
	key, err := ledger.ParseKey(text)
	if err != nil {
		return key, api.Problemf(api.InvalidKey, "%v", err)
	}
	return key, nil
}

// UnlessCanonical returns the text that a key was parsed from, or nothing if the key prints as that text.
// It judges by the text's form, since printing every key of a request would cost an allocation each.
func UnlessCanonical(text string, key ledger.Key) string {
	printsAsUUID := [8]byte(key[:8]) != [8]byte{}
	isUUID := strings.Contains(text, "-")
	isPadded := !isUUID && len(text) > 1 && text[0] == '0'
	if isUUID != printsAsUUID || isPadded || strings.ContainsAny(text, "ABCDEF") {
		return strings.Clone(text)
	}
	return ""
}

// ParseAccount reads an account.
func ParseAccount(text string) (ledger.Account, *api.Problem) {
	account, err := ledger.ParseAccount(text)
	if err != nil {
		return account, api.Problemf(api.InvalidAccount, "%v", err)
	}
	return account, nil
}

// ParseTime reads a time of RFC 3339 that the log can hold.
func ParseTime(text string) (nanoseconds int64, p *api.Problem) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err == nil {
		nanoseconds, err = client.LogTime(parsed)
	}
	if err != nil {
		return 0, api.Problemf(api.InvalidTime,
			"%.40q is not an RFC 3339 time from 1970 to 2262, such as 2030-01-31T17:00:00Z", text)
	}
	return nanoseconds, nil
}

// TimeOf is the inverse of ParseTime. Zero stays the zero time, which JSON leaves out.
func TimeOf(nanoseconds int64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).UTC()
}
