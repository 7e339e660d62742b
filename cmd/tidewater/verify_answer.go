package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/proof"
)

// receiptsFile is one receipt, or a gateway's answer with many.
type receiptsFile struct {
	isAnswer bool
	all      []*proof.Receipt
	stated   []*proof.Receipt // those of committed results, which leaves out their neighbours under protocol 3
	unproved int              // the other results
}

// readReceipts checks that an answer's results say what their receipts do. It verifies no receipt.
func readReceipts(path string) (*receiptsFile, error) {
	data, err := anchors.ReadText(path)
	if err != nil {
		return nil, err
	}
	var answer api.Results
	var fields map[string]jsontext.Value
	strict := json.RejectUnknownMembers(true)
	switch err = json.Unmarshal(data, &fields, jsontext.AllowDuplicateNames(true)); {
	case err == nil && (fields["results"] != nil || fields["shared"] != nil):
		err = json.Unmarshal(data, &answer, strict)
	case err == nil && fields["blocks"] != nil:
		err = json.Unmarshal(data, &answer.Shared, strict)
		fields["shared"] = data
	default:
		r, err := parseReceipt(data)
		return &receiptsFile{all: []*proof.Receipt{r}, stated: []*proof.Receipt{r}}, err
	}
	if err != nil {
		return nil, err
	}
	if answer.Shared != nil && !isEncodingOf(answer.Shared, fields["shared"]) {
		return nil, fmt.Errorf("%w: the shared receipts lack a field, or have one that must be left out", proof.ErrInvalid)
	}
	return receiptsOf(&answer)
}

// isEncodingOf leaves only layout and the order of fields free, as for a whole receipt.
func isEncodingOf(shared *proof.Shared, text jsontext.Value) bool {
	again, err := json.Marshal(shared)
	given, err1 := jsontext.AppendFormat(nil, text, jsontext.ReorderRawObjects(true))
	want, err2 := jsontext.AppendFormat(nil, again, jsontext.ReorderRawObjects(true))
	return errors.Join(err, err1, err2) == nil && slices.Equal(given, want)
}

func receiptsOf(answer *api.Results) (f *receiptsFile, err error) {
	f = &receiptsFile{isAnswer: true}
	if answer.Shared != nil {
		if f.all, err = answer.Shared.Receipts(); err != nil {
			return nil, err
		}
	}
	shared := map[uint64]*proof.Receipt{}
	for _, r := range f.all {
		shared[r.Position] = r
	}
	for i := range answer.Results {
		result := &answer.Results[i]
		r := shared[result.Position]
		if result.Receipt != nil {
			r, f.all = result.Receipt, append(f.all, result.Receipt)
		}
		switch {
		case r == nil && result.Status != api.Committed && *result == api.Result{Key: result.Key, KeyAsGiven: result.KeyAsGiven, Status: result.Status}:
			f.unproved++
		case r == nil:
			return nil, fmt.Errorf("the result for key %v has no receipt: ask with receipts=each or receipts=shared", result.Key)
		case !result.Fits(r):
			return nil, fmt.Errorf("%w: the result for key %v does not say what its receipt does", proof.ErrInvalid, result.Key)
		default:
			f.stated = append(f.stated, r)
		}
	}
	if len(answer.Results) == 0 {
		for _, position := range slices.Sorted(maps.Keys(shared)) {
			f.stated = append(f.stated, shared[position])
		}
	}
	if len(f.stated) == 0 {
		return nil, errors.New("it has no receipt, since nothing in it is committed")
	}
	return f, nil
}
