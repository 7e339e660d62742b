package call

import (
	"bytes"
	"io"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Results is written as an api.Results. Whole receipts can come to a hundred megabytes, so their text is made as it is sent.
type Results struct {
	Plain    api.Results
	Form     api.ReceiptForm // empty for none
	Receipts []proof.Proved  // by result
}

// flushBytes is how much of an answer is sent at once.
const flushBytes = 128 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *Results) write(w io.Writer) error {
	if r.Form == api.Shared {
		r.Plain.Shared = proof.Share(r.Receipts)
	}
	if r.Form != api.Each {
		return WriteJSON(w, &r.Plain)
	}
	b := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(b)
	b.Reset()
	b.WriteString(`{"results":[`)
	for i, receipt := range r.Receipts {
		if i > 0 {
			b.WriteByte(',')
		}
		if err := json.MarshalWrite(b, &r.Plain.Results[i]); err != nil {
			return err
		}
		if !receipt.IsZero() {
			b.Truncate(b.Len() - 1)
			text, err := receipt.AppendJSON(append(b.AvailableBuffer(), `,"receipt":`...))
			if err != nil {
				return err
			}
			b.Write(append(text, '}'))
		}
		if b.Len() >= flushBytes && !flush(w, b) {
			return nil
		}
	}
	b.WriteByte(']')
	if r.Plain.Behind {
		b.WriteString(`,"behind":true`)
	}
	b.WriteString("}\n")
	flush(w, b)
	return nil
}

// flush reports whether the caller is still there. If not, there is nobody to tell.
func flush(w io.Writer, b *bytes.Buffer) bool {
	_, err := b.WriteTo(w)
	return err == nil
}
