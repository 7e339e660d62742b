package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("token", "Add, list and revoke a gateway's tokens. It needs no restart.", &tokenCommand{})
}

type tokenCommand struct {
	Add    tokenAddCommand    `cmd:"" help:"Make a token and print it. Only its hash is stored."`
	List   tokenListCommand   `cmd:"" help:"Show each token's name and scopes."`
	Revoke tokenRevokeCommand `cmd:"" help:"Remove a token. Within a second, the gateway refuses it, and logs that for the others."`
}

type tokenFileFlag struct {
	TokenFile string `required:"" placeholder:"FILE" help:"The gateway's token file."`
}

type tokenAddCommand struct {
	Name   string         `arg:"" help:"Who or what will hold it."`
	Scopes []tokens.Scope `required:"" enum:"read,pay,administer" help:"One or more of ${enum}, with commas between them."`
	tokenFileFlag
}

func (c *tokenAddCommand) Run(out *output) error {
	token, err := tokens.Add(c.TokenFile, c.Name, c.Scopes...)
	if err != nil {
		return err
	}
	if err := out.printOnce(map[string]any{"name": c.Name, "scopes": c.Scopes, "token": token}, token); err != nil {
		_, unrevoked := tokens.Revoke(c.TokenFile, c.Name) // nobody has it, and a repeat needs its name
		return errors.Join(err, unrevoked)
	}
	return nil
}

type tokenListCommand struct{ tokenFileFlag }

func (c *tokenListCommand) Run(out *output) error {
	grants, err := tokens.Load(c.TokenFile)
	if err != nil {
		return err
	}
	var table strings.Builder
	for _, grant := range grants {
		fmt.Fprintf(&table, "%-24s %s\n", grant.Name, grant.ScopeList())
	}
	return out.print(map[string]any{"tokens": append([]tokens.Grant{}, grants...)}, "%s", &table)
}

type tokenRevokeCommand struct {
	Name string `arg:"" help:"The token's name."`
	tokenFileFlag
	// This tells when the revocation is in force, and reaches a gateway that does not see the file. It is off since it needs a running
	// gateway and a second token. Turn it on for a token that may be stolen. See journal/revocations-in-the-log.md.
	Confirm   bool                `help:"Also tell a gateway, with another token that may administer, and wait for the revocation's position in the log."`
	Processor *ledger.ProcessorID `help:"Whose token it is. Give it if that gateway does not know the token, or to choose one in a local network."`
	gatewayFlags
}

func (c *tokenRevokeCommand) Run(ctx context.Context, out *output) error {
	ids, err := tokens.Revoke(c.TokenFile, c.Name)
	if err != nil {
		return err
	}
	result := struct {
		Revoked  string `json:"revoked"`
		Position uint64 `json:"position,omitempty"`
	}{Revoked: c.Name}
	if !c.Confirm {
		fmt.Fprintln(stderr, "this is not yet in force in the log; a gateway that reads this file will log it, and --confirm waits for its position")
		return out.print(result, "revoked %s", c.Name)
	}
	if result.Position, err = c.confirm(ctx, ids); err != nil {
		return fmt.Errorf("%s is revoked in %s, but not yet in force in the log, as far as is known; this command can be repeated: %w", c.Name, c.TokenFile, err)
	}
	return out.print(result, "revoked %s; nothing of it is logged after position %d", c.Name, result.Position)
}

// confirm begins with the last token of that name, which is the likeliest to have been in use.
func (c *tokenRevokeCommand) confirm(ctx context.Context, ids []ledger.User) (position uint64, _ error) {
	caller, err := c.caller(*cmp.Or(c.Processor, new(ledger.ProcessorID)), false)
	if err != nil {
		return 0, err
	}
	for _, id := range slices.Backward(ids) {
		var answer api.Revoked
		request := api.Revocation{TokenID: id.String(), Processor: c.Processor}
		if err := caller.Post(ctx, api.RevocationsPath+"?wait="+c.Wait.String(), request, &answer); err != nil {
			return 0, err
		}
		position = max(position, answer.Position)
	}
	return position, nil
}
