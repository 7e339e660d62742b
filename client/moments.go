package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/proof"
)

const maxMoments = 1024

// moment is a block's last position, and its time.
type moment struct {
	position uint64
	time     int64
}

// moments has those of the latest blocks that logged anything.
type moments []moment

func (m *moments) note(h *proof.Header) {
	if n := len(*m); n == 0 || h.Position > (*m)[n-1].position {
		*m = append((*m)[max(0, n+1-maxMoments):], moment{h.Position, h.Time})
	}
}

// LoggedAt reports whether the log has a position, whoever's it is, and logged it at a time. No two logs do so alike, so this
// tells whether a record from elsewhere is of this log. The last position of a recent block needs no validator.
func (c *Client) LoggedAt(ctx context.Context, position uint64, at time.Time) (bool, error) {
	c.blocks.mu.RLock()
	seen := slices.Contains(c.blocks.moments, moment{position, at.UnixNano()})
	c.blocks.mu.RUnlock()
	if seen {
		return true, nil
	}
	line, _ := ctx.Value(lineKey{}).(ReceiptLine)
	switch reply, err := c.readInLine(ctx, line, func(w *writer.Writer, request uint64) { w.ReceiptInLine(request, position, line) }); {
	case errors.Is(err, ErrForeignEntry):
		return reply.Foreign.Time == at.UnixNano(), nil
	case errors.Is(err, ErrNotFound):
		return false, nil
	case err != nil:
		return false, err
	default:
		return reply.Receipt.Time == at.UnixNano(), nil
	}
}
