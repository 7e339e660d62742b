package api

import (
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// Code names a kind of problem. Codes never change their meaning, so programs may branch on them.
type Code string

// The codes. After any of them but Internal, nothing of the request has been submitted.
const (
	InvalidJSON      Code = "invalid_json"
	InvalidParameter Code = "invalid_parameter"
	MissingField     Code = "missing_field"
	UnknownField     Code = "unknown_field"
	InvalidKey       Code = "invalid_key"
	UndatedKey       Code = "undated_key"
	FutureKey        Code = "future_key"
	InvalidAccount   Code = "invalid_account"
	InvalidAmount    Code = "invalid_amount"
	InvalidProfile   Code = "invalid_profile"
	InvalidAmendment Code = "invalid_amendment"
	InvalidReference Code = "invalid_reference"
	InvalidTime      Code = "invalid_time"
	InvalidValue     Code = "invalid_value"
	InvalidChain     Code = "invalid_chain"
	InvalidMessage   Code = "invalid_message"
	NotReturnable    Code = "not_returnable"
	Inexpressible    Code = "inexpressible"
	SameAccount      Code = "same_account"
	Unauthenticated  Code = "unauthenticated"
	ForeignAccount   Code = "foreign_account"
	ForeignEntry     Code = "foreign_entry"
	MissingScope     Code = "missing_scope"
	TokenLimit       Code = "token_limit"
	NotAuthority     Code = "not_authority"
	NoSuchCall       Code = "no_such_call"
	UnknownKey       Code = "unknown_key"
	UnknownAccount   Code = "unknown_account"
	UnknownPosition  Code = "unknown_position"
	WrongMethod      Code = "wrong_method"
	BodyTimeout      Code = "body_timeout"
	NotCommitted     Code = "not_committed"
	RotationUnderWay Code = "rotation_under_way"
	BeyondHorizon    Code = "beyond_horizon"
	TooLarge         Code = "too_large"
	Overloaded       Code = "overloaded"
	Internal         Code = "internal"
	Learning         Code = "learning"
	WrongKey         Code = "wrong_key"
	SwitchNeeded     Code = "switch_needed"
	Unavailable      Code = "unavailable"
)

// Statuses gives the HTTP status of every code.
var Statuses = map[Code]int{
	InvalidJSON: 400, InvalidParameter: 400, MissingField: 400, UnknownField: 400, InvalidKey: 400,
	InvalidAccount: 400, InvalidAmount: 400, InvalidProfile: 400, InvalidAmendment: 400,
	InvalidReference: 400, InvalidTime: 400, InvalidValue: 400, InvalidChain: 400, InvalidMessage: 400,
	NotReturnable: 400, Inexpressible: 422,
	SameAccount: 400, UndatedKey: 400, FutureKey: 400, BeyondHorizon: 410,
	Unauthenticated: 401, ForeignAccount: 403, ForeignEntry: 403, MissingScope: 403, TokenLimit: 403, NotAuthority: 403,
	NoSuchCall: 404, UnknownKey: 404, UnknownAccount: 404, UnknownPosition: 404,
	WrongMethod: 405, BodyTimeout: 408, NotCommitted: 409, RotationUnderWay: 409, TooLarge: 413, Overloaded: 429,
	Internal: 500, Learning: 503, WrongKey: 503, SwitchNeeded: 503, Unavailable: 503,
}

// Problem is an error in the form of RFC 9457.
type Problem struct {
	Type   string `json:"type" doc:"The code, as a URI."`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code" doc:"A stable name for the kind of problem."`
	Detail string `json:"detail" doc:"What is wrong, and how to put it right."`
	Field  string `json:"field,omitempty" doc:"The part of the request at fault, such as transfers[2].amount."`
	Behind bool   `json:"behind,omitzero" doc:"True with 429 or not_committed if this gateway is not current, so that waiting may not help, and with unavailable if it is cut off, its disk stalls, or it has ended the wait early. Send the same again to your standby."`

	// RetryAfter is that header. A problem that may pass is sent with at least a second.
	RetryAfter time.Duration `json:"-"`
	// Close ends the connection of such a problem, which its caller would otherwise hold while it waits.
	Close bool `json:"-"`
}

// Problemf returns a problem whose detail should say both what is wrong and what to do.
func Problemf(code Code, format string, args ...any) *Problem {
	status := Statuses[code]
	return &Problem{
		Type: "urn:tidewater:problem:" + string(code), Title: http.StatusText(status), Status: status,
		Code: code, Detail: fmt.Sprintf(format, args...),
	}
}

// At names the field at fault, and returns p.
func (p *Problem) At(field string) *Problem {
	p.Field = field
	return p
}

func (p *Problem) Error() string {
	if p.Field == "" {
		return fmt.Sprintf("%s (%s)", p.Detail, p.Code)
	}
	return fmt.Sprintf("%s: %s (%s)", p.Field, p.Detail, p.Code)
}

// Passing reports whether the same request may succeed later.
func (p *Problem) Passing() bool {
	return p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable || p.Code == NotCommitted
}

// GetStatus lets a handler return a problem as its error.
func (p *Problem) GetStatus() int { return p.Status }

// ContentType gives the media type of problems.
func (p *Problem) ContentType(string) string { return "application/problem+json" }

// GetHeaders returns the headers that go with the problem.
func (p *Problem) GetHeaders() http.Header {
	switch {
	case p.Passing():
		header := http.Header{"Retry-After": {strconv.Itoa(max(1, int(p.RetryAfter/time.Second)))}}
		if p.Close {
			header.Set("Connection", "close")
		}
		return header
	case p.Code == Unauthenticated:
		return http.Header{"Www-Authenticate": {"Bearer"}}
	}
	return nil
}
