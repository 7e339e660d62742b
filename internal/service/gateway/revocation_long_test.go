//go:build long

package gateway_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// stolenToken is in processor 0's token file, and in a copy that no command changes, as behind a mount whose link has moved.
type stolenToken struct {
	network
	*testing.T
	token, stale string
}

func steal(t *testing.T) stolenToken { return stealFrom(t, start(t)) }

func stealFrom(t *testing.T, n network) stolenToken {
	token := e2e.Run(t, "token", "add", "stolen", "--scopes", "pay", "--token-file", n.Dir.GatewayGrants(0)).Must(t).Stdout
	text, err := os.ReadFile(n.Dir.GatewayGrants(0))
	must(t, err)
	return stolenToken{n, t, strings.TrimSpace(token), fileWith(t, string(text))}
}

// spend pays from 0:66, as nobody else does.
func (s stolenToken) spend(g *devnet.Gateway, wait string) error {
	payment := transfer(0, "0:66", "1:1", 1)
	payment.Key = client.NewKey()
	thief := &api.Caller{URL: g.URL, Token: s.token}
	return thief.Post(s.Context(), "/v1/transfers?wait="+wait, api.Transfers{Transfers: []api.Transfer{payment}}, new(api.Results))
}

func isUnauthenticated(err error) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && problem.Code == api.Unauthenticated
}

func (s stolenToken) awaitRefusal(g *devnet.Gateway) {
	s.Helper()
	e2e.Eventually(s.T, "the refusal at "+g.URL, func() bool { return isUnauthenticated(s.spend(g, "0s")) })
}

func (s stolenToken) revoke(flags ...string) e2e.Result {
	return e2e.Run(s.T, append([]string{"token", "revoke", "stolen", "--json", "--token-file", s.Dir.GatewayGrants(0)}, flags...)...)
}

func (s stolenToken) confirm(at *devnet.Gateway, wait string) e2e.Result {
	return s.revoke("--confirm", "--url", at.URL, "--token", at.Token, "--wait", wait)
}

// checkNothingAfter first has every gateway write, so that each has had its turn to log what it holds.
func (s stolenToken) checkNothingAfter(position uint64, gateways ...*devnet.Gateway) {
	s.Helper()
	var last uint64
	for _, g := range gateways {
		awaitPath(s.T, callerOf(g), "/readyz")
		honest := transfer(0, "0:1", "1:1", 1)
		honest.Key = client.NewKey()
		last = pay(s.T, callerOf(g), honest)[0].Position
	}
	stolen := 0
	for _, e := range s.audit(s.T, last) {
		if e.From.Index == 66 {
			if stolen++; e.Position > position {
				s.Fatalf("the token has position %d, after its revocation's %d", e.Position, position)
			}
		}
	}
	if stolen == 0 {
		s.Error("the token never paid")
	}
}

func TestARevocationHoldsFromItsPositionAtEveryGateway(t *testing.T) {
	t.Parallel()
	s := steal(t)
	first := &s.Gateways[0]
	forwarder := s.another(t, first, "--token-file", s.stale, "--standby", "--forward")
	forgetful := s.another(t, first, "--token-file", s.stale, "--standby", "--horizon=1m")
	all := []*devnet.Gateway{first, forwarder, forgetful}
	ctx, stop := context.WithCancel(t.Context())
	var thieves sync.WaitGroup
	defer thieves.Wait()
	defer stop()
	for _, g := range all {
		var paid atomic.Int64
		for range 4 {
			thieves.Go(func() {
				for ctx.Err() == nil {
					if err := s.spend(g, "10ms"); err == nil {
						paid.Add(1)
					} else if paid.Load() > 0 && isUnauthenticated(err) {
						return
					}
				}
			})
		}
		awaitPath(t, callerOf(g), "/readyz")
		before := paid.Load()
		e2e.Eventually(t, "the thief's payments", func() bool { return paid.Load() > before+100 })
	}
	var revoked api.Revoked
	s.confirm(forgetful, "2m").Must(t).JSON(t, &revoked)
	for _, g := range all {
		s.awaitRefusal(g)
	}
	s.checkNothingAfter(revoked.Position, all...)

	s.Kill(&forwarder.Process, &forgetful.Process)
	s.Wipe(&forwarder.Process)
	for _, g := range all[1:] {
		s.Restart(&g.Process)
		awaitPath(t, callerOf(g), "/readyz")
		if err := s.spend(g, "1s"); !isUnauthenticated(err) {
			t.Errorf("after a restart, %s gives %v", g.URL, err)
		}
	}
	for _, body := range []string{"{}", `{"token_id": "9f86"}`, `{"token_id": "000000000000"}`, `{"token_id": "9f86d081884c", "name": "x"}`} {
		refused(t, callerOf(first), "POST", api.RevocationsPath, strings.NewReader(body), api.InvalidParameter, "token_id")
	}
}

// The thief logs what is most like a revocation, of itself and of the token that will revoke it.
func TestATokenCanNeitherBlockNorForgeARevocation(t *testing.T) {
	t.Parallel()
	s := steal(t)
	first := &s.Gateways[0]
	stale := s.another(t, first, "--token-file", s.stale, "--standby")
	awaitPath(t, callerOf(stale), "/readyz")
	e2e.Eventually(t, "the token", func() bool { return s.spend(first, "2m") == nil })
	for _, token := range []string{s.token, first.Token} {
		hash := sha256.Sum256([]byte(token))
		payment := transfer(0, "0:66", "1:1", 1)
		payment.Key, payment.Reference = client.NewKey(), ledger.Revocation(0, ledger.Key{}, ledger.User(hash[:])).Reference
		pay(t, &api.Caller{URL: first.URL, Token: s.token}, payment)
	}
	must(t, s.spend(first, "2m"))
	var revoked api.Revoked
	s.confirm(first, "2m").Must(t).JSON(t, &revoked)
	s.awaitRefusal(stale)
	s.checkNothingAfter(revoked.Position, first, stale)
}

func TestOnlyItsOwnProcessorConfirmsARevocation(t *testing.T) {
	t.Parallel()
	s := steal(t)
	first, foreign := &s.Gateways[0], &s.Gateways[1]
	text, err := os.ReadFile(s.stale)
	must(t, err)
	without, _, _ := strings.Cut(string(text), "\nstolen")
	unaware := s.another(t, first, "--token-file", fileWith(t, without+"\n"), "--standby")
	awaitPath(t, callerOf(unaware), "/readyz")
	at := func(g *devnet.Gateway, flags ...string) e2e.Result {
		return s.revoke(append(flags, "--confirm", "--url", g.URL, "--token", g.Token, "--wait=2m")...)
	}
	for _, r := range []e2e.Result{at(foreign), at(foreign, "--processor=0")} {
		if r.Code != 1 || strings.Contains(r.Stdout, "position") || !strings.Contains(r.Stderr, "this gateway is processor 1's") {
			t.Errorf("another processor's gateway gives %+v", r)
		}
	}
	var revoked api.Revoked
	if at(unaware, "--processor=0").Must(t).JSON(t, &revoked); revoked.Position == 0 {
		t.Error("a gateway that does not know the token gives no position")
	}
}

func TestARevocationInAStallStopsRequestsAndIsLoggedLater(t *testing.T) {
	t.Parallel()
	s := steal(t)
	first := &s.Gateways[0]
	told, untold := s.another(t, first, "--token-file", s.stale, "--standby"), s.another(t, first, "--token-file", s.stale, "--standby")
	awaitPath(t, callerOf(told), "/readyz")
	awaitPath(t, callerOf(untold), "/readyz")
	e2e.Eventually(t, "the token", func() bool { return s.spend(first, "2m") == nil })
	s.Pause(&s.Validators[0].Process, &s.Validators[1].Process)
	for _, g := range []*devnet.Gateway{first, told, untold} {
		must(t, s.spend(g, "100ms"))
	}
	if r := s.revoke(); r.Code != 0 || strings.Contains(r.Stdout, "position") || !strings.Contains(r.Stderr, "not yet in force") {
		t.Errorf("the plain command gives %+v", r)
	}
	s.awaitRefusal(first)
	if r := s.confirm(told, "200ms"); r.Code != 1 || !strings.Contains(r.Stderr, "not yet in force") || !isUnauthenticated(s.spend(told, "0s")) {
		t.Errorf("a confirmation gives %+v, or the gateway still takes the token", r)
	}
	s.Kill(&told.Process) // which leaves it to the gateway that has only read the file
	s.Continue(&s.Validators[0].Process, &s.Validators[1].Process)
	s.awaitRefusal(untold)
	var revoked api.Revoked
	s.confirm(first, "2m").Must(t).JSON(t, &revoked)
	s.checkNothingAfter(revoked.Position, first, untold)
}
