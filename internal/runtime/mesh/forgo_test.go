package mesh

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// narrow gives 16 KiB after each pause.
type narrow struct {
	io.Reader
	pause time.Duration
}

func (n narrow) Read(p []byte) (int, error) {
	time.Sleep(n.pause)
	return n.Reader.Read(p[:min(len(p), 16<<10)])
}

func TestOnlyALongAnswerThatIsForgoneEndsItsConnection(t *testing.T) {
	for name, c := range map[string]struct {
		pause   time.Duration
		forgone uint64
		again   wire.Message
		want    error
	}{
		"forgone":         {50 * time.Millisecond, 7, &wire.GetPage{Request: 8}, errForgone},
		"on a wide link":  {time.Millisecond, 7, note(0), io.EOF},
		"another request": {50 * time.Millisecond, 8, note(0), io.EOF},
		"asked for again": {50 * time.Millisecond, 7, &wire.GetPage{Request: 7}, io.EOF},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, frame := &link{forgone: []uint64{c.forgone}}, encode(large(7))
			l.want(encode(c.again))
			r := reader{
				conn: &conn{}, in: narrow{bytes.NewReader(append(lengths(bulkBit|uint32(len(frame))), frame...)), c.pause},
				records: new(records), limits: limits{bulk: len(frame)}, budget: &budget{limit: len(frame)}, progress: l.progress,
			}
			err := r.run(func([]byte) error { return nil })
			if whole := l.arrived.Load() == uint64(len(frame)-lengthBytes); !errors.Is(err, c.want) || whole != errors.Is(err, io.EOF) {
				t.Errorf("%s: %v after %d bytes", name, err, l.arrived.Load())
			}
		})
	}
}

func TestTheCreditsOfAFullBlockFitInAnAnswer(t *testing.T) {
	params := ledger.DefaultParams(1, 4, ledger.DefaultRound, time.Minute)
	shortest := ledger.Logged{Entry: ledger.Entry{Kind: ledger.Accept, Resolves: 1}}
	shortest.Bytes = shortest.Append(nil)
	if size := params.BlockBytes() / len(shortest.Bytes) * (len(shortest.AppendCredit(nil)) + ledger.SaltSize); size+slack > bulkLimit(params) {
		t.Errorf("they take %d bytes, and the limit is %d", size, bulkLimit(params))
	}
}
