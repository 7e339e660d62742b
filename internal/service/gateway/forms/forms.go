// Package forms reads the JSON bodies of submissions into entries.
package forms

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Form describes a body that lists entries of one kind. Bodies are read token by token, straight into
// entries: that is fast, holds no more than the entries, and knows the field at fault. It is also strict,
// as money needs: a field that is unknown, repeated or in another case is refused.
type Form struct {
	list   string
	Kind   ledger.Kind // unless a field chooses its counterpart
	fields []field
}

// Draft is an entry as a request gave it.
type Draft struct {
	ledger.Entry
	KeyAsGiven  string // empty if the key was written the canonical way
	AcceptRisks bool   // of an amendment of validators
}

type field struct {
	name     string
	optional bool
	read     func(*Draft, jsontext.Token) *api.Problem
}

var (
	keyField    = field{name: "key", read: readKey}
	amountField = field{name: "amount", read: readAmount}
	fromField   = field{name: "from", read: func(e *Draft, t jsontext.Token) *api.Problem { return readAccount(&e.From, t) }}
	toField     = field{name: "to", read: func(e *Draft, t jsontext.Token) *api.Problem { return readAccount(&e.To, t) }}
)

// The form of each call that submits entries.
var (
	Transfers = &Form{"transfers", ledger.Transfer, []field{
		keyField, fromField, toField, amountField, referenceField, deadlineField, holdUntilField, linkedField, returnsField, memoField, rawMemoField,
	}}
	Resolutions = &Form{"resolutions", ledger.Accept, []field{
		keyField, holdField, actionField, {"amount", true, readAmount}, referenceField, deadlineField, memoField, rawMemoField,
	}}
	Freezes = &Form{"freezes", ledger.Freeze, []field{
		keyField, accountField, frozenField, referenceField, deadlineField,
	}}
	Embargoes = &Form{"embargoes", ledger.Embargo, []field{
		keyField, {"account", false, toField.read}, frozenField, referenceField, deadlineField,
	}}
	Closures    = &Form{"closures", ledger.Close, []field{keyField, accountField, {"reopen", true, readReopen}, referenceField, deadlineField}}
	Permits     = &Form{"permits", ledger.Permit, []field{keyField, fromField, toField, amountField, referenceField, deadlineField}}
	Issues      = &Form{"issues", ledger.Issue, []field{keyField, toField, amountField, referenceField}}
	Redemptions = &Form{"redemptions", ledger.Redeem, []field{keyField, amountField, referenceField}}
	Amendments  = &Form{"amendments", ledger.Amend, []field{keyField, {name: "amendment", read: readAmendment}, acceptRisksField}}
	Openings    = &Form{"accounts", ledger.Open, []field{keyField, {"profile", true, readProfile}, {"profile_hex", true, readHexProfile}}}
)

// readKey takes a JSON number digit for digit, never through a float.
func readKey(e *Draft, t jsontext.Token) (p *api.Problem) {
	text := t.String()
	e.Key, p = call.ParseKey(text)
	e.KeyAsGiven = call.UnlessCanonical(text, e.Key)
	return p
}

func readAccount(account *ledger.Account, t jsontext.Token) (p *api.Problem) {
	*account, p = call.ParseAccount(t.String())
	return p
}

// readAmount refuses a JSON number, which the sender's own library may have rounded already.
func readAmount(e *Draft, t jsontext.Token) *api.Problem {
	if t.Kind() != '"' {
		return api.Problemf(api.InvalidAmount, `an amount is a string of minor units; put it in quotes, as in "1250"`)
	}
	text := t.String()
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil || amount == 0 {
		return api.Problemf(api.InvalidAmount,
			"%.40q is not a whole number of minor units from 1 to 9223372036854775807", text)
	}
	e.Amount = int64(amount)
	return nil
}

func readProfile(e *Draft, t jsontext.Token) *api.Problem {
	return setProfile(e, []byte(t.String()), t.Kind() == '"')
}

func readHexProfile(e *Draft, t jsontext.Token) *api.Problem {
	profile, err := hex.DecodeString(t.String())
	return setProfile(e, profile, t.Kind() == '"' && err == nil)
}

func setProfile(e *Draft, profile []byte, wellFormed bool) *api.Problem {
	if !wellFormed || len(profile) > ledger.MaxProfile || len(e.Body) > 0 {
		return api.Problemf(api.InvalidProfile,
			"give up to %d bytes in one string: text in profile, or hexadecimal in profile_hex", ledger.MaxProfile)
	}
	e.Body = profile
	return nil
}

func readAmendment(e *Draft, t jsontext.Token) *api.Problem {
	var err error
	e.Body, err = hex.DecodeString(t.String())
	var amendment ledger.Amendment
	if err = cmp.Or(err, canon.Decode(e.Body, &amendment), e.Check(0)); err != nil {
		return api.Problemf(api.InvalidAmendment,
			"give an amendment's canonical bytes in hexadecimal, as tidewater amend does: %v", err)
	}
	e.Kind = amendment.Kind()
	return nil
}

// At names a field of the i-th entry.
func (f *Form) At(i int, name string) string {
	return strings.TrimSuffix(fmt.Sprintf("%s[%d].%s", f.list, i, name), ".")
}

// Lists of drafts, all zero, and decoders are used again.
var (
	spareDrafts   = sync.Pool{New: func() any { return new([]Draft) }}
	spareDecoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}
)

// Release lets a later Read use the memory of what an earlier one returned.
func Release(drafts []Draft) {
	clear(drafts)
	spareDrafts.Put(new(drafts[:0]))
}

// Read returns the entries of a body. Its length, which need not be known, saves growing the list.
func (f *Form) Read(body io.Reader, length int64) (entries []Draft, p *api.Problem) {
	entries = *spareDrafts.Get().(*[]Draft)
	r := newReader(body)
	defer r.release()
	if p := r.expect('{', `an object, such as {"`+f.list+`": [...]}`); p != nil {
		return nil, p
	}
	for r.more() {
		if name, p := r.next(); p != nil {
			return nil, p
		} else if name.String() != f.list {
			return nil, unknownField(name.String(), f.list)
		}
		if entries, p = f.readList(r, entries, length); p != nil {
			return nil, p
		}
	}
	if p := r.finish(); p != nil {
		return nil, p
	}
	if len(entries) == 0 {
		return nil, api.Problemf(api.MissingField, "list at least one, as in {%q: [{...}]}", f.list).At(f.list)
	}
	return entries, nil
}

func (f *Form) readList(r reader, entries []Draft, length int64) (_ []Draft, p *api.Problem) {
	if p := r.expect('[', "a list"); p != nil {
		return nil, p.At(f.list)
	}
	for i := 0; r.more(); i++ {
		if i == api.MaxEntries {
			return nil, api.Problemf(api.TooLarge,
				"a request holds at most %d entries; split it", api.MaxEntries).At(f.list)
		}
		if i > 0 && i == cap(entries) { // the rest are taken to be a little shorter than those so far
			entries = slices.Grow(entries, int(min(max(length*int64(i)*9/8/r.decoder.InputOffset(), int64(i)), api.MaxEntries))-i)
		}
		entries = append(entries, Draft{Entry: ledger.Entry{Kind: f.Kind}})
		if p := r.entry(&entries[i], f.fields); p != nil {
			return nil, p.At(f.At(i, p.Field))
		}
		if _, p := r.next(); p != nil {
			return nil, p.At(f.At(i, ""))
		}
	}
	_, p = r.next()
	return entries, p
}

// ReadOnlyKey reads a body that has a key and nothing else.
func ReadOnlyKey(body io.Reader) (Draft, *api.Problem) {
	var e Draft
	r := newReader(body)
	if p := r.entry(&e, []field{keyField}); p != nil {
		return e, p
	}
	return e, r.finish()
}

// reader is a JSON decoder whose errors are problems.
type reader struct{ decoder *jsontext.Decoder }

func newReader(body io.Reader) reader {
	decoder := spareDecoders.Get().(*jsontext.Decoder)
	decoder.Reset(body)
	return reader{decoder}
}

func (r reader) release() {
	r.decoder.Reset(http.NoBody)
	spareDecoders.Put(r.decoder)
}

// more reports whether the open object or list goes on. After a fault it does, so that next reports it.
func (r reader) more() bool {
	kind := r.decoder.PeekKind()
	return kind != '}' && kind != ']'
}

func (r reader) next() (jsontext.Token, *api.Problem) {
	token, err := r.decoder.ReadToken()
	if err != nil {
		return token, unreadable(err)
	}
	return token, nil
}

func (r reader) expect(kind jsontext.Kind, what string) *api.Problem {
	token, p := r.next()
	if p == nil && token.Kind() != kind {
		return api.Problemf(api.InvalidJSON, "this must be %s", what)
	}
	return p
}

// entry reads an object into e, up to its closing brace.
func (r reader) entry(e *Draft, fields []field) *api.Problem {
	if p := r.expect('{', "an object"); p != nil {
		return p
	}
	var seen uint
	for r.more() {
		token, p := r.next()
		if p != nil {
			return p
		}
		name := token.String()
		i := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if i < 0 {
			return unknownField(strings.Clone(name), namesOf(fields))
		}
		token, p = r.next()
		if p == nil && (token.Kind() != 'n' || !fields[i].optional) { // generated clients send null for what is not set
			p = fields[i].read(e, token)
		}
		if p != nil {
			return p.At(fields[i].name)
		}
		seen |= 1 << i
	}
	for i, f := range fields {
		if seen&(1<<i) == 0 && !f.optional {
			return api.Problemf(api.MissingField, "this field is required; the fields are %s", namesOf(fields)).At(f.name)
		}
	}
	return nil
}

// finish reads the last closing brace, and makes sure that nothing follows it.
func (r reader) finish() *api.Problem {
	if _, p := r.next(); p != nil {
		return p
	}
	if _, err := r.decoder.ReadToken(); err == nil {
		return api.Problemf(api.InvalidJSON, "the body goes on after its object; send one object")
	} else if !errors.Is(err, io.EOF) {
		return unreadable(err)
	}
	return nil
}

func namesOf(fields []field) string {
	names := make([]string, len(fields))
	for i := range fields {
		names[i] = fields[i].name
	}
	return strings.Join(names, ", ")
}

func unknownField(name, known string) *api.Problem {
	return api.Problemf(api.UnknownField, "there is no such field; use only %s", known).At(fmt.Sprintf("%.40s", name))
}

func unreadable(err error) *api.Problem {
	var syntax *jsontext.SyntacticError
	switch {
	case errors.As(err, new(*http.MaxBytesError)):
		return call.TooLarge()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return api.Problemf(api.BodyTimeout,
			"the body did not arrive within %v; send it faster, or in parts", call.ReadTimeout)
	case errors.As(err, &syntax):
		return api.Problemf(api.InvalidJSON,
			"the body is not valid JSON at byte %d: %.100v", syntax.ByteOffset, syntax.Err)
	}
	return api.Problemf(api.InvalidJSON, "the body ends too soon; send one whole JSON object")
}
