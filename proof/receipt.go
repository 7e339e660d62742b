package proof

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Receipt proves to anyone who has genesis that an entry holds a final position, with an outcome.
type Receipt struct {
	Entry    ledger.Entry
	Position uint64
	Outcome  ledger.Outcome
	Proof    Evidence
}

// Evidence leads from an entry up to genesis: run, bundle, slot, header, seal, roster.
type Evidence struct {
	// Run holds the entry among up to fifteen of its neighbours in the bundle, which it discloses.
	Run        canon.Hex           `json:"run"`
	RunPath    canon.Path          `json:"run_path"`
	Bundle     ledger.Label        `json:"bundle"`
	Result     ledger.Result       `json:"result"`
	BundlePath canon.Path          `json:"bundle_path"`
	Slot       Slot                `json:"slot"`
	SlotPath   canon.Path          `json:"slot_path"`
	Sealed                         // the header and its seal
	Amendments []*ledger.Amendment `json:"amendments,omitempty"`
}

// Code implements canon.Value. The entry and outcome are left out, since the evidence gives them.
func (r *Receipt) Code(c *canon.Codec) {
	e := &r.Proof
	canon.U64(c, &r.Position)
	canon.Bytes(c, &e.Run, ledger.MaxPayload)
	e.RunPath.Code(c)
	e.Bundle.Code(c)
	e.Result.Code(c)
	e.BundlePath.Code(c)
	e.Slot.Code(c)
	e.SlotPath.Code(c)
	e.Sealed.Code(c)
	ledger.CodeAmendments(c, &e.Amendments)
	if c.Decoded() {
		var err error
		if r.Entry, r.Outcome, err = e.entry(r.Position); err != nil {
			c.Fail("%v", err)
		}
	}
}

// entry returns what the run and the result say about a position.
func (e *Evidence) entry(position uint64) (ledger.Entry, ledger.Outcome, error) {
	index := position - e.Result.First
	if e.Result.Skip != ledger.NotSkipped || position < e.Result.First || index >= uint64(e.Bundle.Count) ||
		index/ledger.RunLength != uint64(e.RunPath.Index) {
		return ledger.Entry{}, 0, invalid("position %d is not in the run", position)
	}
	outcome := ledger.Posted
	for _, rejection := range e.Result.Rejections {
		if uint64(rejection.Index) == index {
			outcome = rejection.Outcome
		}
	}
	for i, entry := range ledger.Entries(e.Bundle.ID.Processor, e.Run) {
		if uint64(i) == index%ledger.RunLength {
			return *entry, outcome, nil
		}
	}
	return ledger.Entry{}, 0, invalid("the run ends before position %d", position)
}

// Verify checks the receipt against the founding roster, which genesis alone gives.
func (r *Receipt) Verify(scheme keys.Scheme, founding *ledger.Roster) error {
	e := &r.Proof
	entry, outcome, err := e.entry(r.Position)
	if err != nil {
		return err
	}
	if !entry.Equal(&r.Entry) || outcome != r.Outcome {
		return invalid("position %d holds another entry or outcome", r.Position)
	}
	results, ok := e.BundlePath.Root(e.Result.Leaf(&e.Bundle))
	if !ok || !e.RunPath.Proves(ledger.RunLeaf(e.Run), e.Bundle.Root) || !e.SlotPath.Proves(e.Slot.leaf(results), e.Header.Slots) {
		return invalid("the entry is not under the header")
	}
	roster, err := founding.Follow(scheme, e.Amendments)
	if err != nil {
		return invalid("%v", err)
	}
	seal, err := e.Sealed.Claim(roster)
	if err != nil {
		return err
	}
	certificate, err := e.Slot.Claim(roster, e.Header.Epoch)
	if err != nil {
		return err
	}
	return VerifyClaims(scheme, seal, certificate)
}

// receiptJSON puts a transfer in plain sight, and any other kind of entry under "entry".
type receiptJSON struct {
	Version  int            `json:"version"`
	Transfer *transferJSON  `json:"transfer,omitempty"`
	Entry    *entryJSON     `json:"entry,omitempty"`
	Position uint64         `json:"position"`
	Outcome  ledger.Outcome `json:"outcome"`
	Proof    Evidence       `json:"proof"`
}

type transferJSON struct {
	Key    ledger.Key     `json:"key"`
	From   ledger.Account `json:"from"`
	To     ledger.Account `json:"to"`
	Amount int64          `json:"amount,string"`
}

// entryJSON has accounts and an amount exactly if the kind moves money, even account 0:0.
type entryJSON struct {
	Kind   ledger.Kind     `json:"kind"`
	Key    ledger.Key      `json:"key"`
	From   *ledger.Account `json:"from,omitempty"`
	To     *ledger.Account `json:"to,omitempty"`
	Amount *int64          `json:"amount,string,omitempty"`
	Body   canon.Hex       `json:"body,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (r *Receipt) MarshalJSON() ([]byte, error) {
	j := receiptJSON{Version: FormatVersion, Position: r.Position, Outcome: r.Outcome, Proof: r.Proof}
	switch e := &r.Entry; {
	case e.Kind == ledger.Transfer:
		j.Transfer = &transferJSON{e.Key, e.From, e.To, e.Amount}
	case e.Kind.Moves():
		j.Entry = &entryJSON{Kind: e.Kind, Key: e.Key, From: &e.From, To: &e.To, Amount: &e.Amount}
	default:
		j.Entry = &entryJSON{Kind: e.Kind, Key: e.Key, Body: e.Body}
	}
	return json.Marshal(j)
}

// UnmarshalJSON implements json.Unmarshaler. Layout and the order of fields are free, but nothing else
// is: a person who reads the file must see exactly what Verify checks, so a field that is added, missing,
// repeated or spelt in another case is refused.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	var j receiptJSON
	if err := json.Unmarshal(data, &j); err != nil {
		return invalid("%v", err)
	}
	*r = Receipt{Position: j.Position, Outcome: j.Outcome, Proof: j.Proof}
	if t := j.Transfer; t != nil {
		r.Entry = ledger.Entry{Key: t.Key, From: t.From, To: t.To, Amount: t.Amount}
	} else if e := j.Entry; e != nil {
		r.Entry = ledger.Entry{Kind: e.Kind, Key: e.Key, Body: e.Body}
		if e.From != nil && e.To != nil && e.Amount != nil {
			r.Entry.From, r.Entry.To, r.Entry.Amount = *e.From, *e.To, *e.Amount
		}
	}
	again, err := r.MarshalJSON()
	if err != nil {
		return err
	}
	if !bytes.Equal(normalJSON(data), normalJSON(again)) || countTokens(data) != countTokens(again) {
		return invalid("the receipt is not in the form of version %d", FormatVersion)
	}
	return nil
}

// normalJSON sorts the fields of valid JSON and removes its layout.
func normalJSON(data []byte) []byte {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		return nil
	}
	normal, _ := json.Marshal(value) // a decoded value always encodes
	return normal
}

// countTokens notices repeated fields, which normalJSON hides.
func countTokens(data []byte) (n int) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	for ; ; n++ {
		if _, err := decoder.Token(); err == io.EOF {
			return n
		} else if err != nil {
			return -1
		}
	}
}
