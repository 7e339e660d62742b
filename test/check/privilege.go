package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// revokeWithin is twice what the processors' guide gives a gateway to take up a change of its tokens.
const revokeWithin = 2 * time.Second

func grantsPath(out string, processor int) string {
	return filepath.Join(out, fmt.Sprintf("gateway-%d.grants", processor))
}

// grantTokens gives the client's gateways a token file of their own, with a further token for each single scope.
func (c *client) grantTokens(n *network, out string) error {
	path := grantsPath(out, c.processor)
	grants, err := os.ReadFile(grantsPath(filepath.Join(n.dir, "keys"), c.processor))
	if err = errors.Join(err, os.WriteFile(path, grants, 0o600)); err != nil {
		return err
	}
	c.tokens = map[string]string{}
	for _, scope := range []string{"read", "pay", "administer"} {
		var added struct{ Token string }
		err := n.tidewater(context.Background(), &added, "token", "add", "only-"+scope, "--scopes", scope, "--token-file", path)
		if err != nil {
			return err
		}
		c.tokens[scope] = added.Token
	}
	return nil
}

// trespass draws a call that must get 403: about another processor's account, or with a token that lacks the scope.
func (c *client) trespass(ctx context.Context, g *gateway) func() {
	caller, o := *g, &op{Kind: opForbidden, Due: http.StatusForbidden}
	lacking := func(scopes ...string) {
		scope := scopes[c.rng.IntN(len(scopes))]
		caller.token, o.Note = c.tokens[scope], "with only the scope "+scope+", "
	}
	account := c.account(c.processor)
	switch c.rng.IntN(8) {
	case 0:
		lacking("read", "administer")
		o.Transfers = []transfer{c.fresh()}
	case 1:
		lacking("read", "administer")
		o.Transfers = []transfer{{Key: c.key(), terms: terms{Kind: "accept", Hold: 1 + c.rec.position()}}}
	case 2:
		lacking("read", "pay")
		o.Transfers = []transfer{c.freeze("freeze", hotAccounts)}
	case 3, 4:
		lacking("pay", "administer")
	case 5: // there is no such account
		account = fmt.Sprintf("%d:4000000000", (c.processor+1)%len(c.payees))
	default:
		account = c.account((c.processor + 1) % len(c.payees))
	}
	reads := []string{
		"/v1/accounts/%s", "/v1/accounts/%s/statement", "/v1/accounts/%s/proof", "/v1/accounts/%s/profile",
		fmt.Sprintf("/v1/balances?accounts=%d:1,%%s", c.processor),
	}
	path, body := fmt.Sprintf(reads[c.rng.IntN(len(reads))], account), []byte(nil)
	if o.Transfers != nil {
		path, body = requestOf(o.Transfers)
	}
	o.Note += path
	return func() { caller.call(ctx, o, path, body, func([]byte) error { return nil }) }
}

// revokeToken takes a token from a running gateway, which must then refuse it.
func (l *load) revokeToken(ctx context.Context) error {
	caller, grants := *l.prober.writer(), grantsPath(filepath.Join(l.out, "gateways"), l.prober.processor)
	caller.token = l.prober.tokens["pay"]
	caller.submit(ctx, opSubmit, []transfer{l.prober.probe()}, gatewayWait)
	if err := l.net.tidewater(ctx, new(any), "token", "revoke", "only-pay", "--token-file", grants); err != nil {
		return err
	}
	sleep(ctx, revokeWithin)
	o := &op{Kind: opForbidden, Due: http.StatusUnauthorized, Note: "a revoked token"}
	o.Transfers = []transfer{l.prober.probe()}
	path, body := requestOf(o.Transfers)
	caller.call(ctx, o, path, body, func([]byte) error { return nil })
	return nil
}
