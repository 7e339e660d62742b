package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

func init() {
	register("token", "Add, list and revoke a gateway's tokens. It needs no restart.", &tokenCommand{})
}

type tokenCommand struct {
	Add    tokenAddCommand    `cmd:"" help:"Make a token and print it. Only its hash is stored."`
	List   tokenListCommand   `cmd:"" help:"Show each token's name and scopes."`
	Revoke tokenRevokeCommand `cmd:"" help:"Remove a token. Within a second, the gateway refuses it."`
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
		return errors.Join(err, tokens.Revoke(c.TokenFile, c.Name)) // nobody has it, and a repeat needs its name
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
}

func (c *tokenRevokeCommand) Run(out *output) error {
	if err := tokens.Revoke(c.TokenFile, c.Name); err != nil {
		return err
	}
	return out.print(map[string]string{"revoked": c.Name}, "revoked %s", c.Name)
}
