package forms

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These are the fields of payments beyond a plain transfer's.
var (
	referenceField = field{"reference", true, readReference}
	memoField      = field{"memo", true, readMemo}
	rawMemoField   = field{"raw_memo", true, func(e *Draft, t jsontext.Token) *api.Problem { return readBool(&e.RawMemo, t) }}
	deadlineField  = timeField("deadline", func(e *Draft) *int64 { return &e.Deadline })
	holdUntilField = timeField("hold_until", func(e *Draft) *int64 { return &e.HoldUntil })
	linkedField    = field{"linked", true, readLinked}
	returnsField   = field{"returns", true, readReturns}
	holdField      = field{"hold", false, readHold}
	actionField    = field{"action", false, readAction}
	accountField   = field{"account", false, fromField.read}
	frozenField    = field{"frozen", false, readFrozen}

	acceptRisksField = field{"accept_risks", true, func(e *Draft, t jsontext.Token) *api.Problem { return readBool(&e.AcceptRisks, t) }}
)

func readReference(e *Draft, t jsontext.Token) *api.Problem {
	e.Reference = t.String()
	if t.Kind() != '"' || len(e.Reference) > ledger.MaxReference {
		return api.Problemf(api.InvalidReference, "a reference is a string of up to %d bytes in UTF-8", ledger.MaxReference)
	}
	if err := client.CheckReference(e.Reference); err != nil {
		return api.Problemf(api.InvalidReference, "%v", err)
	}
	return nil
}

func readMemo(e *Draft, t jsontext.Token) *api.Problem {
	if t.Kind() != '"' || e.Memo.UnmarshalText([]byte(t.String())) != nil || len(e.Memo) > ledger.MaxMemo {
		return api.Problemf(api.InvalidValue, "a memo is up to %d bytes, as a string in hexadecimal", client.MaxMemoText)
	}
	return nil
}

func timeField(name string, place func(*Draft) *int64) field {
	return field{name, true, func(e *Draft, t jsontext.Token) (p *api.Problem) {
		*place(e), p = call.ParseTime(t.String())
		return p
	}}
}

func readLinked(e *Draft, t jsontext.Token) *api.Problem  { return readBool(&e.Linked, t) }
func readReturns(e *Draft, t jsontext.Token) *api.Problem { return readPosition(&e.Returns, t) }
func readHold(e *Draft, t jsontext.Token) *api.Problem    { return readPosition(&e.Resolves, t) }

func readBool(value *bool, t jsontext.Token) *api.Problem {
	if t.Kind() != 't' && t.Kind() != 'f' {
		return api.Problemf(api.InvalidValue, "this must be true or false, without quotes")
	}
	*value = t.Bool()
	return nil
}

func readPosition(position *uint64, t jsontext.Token) *api.Problem {
	n, err := strconv.ParseUint(t.String(), 10, 63)
	if err != nil || n == 0 {
		return api.Problemf(api.InvalidValue, "%.40q is not a position in the log, which is a whole number from 1", t.String())
	}
	*position = n
	return nil
}

func readAction(e *Draft, t jsontext.Token) *api.Problem {
	switch api.Action(t.String()) {
	case api.Accept:
		e.Kind = ledger.Accept
	case api.Refuse:
		e.Kind = ledger.Refuse
	default:
		return api.Problemf(api.InvalidValue, "the action is %q or %q", api.Accept, api.Refuse)
	}
	return nil
}

func readFrozen(e *Draft, t jsontext.Token) *api.Problem {
	var frozen bool
	p := readBool(&frozen, t)
	switch {
	case frozen:
	case e.Kind.Embargoes():
		e.Kind = ledger.Lift
	default:
		e.Kind = ledger.Unfreeze
	}
	return p
}

func readReopen(e *Draft, t jsontext.Token) *api.Problem {
	var reopen bool
	p := readBool(&reopen, t)
	if reopen {
		e.Kind = ledger.Reopen
	}
	return p
}
