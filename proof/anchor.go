package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Anchor is a Trust as it is stored and handed on, in JSON. Only its amendments prove themselves, so like genesis it must come from
// someone whom you trust.
type Anchor struct {
	Amendments []*ledger.Amendment `json:"amendments"`
	Since      Mark                `json:"since,omitzero"`
	AsOf       time.Time           `json:"as_of,omitzero"` // in whole seconds
	// Sum shows damage, and an anchor of another network. Only an anchor with nothing but amendments may lack it.
	Sum canon.Hash `json:"sum,omitzero"`
}

// Anchor returns the trust's stored form.
func (t Trust) Anchor() *Anchor {
	a := &Anchor{Amendments: append([]*ledger.Amendment{}, t.Roster.Amendments...), Since: t.Since, AsOf: t.AsOf.UTC().Truncate(time.Second)}
	a.Sum = canon.SumOf("landmark", canon.Func(func(c *canon.Codec) {
		t.Roster.Hash.Code(c)
		canon.U64(c, &t.Since.Height)
		canon.U64(c, &t.Since.Position)
		t.Since.Header.Code(c)
		if !t.AsOf.IsZero() {
			canon.U64(c, new(t.AsOf.Unix()))
		}
	}))
	return a
}

// maxSkew is the most by which a fast clock can lengthen the trust in an anchor.
const maxSkew = 10 * time.Minute

// With returns the trust that an anchor adds to t.
func (t Trust) With(scheme keys.Scheme, a *Anchor, now time.Time) (Trust, error) {
	roster, err := t.Roster.Retrace(scheme, a.Amendments)
	if err != nil {
		return t, err
	}
	given := Trust{roster, a.Since, a.AsOf}
	if bare := a.Sum.IsZero() && a.Since == (Mark{}) && a.AsOf.IsZero(); !bare && given.Anchor().Sum != a.Sum {
		return t, errors.New("it is damaged, or of another network")
	}
	if a.AsOf.Sub(now) > maxSkew {
		return t, errors.New("it is dated in the future, so this machine's clock or its maker's is wrong")
	}
	return t.Join(given)
}

// WithJSON is With for the text of an anchor. A validator's /plan is one. A receipt will do too, as of its time.
func (t Trust) WithJSON(scheme keys.Scheme, text []byte, now time.Time) (Trust, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return t, err
	}
	switch {
	case fields["proof"] != nil:
		var r Receipt
		if err := json.Unmarshal(text, &r); err != nil {
			return t, err
		}
		sealer, err := r.Sealer(scheme, t.Roster)
		if err != nil {
			return t, err
		}
		return t.Join(TrustHeader(&r.Proof.Latest().Header, sealer, now))
	case fields["version"] != nil && fields["operators"] == nil: // the first has no version, and this is no genesis
		return t, fmt.Errorf("%w for an anchor of version %.20s", ledger.ErrOutdated, fields["version"])
	case fields["amendments"] != nil:
		var a Anchor
		if err := json.Unmarshal(text, &a); err != nil {
			return t, err
		}
		return t.With(scheme, &a, now)
	}
	return t, errors.New("it is neither an anchor nor a receipt")
}
