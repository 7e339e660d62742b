package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

// headersRead ends an answer of /headers once its blocks come to so many bytes.
const headersRead = 4 << 20

// showHeaders serves /headers?from=H: the encodings of the next headers. That reads their blocks, so all callers together get a quarter of one thread.
func (n *node) showHeaders() http.HandlerFunc {
	var turn sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		from, err := strconv.ParseUint(r.FormValue("from"), 10, 64)
		if err != nil || from == 0 {
			http.Error(w, "from must be a height", http.StatusBadRequest)
			return
		}
		n.show(func() (any, error) {
			turn.Lock()
			defer func(began time.Time) { time.AfterFunc(3*time.Since(began), turn.Unlock) }(time.Now())
			return n.headersFrom(r.Context(), from)
		})(w, r)
	}
}

func (n *node) headersFrom(ctx context.Context, height uint64) (encoded []canon.Hex, err error) {
	h := n.feed.latest()
	for size := 0; size < headersRead && height <= h.height && ctx.Err() == nil; height++ {
		b, err := overlay{n.store, h}.Block(height)
		if errors.Is(err, catchup.ErrGone) {
			b, err = n.codedBlock(ctx, height)
		}
		if err != nil && len(encoded) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		encoded, size = append(encoded, canon.Encode(&b.Header)), size+catchup.BlockSize(b)
	}
	return encoded, nil
}

func (n *node) codedBlock(ctx context.Context, height uint64) (*proof.Block, error) {
	disk, err := n.history.beginReading(ctx, n.self, nil)
	if err != nil {
		return nil, err
	}
	defer disk.end()
	return disk.Block(height)
}

// HeadersOf returns what asks a validator's status port for one or more headers.
func HeadersOf(ctx context.Context, url string) func(from uint64) ([]proof.Header, error) {
	return func(from uint64) ([]proof.Header, error) {
		var encoded []canon.Hex
		if err := Get(ctx, url, fmt.Sprint("/headers?from=", from), &encoded); err != nil {
			return nil, fmt.Errorf("header %d needs a validator that holds that block, such as an archive: %w", from, err)
		} else if len(encoded) == 0 {
			return nil, errors.New("the validator's log ends before the anchor")
		}
		headers := make([]proof.Header, len(encoded))
		for i := range encoded {
			if err := canon.Decode(encoded[i], &headers[i]); err != nil {
				return nil, err
			}
		}
		return headers, nil
	}
}
