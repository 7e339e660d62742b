package main

import (
	"cmp"
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("close", "Close an empty account.", &closeCommand{})
	register("reopen", "Undo the closure of an account.", &closeCommand{reopen: true})
	register("permit", "Let one payment out of an account that you have frozen or embargoed.", &permitCommand{})
}

type closeCommand struct {
	Account ledger.Account `arg:"" help:"One of your accounts."`
	termsFlags
	submitFlags
	reopen bool
}

func (c *closeCommand) Run(ctx context.Context, out *output) error {
	c.times = c.Deadline.asFlag("deadline")
	closure := api.Closure{Key: c.key(), Account: c.Account, Reopen: c.reopen, Reference: c.Reference, Deadline: c.Deadline.Time}
	return c.submit(ctx, out, c.Account.Processor, "/v1/closures", api.Closures{Closures: []api.Closure{closure}})
}

type permitCommand struct {
	From      ledger.Account      `arg:"" help:"The frozen account."`
	To        ledger.Account      `arg:"" help:"The payee that the payment must have."`
	Amount    int64               `arg:"" help:"Its exact amount, in minor units."`
	Processor *ledger.ProcessorID `help:"Who gives the permit, in a local network: 65535 for an embargo (default: the account's processor)."`
	termsFlags
	submitFlags
}

func (c *permitCommand) Run(ctx context.Context, out *output) error {
	c.times = c.Deadline.asFlag("deadline")
	permit := api.Permit{Key: c.key(), From: c.From, To: c.To, Amount: c.Amount, Reference: c.Reference, Deadline: c.Deadline.Time}
	return c.submit(ctx, out, *cmp.Or(c.Processor, &c.From.Processor), "/v1/permits", api.Permits{Permits: []api.Permit{permit}})
}
