package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("participants", "List the processors, who is suspended, and your limits. The authority also gets their totals.", &participantsCommand{})
}

type participantsCommand struct {
	Processor   ledger.ProcessorID `help:"Whose gateway to ask, in a local network; 65535 for the authority's."`
	MinPosition uint64             `placeholder:"N" help:"Wait for the log to reach this position."`
	gatewayFlags
}

func (c *participantsCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	var list api.Participants
	if err := caller.Get(ctx, fmt.Sprintf("/v1/participants?min_position=%d&wait=%v", c.MinPosition, c.Wait), &list); err != nil {
		return err
	}
	var text strings.Builder
	for _, p := range list.Participants {
		fmt.Fprintf(&text, "processor %d, %q", p.Processor, p.Name)
		if p.Suspended {
			text.WriteString(", suspended")
		}
		if p.Total != nil && p.Held != nil {
			fmt.Fprintf(&text, ": %s in all, and %s held", p.Total, p.Held)
		}
		text.WriteString("\n")
	}
	if list.Limits != (api.Limits{}) {
		fmt.Fprintf(&text, "your limits, up to two epochs late: %s\n", founding.FormatLimits(ledger.Limits(list.Limits)))
	}
	return out.print(list, "%sas of position %d", &text, list.Position)
}
