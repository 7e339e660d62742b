package call

import (
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Results is written as an api.Results. Whole receipts can come to a hundred megabytes, so their text is made as it is sent.
type Results struct {
	Count    int
	At       func(i int) api.Result // which is four times the size of a client's
	Behind   bool
	Form     api.ReceiptForm // empty for none
	Receipts []proof.Proved  // by result
}

// flushBytes is how much of an answer is sent at once.
const flushBytes = 128 << 10

// resultWriter writes the usual result by hand, since reflection would take a fifth of a busy gateway's time.
type resultWriter struct {
	text     []byte
	time     time.Time // the last that was written; a block's results all have the same
	timeText []byte
}

var resultWriters = sync.Pool{New: func() any { return new(resultWriter) }}

func (r *Results) write(to io.Writer) error {
	w := resultWriters.Get().(*resultWriter)
	defer resultWriters.Put(w)
	w.text = append(w.text[:0], `{"results":[`...)
	var result api.Result
	for i := range r.Count {
		if i > 0 {
			w.text = append(w.text, ',')
		}
		result = r.At(i)
		err := w.open(&result)
		if err == nil && r.Form == api.Each && !r.Receipts[i].IsZero() {
			w.text, err = r.Receipts[i].AppendJSON(append(w.text, `,"receipt":`...))
		}
		if err != nil {
			return err
		}
		if w.text = append(w.text, '}'); len(w.text) >= flushBytes && !w.flush(to) {
			return nil
		}
	}
	if w.text = append(w.text, ']'); r.Form == api.Shared {
		w.text = append(w.text, `,"shared":`...)
		w.flush(to)
		if err := json.MarshalWrite(quietWriter{to}, proof.Share(r.Receipts)); err != nil {
			return err
		}
	}
	if r.Behind {
		w.text = append(w.text, `,"behind":true`...)
	}
	w.text = append(w.text, "}\n"...)
	w.flush(to)
	return nil
}

func writeReceipt(to io.Writer, receipt proof.Proved) (err error) {
	w := resultWriters.Get().(*resultWriter)
	defer resultWriters.Put(w)
	if w.text, err = receipt.AppendJSON(w.text[:0]); err == nil {
		w.text = append(w.text, '\n')
		w.flush(to)
	}
	return err
}

// open appends a result without its closing brace.
func (w *resultWriter) open(r *api.Result) error {
	usual := api.Result{Key: r.Key, Status: api.Committed, Position: r.Position, Outcome: r.Outcome, Time: r.Time}
	if *r != usual || r.Time.IsZero() {
		text, err := json.Marshal(r)
		if err == nil {
			w.text = append(w.text, text[:len(text)-1]...)
		}
		return err
	}
	if !r.Time.Equal(w.time) {
		w.time, w.timeText = r.Time, r.Time.UTC().AppendFormat(w.timeText[:0], time.RFC3339Nano)
	}
	b := r.Key.Append(append(w.text, `{"key":"`...))
	b = strconv.AppendUint(append(b, `","status":"committed","position":`...), r.Position, 10)
	b = append(append(b, `,"outcome":"`...), r.Outcome...)
	w.text = append(append(append(b, `","time":"`...), w.timeText...), '"')
	return nil
}

// flush reports whether the caller is still there.
func (w *resultWriter) flush(to io.Writer) bool {
	_, err := to.Write(w.text)
	w.text = w.text[:0]
	return err == nil
}

// quietWriter drops errors: if the caller has gone, there is nobody to tell.
type quietWriter struct{ io.Writer }

func (q quietWriter) Write(text []byte) (int, error) {
	_, _ = q.Writer.Write(text)
	return len(text), nil
}
