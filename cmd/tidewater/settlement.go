package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/reads"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("net-positions", "Show what you and each other processor have paid each other in a period.", &netPositionsCommand{})
	register("settlement", "Show everyone's net positions for a period, as the clearing authority.", &settlementCommand{})
}

type periodFlags struct {
	From string `nonempty:"" placeholder:"TIME" help:"The first time to count: a date in UTC, or an RFC 3339 time."`
	To   string `nonempty:"" placeholder:"TIME" help:"The first time to leave out."`
	gatewayFlags
}

func (f *periodFlags) period() (view.Period, error) {
	period, p := view.ParsePeriod("--from", f.From, "--to", f.To)
	if p != nil {
		return period, usageError{p}
	}
	return period, nil
}

func (f *periodFlags) get(ctx context.Context, p ledger.ProcessorID, path string, answer any) error {
	caller, err := f.caller(p, false)
	if err != nil {
		return err
	}
	return caller.Get(ctx, path+"?"+url.Values{"from": {f.From}, "to": {f.To}, "wait": {f.Wait.String()}}.Encode(), answer)
}

type netPositionsCommand struct {
	Processor ledger.ProcessorID `help:"Whose positions, in a local network."`
	periodFlags
}

func (c *netPositionsCommand) Run(ctx context.Context, out *output) error {
	period, err := c.period()
	if err != nil {
		return err
	}
	var net api.NetPositions
	if err := c.get(ctx, c.Processor, "/v1/net-positions", &net); err != nil {
		return err
	}
	return out.print(net, "%s", settlementText(&api.Settlement{Processors: net.Counterparties, Position: net.Position, AsOf: net.AsOf}, period, "counterparty"))
}

type settlementCommand struct {
	Flows string `placeholder:"FILE" help:"Read what audit --flows has written, and ask no gateway."`
	periodFlags
}

func (c *settlementCommand) Run(ctx context.Context, out *output) error {
	period, err := c.period()
	if err != nil {
		return err
	}
	var settlement api.Settlement
	if c.Flows == "" {
		err = c.get(ctx, ledger.Authority, "/v1/settlement", &settlement)
	} else {
		settlement, err = c.readFile(call.TimeOf(period.Since), call.TimeOf(period.Before))
	}
	if err != nil {
		return err
	}
	return out.print(settlement, "%s", settlementText(&settlement, period, "processor"))
}

// readFile refuses to give part of a period that is over, as a gateway does.
func (c *settlementCommand) readFile(since, before time.Time) (api.Settlement, error) {
	flows, err := audit.ReadFlows(c.Flows, since, before)
	if err != nil {
		return api.Settlement{}, err
	} else if !flows.Closed && !before.IsZero() && before.Before(time.Now()) {
		return api.Settlement{}, fmt.Errorf("%s reaches only to %s; run its audit again", c.Flows, flows.Time.Format(time.RFC3339))
	}
	return reads.SettlementOf(flows), nil
}

func settlementText(s *api.Settlement, period view.Period, party string) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if len(s.Pairs) > 0 {
		fmt.Fprint(w, "payer\tpayee\tsent\treturned\tnet\n")
		for _, p := range s.Pairs {
			fmt.Fprintf(w, "%d\t%d\t%s\t%s\t%s\n", p.Payer, p.Payee, p.Sent, p.Returned, p.Net)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprint(w, party, "\tsent\treceived\tnet\n")
	for _, p := range s.Processors {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", p.Processor, p.Sent, p.Received, p.Net)
	}
	_ = w.Flush() // a strings.Builder cannot fail
	standing := "so far"
	if period.Before != 0 && s.AsOf.UnixNano() >= period.Before {
		standing = "final"
	}
	return fmt.Sprintf("%s%s, as of position %d at %s", &text, standing, s.Position, s.AsOf.Format(time.RFC3339))
}
