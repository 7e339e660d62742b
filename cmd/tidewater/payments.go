package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These commands are for people. Each makes one call to a gateway.
func init() {
	register("transfer", "Pay from one account to another.", &transferCommand{})
	register("balance", "Show balances.", &balanceCommand{})
	register("position", "Show the sums of a processor's balances and of its open holds.", &positionCommand{})
	register("status", "Show how a gateway is doing.", &statusCommand{})
	register("open", "Open an account.", &openCommand{})
	register("issue", "Create money, as the clearing authority.", &issueCommand{})
	register("redeem", "Destroy money in the clearing authority's account.", &redeemCommand{})
	register("rotate-key", "Replace a processor's long-term key.", &rotateKeyCommand{})
}

// gatewayFlags find a gateway: by its address, or in the folder of a local network.
type gatewayFlags struct {
	Dir   devnet.Dir    `placeholder:"DIR" help:"The folder of a local network (default: .tidewater)."`
	URL   string        `name:"url" env:"TIDEWATER_URL" help:"A gateway's address, in place of --dir. Its standbys may follow, with commas between."`
	Token string        `env:"TIDEWATER_TOKEN" help:"Its token."`
	CA    string        `name:"ca" placeholder:"FILE" help:"The PEM certificate to trust for it, in place of the system's."`
	Wait  time.Duration `default:"30s" help:"How long to wait for an answer; up to 2m."`
	// This reaches a gateway that has no TLS. It is off since anyone on the way could read the token and pay with it. Turn it on where
	// something else encrypts, such as a service mesh. See journal/ordinary-deployments.md.
	AllowHTTP bool `name:"allow-http" env:"TIDEWATER_ALLOW_HTTP" help:"Send the token in plain HTTP beyond loopback."`

	ClientCert string `and:"client" env:"TIDEWATER_CLIENT_CERT" placeholder:"FILE" help:"Your PEM certificate chain, for a gateway that has mutual TLS."`
	ClientKey  string `and:"client" env:"TIDEWATER_CLIENT_KEY" placeholder:"FILE" help:"That certificate's PEM key."`

	madeKeys bool        // that only this process knows
	reached  *api.Caller // of --url, which stays with the gateway that has answered
}

func (f *gatewayFlags) newKey() ledger.Key {
	f.madeKeys = true
	return client.NewKey()
}

func (f *gatewayFlags) isLocal() bool { return f.URL == "" || f.Dir != "" }

// caller returns the way to a processor's gateway. With orAny, any gateway of a local network will do.
func (f *gatewayFlags) caller(p ledger.ProcessorID, orAny bool) (*api.Caller, error) {
	if f.reached != nil {
		return f.reached, nil
	}
	caller := &api.Caller{URL: f.URL, Token: f.Token, HTTP: &http.Client{Timeout: f.Wait + 10*time.Second, CheckRedirect: f.checkRedirect}}
	if f.CA != "" || f.ClientCert != "" {
		secure, err := certificate.ForClient(f.CA, f.ClientCert, f.ClientKey)
		if err != nil {
			return nil, usageError{err}
		}
		caller.HTTP.Transport = &http.Transport{DialContext: dial.Context, TLSClientConfig: secure}
	}
	if !f.isLocal() {
		if f.Token == "" {
			return nil, usagef("--url needs --token or TIDEWATER_TOKEN")
		}
		urls := strings.Split(f.URL, ",")
		for i := range urls {
			var err error
			if urls[i], err = f.gatewayURL(urls[i]); err != nil {
				return nil, err
			}
		}
		caller.URL, caller.Standbys, f.reached = urls[0], urls[1:], caller
		return caller, nil
	}
	manifest, err := cmp.Or(f.Dir, devnet.DefaultDir).ReadManifest()
	if err != nil {
		return nil, fmt.Errorf("%w; start a network with tidewater dev, or give --url and --token", err)
	}
	gateways := manifest.Gateways
	if manifest.Authority != nil {
		gateways = append(gateways, *manifest.Authority)
	}
	caller.URL = ""
	for _, g := range gateways {
		if g.Processor == p || orAny && caller.URL == "" {
			caller.URL, caller.Token = g.URL, g.Token
		}
	}
	if caller.URL == "" {
		return nil, fmt.Errorf("the local network has no gateway for processor %d", p)
	}
	return caller, nil
}

// gatewayURL completes an address on this machine. It guesses no scheme for any other, since a wrong guess could
// send the token in the clear.
func (f *gatewayFlags) gatewayURL(text string) (string, error) {
	if host, _, _ := net.SplitHostPort(text); dial.IsLoopback(strings.ToLower(host)) {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", usagef("--url needs a scheme and a host, such as https://gateway.example:8700, and %q is not that", text)
	}
	parsed.Host = strings.ToLower(parsed.Host)
	return parsed.String(), f.checkPrivate(parsed)
}

// checkPrivate refuses a URL on the way to which the token could be read.
func (f *gatewayFlags) checkPrivate(to *url.URL) error {
	if to.Scheme == "https" || dial.IsLoopback(to.Hostname()) || f.AllowHTTP {
		return nil
	}
	return usagef("the token would cross the network to %s in the clear; use https://, or give --allow-http if that way is private", to.Host)
}

// checkRedirect is for http.Client, which would otherwise take the token from https:// to http:// on the same host.
func (f *gatewayFlags) checkRedirect(next *http.Request, earlier []*http.Request) error {
	const maxRedirects = 10
	if len(earlier) >= maxRedirects {
		return errors.New("too many redirects")
	}
	return f.checkPrivate(next.URL)
}

// post sends a request. If its fate is unknown, the error gives the flags with which to try again without paying twice.
func (f *gatewayFlags) post(ctx context.Context, p ledger.ProcessorID, path, retry string, request, answer any) error {
	caller, err := f.caller(p, false)
	if err != nil {
		return err
	}
	return f.postTo(ctx, caller, path, retry, request, answer)
}

func (f *gatewayFlags) postTo(ctx context.Context, caller *api.Caller, path, retry string, request, answer any) error {
	if f.madeKeys { // not through the queue of logs, which a kill would lose
		signal.Ignore(syscall.SIGPIPE)
		fmt.Fprintf(os.Stderr, "if no result follows, repeat the command with %s\n", retry)
	}
	err := caller.Post(ctx, path+"?wait="+f.Wait.String(), request, answer)
	var problem *api.Problem
	if err != nil && (!errors.As(err, &problem) || problem.Status >= http.StatusInternalServerError) {
		return fmt.Errorf("%w; to find out or try again, repeat the command with %s", err, retry)
	}
	return err
}

// submitFlags are shared by the commands that write one entry to the log.
type submitFlags struct {
	gatewayFlags
	Key *ledger.Key `help:"A UUID or decimal that names this for ever; the same key is never executed twice (default: a fresh UUID)."`

	times string // the flags that a retry needs in place of durations
}

func (f *submitFlags) key() ledger.Key {
	if f.Key == nil {
		f.Key = new(f.newKey())
	}
	return *f.Key
}

func (f *submitFlags) retry() string { return "--key " + f.key().String() + f.times }

// submit sends a request of one entry, and reports its result.
func (f *submitFlags) submit(ctx context.Context, out *output, p ledger.ProcessorID, path string, request any) error {
	var answer api.Results
	if err := f.post(ctx, p, path, f.retry(), request, &answer); err != nil {
		return err
	}
	if len(answer.Results) != 1 {
		return fmt.Errorf("the gateway gave %d results for one entry; to find out, repeat the command with %s", len(answer.Results), f.retry())
	}
	return errors.Join(reportResult(out, answer.Results[0], f.retry()), answer.Unheard)
}

// reportResult prints a result, and fails unless its entry took effect.
func reportResult(out *output, r api.Result, retry string) error {
	text, failure := describeResult(r, retry)
	return out.printSubmitted(r, text, retry, failure)
}

func describeResult(r api.Result, retry string) (text string, failure error) {
	text = fmt.Sprintf("%s at position %d (key %s)", r.Outcome, r.Position, r.Key)
	switch {
	case r.Status == api.Pending:
		text = fmt.Sprintf("pending (key %s)", r.Key)
		failure = fmt.Errorf("it may yet commit; repeat the command with %s", retry)
	case r.Status == api.Conflict:
		text = fmt.Sprintf("conflict (key %s)", r.Key)
		failure = errors.New("that key has other contents, which tidewater receipt shows; for a new payment, use a new key")
	case r.Status == api.Forgotten:
		text = fmt.Sprintf("forgotten (key %s)", r.Key)
		failure = errors.New("that key is older than the gateway's horizon, and may have been logged; find out before you use a new one")
	case !r.Succeeded():
		failure = errors.New("nothing changed, and the outcome is final; a new attempt needs a new key")
	case r.Account != nil:
		text += fmt.Sprintf("\nthe new account is %s", r.Account)
	}
	return text, failure
}

type transferCommand struct {
	From   ledger.Account `arg:"" help:"The payer, as processor:index."`
	To     ledger.Account `arg:"" help:"The payee."`
	Amount int64          `arg:"" help:"Minor units."`
	termsFlags
	memoFlag
	HoldUntil logTime `placeholder:"TIME" help:"Only set the amount aside, for the payee's processor to accept or refuse by then."`
	submitFlags
}

func (c *transferCommand) Run(ctx context.Context, out *output) error {
	c.times = c.Deadline.asFlag("deadline") + c.HoldUntil.asFlag("hold-until")
	transfer := api.Transfer{
		Key: c.key(), From: c.From, To: c.To, Amount: c.Amount,
		Reference: c.Reference, Deadline: c.Deadline.Time, HoldUntil: c.HoldUntil.Time, Memo: ledger.Memo(c.Memo),
	}
	return c.submit(ctx, out, c.From.Processor, "/v1/transfers", api.Transfers{Transfers: []api.Transfer{transfer}})
}

type openCommand struct {
	Profile   string             `help:"Up to 256 bytes that stay with the account."`
	Processor ledger.ProcessorID `help:"Whose account, in a local network."`
	submitFlags
}

func (c *openCommand) Run(ctx context.Context, out *output) error {
	return c.submit(ctx, out, c.Processor, "/v1/accounts", api.Openings{Accounts: []api.Opening{{Key: c.key(), ProfileHex: []byte(c.Profile)}}})
}

type issueCommand struct {
	To        ledger.Account `arg:"" help:"The account to credit."`
	Amount    int64          `arg:"" help:"Minor units."`
	Reference string         `help:"Up to 64 bytes of text for receipts, events and statements."`
	submitFlags
}

func (c *issueCommand) Run(ctx context.Context, out *output) error {
	issue := api.Issue{Key: c.key(), To: c.To, Amount: c.Amount, Reference: c.Reference}
	return c.submit(ctx, out, ledger.Authority, "/v1/issues", api.Issues{Issues: []api.Issue{issue}})
}

type redeemCommand struct {
	Amount    int64  `arg:"" help:"Minor units, which must have been paid to 65535:0."`
	Reference string `help:"Up to 64 bytes of text for receipts, events and statements."`
	submitFlags
}

func (c *redeemCommand) Run(ctx context.Context, out *output) error {
	redemption := api.Redemption{Key: c.key(), Amount: c.Amount, Reference: c.Reference}
	return c.submit(ctx, out, ledger.Authority, "/v1/redemptions", api.Redemptions{Redemptions: []api.Redemption{redemption}})
}

type rotateKeyCommand struct {
	Processor ledger.ProcessorID `help:"Whose key, in a local network."`
	submitFlags
}

// Run never turns to a standby. Only the gateway that rotates has the new key, and the operator must know which that is.
func (c *rotateKeyCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	caller.Standbys = nil
	var result api.Result
	if err := c.postTo(ctx, caller, "/v1/rotations", c.retry(), api.Rotation{Key: c.key()}, &result); err != nil {
		return err
	}
	text, failure := describeResult(result, c.retry())
	if result.PublicKey != nil {
		text += fmt.Sprintf("\nthe new public key is %x\ncopy the key file of the gateway at %s to your other gateways and backups",
			result.PublicKey[:], caller.URL)
		if result.MemoKey != (keys.MemoPublic{}) {
			text += fmt.Sprintf("\nthe new memo key is %x; the old key file reads no memo that is sent from now on", result.MemoKey[:])
		} else {
			text += "\nthe memo key stays, as in every rotation begun under protocol 3, so the old key file still reads new memos\n" +
				"to replace it, rotate again"
		}
	}
	return out.printSubmitted(result, text, c.retry(), failure)
}

type balanceCommand struct {
	Accounts    []ledger.Account `arg:"" help:"Accounts, as processor:index."`
	MinPosition uint64           `placeholder:"N" help:"Wait for the log to reach this position."`
	gatewayFlags
}

// Run asks each account's own gateway, if the network is a local one. A gateway shows no other processor's.
func (c *balanceCommand) Run(ctx context.Context, out *output) error {
	var all api.Balances
	var table strings.Builder
	for rest := c.Accounts; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].Processor == rest[0].Processor {
			count++
		}
		read, err := c.read(ctx, rest[:count])
		if err != nil {
			return err
		}
		for _, b := range read.Balances {
			fmt.Fprintln(&table, describeBalance(&b))
		}
		fmt.Fprintf(&table, "as of position %d\n", read.Position)
		all.Position, all.Balances = read.Position, append(all.Balances, read.Balances...)
		c.MinPosition, rest = read.Position, rest[count:]
	}
	return out.print(all, "%s", &table)
}

func (c *balanceCommand) read(ctx context.Context, accounts []ledger.Account) (read api.Balances, err error) {
	caller, err := c.caller(accounts[0].Processor, false)
	if err != nil {
		return read, err
	}
	names := make([]string, len(accounts))
	for i, account := range accounts {
		names[i] = account.String()
	}
	path := fmt.Sprintf("/v1/balances?accounts=%s&min_position=%d&wait=%s", strings.Join(names, ","), c.MinPosition, c.Wait)
	err = caller.Get(ctx, path, &read)
	return read, err
}

type positionCommand struct {
	Processor   ledger.ProcessorID `help:"Whose position, in a local network."`
	MinPosition uint64             `placeholder:"N" help:"Wait for the log to reach this position."`
	gatewayFlags
}

func (c *positionCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	var p api.Position
	if err := caller.Get(ctx, fmt.Sprintf("/v1/position?min_position=%d&wait=%v", c.MinPosition, c.Wait), &p); err != nil {
		return err
	}
	return out.print(p, "%s in all, and %s held\nas of position %d", p.Total, p.Held, p.Position)
}

type statusCommand struct {
	Processor ledger.ProcessorID `help:"Whose gateway, in a local network."`
	gatewayFlags
}

func (c *statusCommand) Run(ctx context.Context, out *output) error {
	caller, err := c.caller(c.Processor, false)
	if err != nil {
		return err
	}
	var h api.Health
	if err := caller.Get(ctx, "/v1/status", &h); err != nil {
		return err
	}
	standing := "current"
	if !h.Current {
		standing = "not current"
	}
	if h.Suspended {
		standing += "\nsuspended  it can neither be paid nor pay anyone but the authority"
	}
	return out.print(h, "processor  %d, with %d accounts\nnetwork    %s\nstate      %s, in generation %d\nposition   %d, and events up to %d\npending    %d\nlog's time %s, which is %s",
		h.Processor, h.Accounts, h.Network, h.State, h.Generation, h.Position, h.EventPosition, h.Pending, h.Time.Format(time.RFC3339), standing)
}
