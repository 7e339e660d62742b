package client

import (
	"context"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// CommitAny takes even a rotation that Rotate would not make.
func (c *Client) CommitAny(ctx context.Context, e ledger.Entry) (Result, error) {
	return c.commitOne(ctx, e)
}

// KeepingNoNews has a feed that waits read its later blocks again.
func KeepingNoNews(o Options) Options {
	o.arrearsBytes = 1
	return o
}
