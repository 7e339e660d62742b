package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("token", "Add, list and revoke a gateway's tokens. It needs no restart.", &tokenCommand{})
}

type tokenCommand struct {
	Add    tokenAddCommand    `cmd:"" help:"Make a token and print it. Only its hash is stored."`
	List   tokenListCommand   `cmd:"" help:"Show each token's name, scopes and limits."`
	Revoke tokenRevokeCommand `cmd:"" help:"Remove a token. Within a second, the gateway refuses it, and logs that for the others."`
}

type tokenFileFlag struct {
	TokenFile string `required:"" placeholder:"FILE" help:"The gateway's token file."`
}

type tokenAddCommand struct {
	Name   string         `arg:"" help:"Who or what will hold it."`
	Scopes []tokens.Scope `required:"" enum:"read,pay,administer" help:"One or more of ${enum}, with commas between them."`
	// These bound what a stolen token can do. They are off since only you know what its holder needs. Turn them on for every token that
	// needs less than all. See journal/limited-tokens.md.
	Accounts  []api.AccountRange `placeholder:"0:7,0:100-0:199" help:"Let it pay only from these accounts, and answer only the holds that are payable to them."`
	MaxAmount *int64             `placeholder:"N" help:"Let it move at most so many minor units in one entry."`
	NoIssue   bool               `help:"Keep it from issuing money, though it may administer."`
	tokenFileFlag
}

func (c *tokenAddCommand) Run(out *output) error {
	var limits *api.TokenLimits
	if c.MaxAmount != nil && *c.MaxAmount <= 0 {
		return usagef("--max-amount must be positive")
	} else if c.Accounts != nil || c.MaxAmount != nil || c.NoIssue {
		limits = &api.TokenLimits{Accounts: c.Accounts, MaxAmount: *cmp.Or(c.MaxAmount, new(int64)), NoIssue: c.NoIssue}
	}
	token, err := tokens.AddLimited(c.TokenFile, c.Name, limits, c.Scopes...)
	if err != nil {
		return err
	}
	made := struct {
		tokens.Grant
		Token string `json:"token"`
	}{tokens.Grant{Name: c.Name, Scopes: c.Scopes, Limits: limits}, token}
	if err := out.printOnce(made, token); err != nil {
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
		fmt.Fprintf(&table, "%-24s %s%s\n", grant.Name, grant.ScopeList(), grant.LimitList())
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
	live, _ := tokens.Load(c.TokenFile) // Revoke says what is wrong with the file
	ids, err := tokens.Revoke(c.TokenFile, c.Name)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(live, func(g tokens.Grant) bool { return g.Name == c.Name }) {
		fmt.Fprintf(stderr, "%s was no longer in use in %s, so this revokes the IDs that it had there: %v\n", c.Name, c.TokenFile, ids)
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
		at, err := c.tell(ctx, caller, id)
		if err != nil {
			return 0, err
		}
		position = max(position, at)
	}
	return position, nil
}

// tell gives a gateway that does not know the token the time to read its file, since the token may be new.
func (c *tokenRevokeCommand) tell(ctx context.Context, caller *api.Caller, id ledger.User) (position uint64, _ error) {
	const tries, pause = 10, 200 * time.Millisecond
	request := api.Revocation{TokenID: id.String(), Processor: c.Processor}
	for try := 1; ; try++ {
		var answer api.Revoked
		err := caller.Post(ctx, api.RevocationsPath+"?wait="+c.Wait.String(), request, &answer)
		if p, _ := errors.AsType[*api.Problem](err); p == nil || p.Field != "token_id" || try == tries {
			return answer.Position, err
		}
		time.Sleep(pause)
	}
}
