package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These commands fetch a processor's records from its gateway, and carry ISO 20022 messages to and from it.
func init() {
	register("find", "Find your payments, sent or received, by reference or UETR.", &findCommand{})
	register("events", "Follow a processor's debits, credits, holds, embargoes and suspensions until interrupted.", &eventsCommand{})
	register("receipt", "Print the receipt of a key, for tidewater verify.", &receiptCommand{})
	register("prove", "Print a proof of an account's balance, for tidewater verify.", &proveCommand{})
	register("send", "Send an ISO 20022 pacs.008, pacs.002, pacs.004, pacs.028, camt.056, camt.029 or pain.001, and print the statuses.", &sendCommand{})
	register("receive", "Wait for the next payment or return to you, and print it as a pacs.008 or pacs.004.", &receiveCommand{})
	register("iban", "Print an account's IBAN.", &ibanCommand{})
}

type findCommand struct {
	Reference string             `required:"" xor:"by" help:"The whole reference."`
	UETR      string             `required:"" xor:"by" name:"uetr" help:"The UETR that a payment was sent with, or delivered to you with."`
	After     uint64             `placeholder:"POSITION" help:"Start after this position."`
	Processor ledger.ProcessorID `help:"Whose payments, in a local network."`
	gatewayFlags
}

func (c *findCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	query := url.Values{"reference": {c.Reference}, "uetr": {c.UETR}, "limit": {"1000"}, "wait": {c.Wait.String()}}
	all := api.Payments{Results: []api.Payment{}, NextAfter: c.After, More: true}
	for all.More && err == nil {
		query.Set("after", strconv.FormatUint(all.NextAfter, 10))
		var page api.Payments
		if err = caller.Get(ctx, "/v1/transfers?"+query.Encode(), &page); err == nil {
			all.NextAfter, all.More, err = page.NextAfter, page.More, printOrKeep(out, &all.Results, page.Results, describePayment)
		}
	}
	if err != nil {
		return err
	}
	return out.print(all, "searched up to position %d", all.NextAfter)
}

func describePayment(p *api.Payment) string {
	if p.End == nil {
		return describeEvent(&p.Event)
	}
	return describeEvent(&p.Event) + "\n  " + describeEvent(p.End)
}

func describeEvent(e *api.Event) string {
	text := fmt.Sprintf("%s position %d: %s of %d from %s to %s, %s",
		e.Time.Format(time.RFC3339), e.Position, e.Kind, e.Amount, e.From, e.To, e.Outcome)
	if at := fmt.Sprintf("%s position %d: ", e.Time.Format(time.RFC3339), e.Position); e.Kind.Embargoes() || e.Kind.NamesAccount() {
		text = fmt.Sprintf("%s%s of %s", at, e.Kind, e.To)
	} else if e.Kind == ledger.Permit {
		text = fmt.Sprintf("%spermit to pay %d from %s to %s", at, e.Permitted, e.From, e.To)
	} else if e.Suspended != nil && *e.Suspended {
		text = at + "your processor is suspended"
	} else if e.Suspended != nil {
		text = at + "your processor is reinstated"
	}
	if !e.HoldUntil.IsZero() {
		text += " until " + e.HoldUntil.Format(time.RFC3339)
	}
	if e.Hold != 0 {
		text += fmt.Sprintf(", ending the hold at %d", e.Hold)
	}
	if e.Released != 0 {
		text += fmt.Sprintf(", releasing %d", e.Released)
	}
	if e.Returns != 0 {
		text += fmt.Sprintf(", returning %d", e.Returns)
	} else if e.UncheckedReturns != 0 {
		text += fmt.Sprintf(", said to return %d (unchecked)", e.UncheckedReturns)
	}
	if e.Reference != "" {
		text += fmt.Sprintf(", %q", e.Reference) // quoted, since another processor may have written it
	}
	if e.Memo != "" && utf8.ValidString(string(e.Memo)) { // --json has any other
		text += fmt.Sprintf(", with the memo %q", string(e.Memo))
	}
	return text
}

type eventsCommand struct {
	Processor ledger.ProcessorID `help:"Whose events, in a local network."`
	After     uint64             `placeholder:"POSITION" help:"Start after this position."`
	Count     int                `placeholder:"N" help:"Stop after this many. With --json, which prints them at the end, it is required."`
	gatewayFlags
}

func (c *eventsCommand) Run(ctx context.Context, out *output) error {
	if out.JSON && c.Count <= 0 {
		return usagef("--json needs --count")
	}
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	caller.HTTP.Timeout = 0
	var kept []api.Event
	var printErr error
	err = caller.Events(ctx, c.After, func(e api.Event) bool {
		if out.JSON {
			kept = append(kept, e)
		} else {
			printErr = out.print(nil, "%s", describeEvent(&e))
		}
		c.Count--
		return c.Count != 0 && printErr == nil
	})
	if ctx.Err() != nil {
		err = nil
	}
	if err == nil && out.JSON {
		return out.print(map[string]any{"events": kept}, "")
	}
	return cmp.Or(err, printErr)
}

type receiptCommand struct {
	Key       ledger.Key         `arg:"" help:"One of your keys."`
	Processor ledger.ProcessorID `help:"Whose key, in a local network."`
	gatewayFlags
}

func (c *receiptCommand) Run(ctx context.Context, out *output) error {
	return c.printJSON(ctx, out, c.Processor, fmt.Sprintf("/v1/transfers/%s/receipt", c.Key))
}

type proveCommand struct {
	Account ledger.Account `arg:"" help:"One of your accounts."`
	gatewayFlags
}

func (c *proveCommand) Run(ctx context.Context, out *output) error {
	return c.printJSON(ctx, out, c.Account.Processor, fmt.Sprintf("/v1/accounts/%s/proof", c.Account))
}

// printJSON prints a gateway's answer as it is.
func (f *gatewayFlags) printJSON(ctx context.Context, out *output, p ledger.ProcessorID, path string) error {
	caller, err := f.caller(p, false)
	if err != nil {
		return err
	}
	answer, _, err := caller.Exchange(ctx, path+"?wait="+f.Wait.String(), nil)
	if err != nil {
		return err
	}
	return out.print(json.RawMessage(answer), "%s", answer)
}

type sendCommand struct {
	File      string             `arg:"" help:"The message. It is safe to send again."`
	Processor ledger.ProcessorID `help:"The sending processor, in a local network."`
	gatewayFlags
}

func (c *sendCommand) Run(ctx context.Context, out *output) error {
	message, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	report, _, err := caller.Exchange(ctx, "/v1/iso20022/messages?wait="+c.Wait.String(), message)
	if err != nil {
		return err
	}
	return cmp.Or(out.print(map[string]any{"documents": []string{string(report)}}, "%s", escape.TerminalXML(string(report))), iso20022.Unmet(message, report))
}

type receiveCommand struct {
	Processor ledger.ProcessorID `help:"The receiving processor, in a local network."`
	Cursor    *string            `xor:"from" help:"The cursor that came with the last message that you have handled, or at first a position. Payers take turns."`
	After     uint64             `xor:"from" placeholder:"POSITION" help:"Take the first message after a position, in the log's order. That of a message is its ClrSysRef, or the number in its Assgnmt/Id."`
	gatewayFlags
}

func (c *receiveCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	var d api.Delivery
	if c.Cursor != nil {
		d, err = caller.ReceiveInTurn(ctx, *c.Cursor, c.Wait)
	} else {
		d.Message, d.Position, err = caller.Receive(ctx, c.After, c.Wait)
		d.Cursor = fmt.Sprint(d.Position)
	}
	if err != nil {
		return err
	}
	if d.Message == nil { // the former cursor would fall behind a horizon
		none := fmt.Errorf("no payment came within %v; go on from %s", c.Wait, d.Cursor)
		if out.JSON {
			return errors.Join(none, out.print(map[string]any{"error": none.Error(), "cursor": d.Cursor}, ""))
		}
		return none
	}
	shown, text := map[string]any{"position": d.Position, "document": string(d.Message)}, string(d.Message)
	if c.Cursor != nil {
		shown["cursor"], text = d.Cursor, fmt.Sprintf("%s<!-- cursor %s -->\n", text, d.Cursor)
	}
	return out.print(shown, "%s", escape.TerminalXML(text))
}

type ibanCommand struct {
	Account ledger.Account `arg:"" help:"Any account, as processor:index."`
}

func (c *ibanCommand) Run(out *output) error {
	iban := iso20022.IBAN(c.Account)
	return out.print(map[string]any{"account": c.Account, "iban": iban}, "%s", iban)
}

// printXML prints each page of a gateway's answer.
func printXML(ctx context.Context, out *output, caller *api.Caller, path string) error {
	var documents []string
	for path != "" {
		document, next, err := caller.Exchange(ctx, path, nil)
		if err != nil {
			return err
		}
		documents, path = append(documents, string(document)), next
	}
	return out.print(map[string]any{"documents": documents}, "%s", escape.TerminalXML(strings.Join(documents, "")))
}
