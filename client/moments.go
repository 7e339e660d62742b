package client

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const maxMoments = 1024

// moment is a block's positions, and its time.
type moment struct {
	after, through uint64
	time           int64
}

// moments has those of the latest blocks that logged anything.
type moments struct {
	height, position uint64 // of the last header
	latest           []moment
}

func (m *moments) note(h *proof.Header) {
	if h.Height == m.height+1 && h.Position > m.position {
		m.latest = append(m.latest[max(0, len(m.latest)+1-maxMoments):], moment{m.position, h.Position, h.Time})
	}
	if h.Height > m.height {
		m.height, m.position = h.Height, h.Position
	}
}

func (bs *blocks) timeOf(position uint64) (at int64, known bool) {
	bs.mu.RLock()
	defer bs.mu.RUnlock()
	for _, m := range bs.moments.latest {
		if m.after < position && position <= m.through {
			return m.time, true
		}
	}
	return 0, false
}

// TimeOf returns when a position was logged, whoever's it is. That tells whether a record from elsewhere is of this log.
// Its errors are those of ReceiptAt, but for ErrForeignEntry and ErrSendersReceipt. A recent position needs no validator.
func (c *Archive) TimeOf(ctx context.Context, position uint64) (time.Time, error) {
	if at, known := c.blocks.timeOf(position); known {
		return time.Unix(0, at), nil
	}
	block, err := c.blockOf(ctx, position)
	return block.time, err
}

// ProtocolAt returns the protocol under which a position was logged, whoever's it is. It has the errors of TimeOf.
func (c *Archive) ProtocolAt(ctx context.Context, position uint64) (ledger.Protocol, error) {
	block, err := c.blockOf(ctx, position)
	return block.protocol, err
}

// heading is what anyone may know of a block.
type heading struct {
	mark     proof.Mark
	time     time.Time
	protocol ledger.Protocol
}

func (c *Archive) blockOf(ctx context.Context, position uint64) (heading, error) {
	line, _ := ctx.Value(lineKey{}).(ReceiptLine)
	switch reply, err := c.readInLine(ctx, line, func(w *writer.Writer, request uint64) { w.ReceiptInLine(request, position, line) }); {
	case errors.Is(err, ErrForeignEntry):
		return heading{reply.Foreign.Block, time.Unix(0, reply.Foreign.Time), reply.Foreign.Protocol}, nil
	case errors.Is(err, ErrSendersReceipt):
		return heading{reply.Update.Header.Mark(), time.Unix(0, reply.Update.Header.Time), reply.Update.Header.Version}, nil
	case err != nil:
		return heading{}, err
	default:
		return heading{reply.Receipt.Proof.Header.Mark(), time.Unix(0, reply.Receipt.Time), reply.Receipt.Proof.Header.Version}, nil
	}
}
