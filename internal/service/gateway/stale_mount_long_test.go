//go:build long && linux

package gateway_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/deputy"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// spendAt pays from 0:66 under a fresh dated key, which a deputy would take.
func spendAt(t *testing.T, g *memfleet.Gateway, token string) ([]api.Result, error) {
	payment, thief := transfer(0, "0:66", "1:1", 1), withToken(g, token)
	payment.Key = client.NewKey()
	var answer api.Results
	err := thief.Post(t.Context(), "/v1/transfers?wait=1m", api.Transfers{Transfers: []api.Transfer{payment}}, &answer)
	return answer.Results, err
}

// mountStale returns a link to a token file, and a mount of that link which no later change reaches.
func mountStale(t *testing.T, text []byte) (link, inside string) {
	dir := t.TempDir()
	first, second := filepath.Join(dir, "first"), filepath.Join(dir, "second")
	link, inside = filepath.Join(dir, "link"), filepath.Join(dir, "inside")
	must(t, errors.Join(os.WriteFile(first, text, 0o600), os.WriteFile(second, text, 0o600), os.WriteFile(inside, nil, 0o600), os.Symlink(first, link)))
	if err := syscall.Mount(link, inside, "", syscall.MS_BIND, ""); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(inside, syscall.MNT_DETACH)) })
	must(t, errors.Join(os.Remove(link), os.Symlink(second, link)))
	return link, inside
}

func TestARevocationReachesAStaleMountWhateverBlocksItsGatewayReads(t *testing.T) {
	if !testdisk.MayMount(t) {
		return
	}
	simulate(t, "--epoch=30s", func(t *testing.T, n simulated) {
		stolen, err := tokens.Add(n.Dir.GatewayGrants(0), "stolen", tokens.Pay, tokens.Read)
		must(t, err)
		text, err := os.ReadFile(n.Dir.GatewayGrants(0))
		must(t, err)
		link, inside := mountStale(t, text)
		first := n.ready(t, 0, gateway.Config{TokenFile: link})
		stale := func(horizon time.Duration) *memfleet.Gateway {
			return n.ready(t, 0, gateway.Config{TokenFile: inside, Standby: true, Horizon: horizon})
		}
		all := map[string]*memfleet.Gateway{"running": stale(0), "away": stale(time.Minute), "wiped, with a horizon": stale(time.Minute), "learning": stale(0)}
		for name, g := range all {
			if results, err := spendAt(t, g, stolen); err != nil || results[0].Outcome != "posted" {
				t.Fatalf("before the revocation, the gateway that is %s gives %v, %v", name, results, err)
			}
		}
		all["away"].Stop()
		all["wiped, with a horizon"].Wipe()
		all["learning"].Wipe()

		ids, err := tokens.Revoke(link, "stolen")
		must(t, err)
		var revoked api.Revoked
		must(t, first.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1m", api.Revocation{TokenID: ids[0].String()}, &revoked))
		time.Sleep(2 * deputy.Horizon)

		all["learning"].Delay(200 * time.Millisecond)
		// This one is cut off for so long that the payment goes to its deputy. It may call that pending, and must never send it.
		cut := n.Gateway(0, gateway.Config{TokenFile: inside, Standby: true})
		time.AfterFunc(4*time.Second, cut.HoldDialled())
		awaitPath(t, cut.Caller, "/healthz")
		e2e.Eventually(t, "the refusal", func() bool { _, err := spendAt(t, cut, stolen); return isUnauthenticated(err) })
		if log, _ := os.ReadFile(cut.Log); !bytes.Contains(log, []byte("taking fresh dated keys")) {
			t.Error("the gateway that was cut off has had no deputy")
		}
		all["cut off"] = cut

		var last uint64
		for name, g := range all {
			if name != "running" && g != cut {
				g.Start()
				awaitPath(t, g.Caller, "/healthz")
			}
			thief, read := withToken(g, stolen), make(chan error, 1)
			go func() { read <- thief.Get(t.Context(), "/v1/accounts/0:66?wait=1m", new(api.Balance)) }()
			if results, err := spendAt(t, g, stolen); err == nil || <-read == nil {
				t.Errorf("the gateway that is %s has served the token: %v, %v", name, results, err)
			}
			awaitPath(t, g.Caller, "/readyz")
			if _, err := spendAt(t, g, stolen); !isUnauthenticated(err) {
				t.Errorf("the gateway that is %s gives %v", name, err)
			}
			honest := transfer(0, "0:1", "1:1", 1)
			honest.Key = client.NewKey()
			last = pay(t, g.Caller, honest)[0].Position
		}
		for _, e := range n.audit(t, last) {
			if e.From.Index == 66 && e.Position > revoked.Position {
				t.Errorf("the token has position %d, after its revocation's %d", e.Position, revoked.Position)
			}
		}
	})
}

func TestProtocol5PromisesNoRevocation(t *testing.T) {
	simulate(t, "--protocol=5", func(t *testing.T, n simulated) {
		stolen, err := tokens.Add(n.Dir.GatewayGrants(0), "stolen", tokens.Pay)
		must(t, err)
		g := n.ready(t, 0, gateway.Config{})
		ids, err := tokens.Revoke(n.Dir.GatewayGrants(0), "stolen")
		must(t, err)
		err = g.Caller.Post(t.Context(), api.RevocationsPath, api.Revocation{TokenID: ids[0].String(), Processor: new(ledger.ProcessorID)}, new(api.Revoked))
		if p, _ := errors.AsType[*api.Problem](err); p == nil || p.Code != api.SwitchNeeded {
			t.Errorf("a confirmation gives %v", err)
		}
		if _, err := spendAt(t, g, stolen); !isUnauthenticated(err) {
			t.Errorf("the token gives %v", err)
		}
	})
}

func TestAStolenTokenCannotFillTheListOfRevocations(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		stolen, err := tokens.Add(n.Dir.GatewayGrants(0), "stolen", tokens.Pay)
		must(t, err)
		g := n.ready(t, 0, gateway.Config{})
		revoke := func(id ledger.User, wait string) error {
			return g.Caller.Post(t.Context(), api.RevocationsPath+"?wait="+wait, api.Revocation{TokenID: id.String(), Processor: new(ledger.ProcessorID)}, new(api.Revoked))
		}
		madeUp := func(i int) ledger.User { return ledger.User{1, byte(i >> 8), byte(i)} }
		for i := range tokens.MaxStrangers + 1 {
			p, _ := errors.AsType[*api.Problem](revoke(madeUp(i), "1ms"))
			if refused := p != nil && p.Code == api.InvalidParameter; refused != (i == tokens.MaxStrangers) {
				t.Fatalf("made-up token %d gives %v", i, p)
			}
		}
		must(t, revoke(madeUp(0), "1m"))
		grants, err := tokens.Load(n.Dir.GatewayGrants(0))
		must(t, err)
		must(t, revoke(grants[len(grants)-1].ID(), "1m"))
		if _, err := spendAt(t, g, stolen); !isUnauthenticated(err) {
			t.Errorf("the token gives %v", err)
		}
	})
}

func TestRepeatsOfARevocationTakeNoRoomInTheList(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		g := n.ready(t, 0, gateway.Config{})
		request := api.Revocation{TokenID: ledger.User{1}.String(), Processor: new(ledger.ProcessorID)}
		for range 20 {
			if err := g.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1ms", request, new(api.Revoked)); err == nil {
				t.Fatal("the revocation was in force before it could be repeated")
			}
		}
		var revoked api.Revoked
		must(t, g.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1m", request, &revoked))
		file := filepath.Join(t.TempDir(), "entries.csv")
		n.Audit(audit.Options{Until: &revoked.Position, Files: audit.Files{Entries: file}})
		entries, err := os.ReadFile(file)
		must(t, err)
		if times := bytes.Count(entries, []byte("revokes "+request.TokenID)); times != 1 {
			t.Errorf("it is logged %d times", times)
		}
	})
}

func TestAGatewayThatCannotCountStrangersTakesNone(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		g := n.Gateway(0, gateway.Config{})
		defer g.HoldDialled()()
		awaitPath(t, g.Caller, "/healthz")
		request := api.Revocation{TokenID: ledger.User{1}.String(), Processor: new(ledger.ProcessorID)}
		err := g.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1ms", request, new(api.Revoked))
		if p, _ := errors.AsType[*api.Problem](err); p == nil || p.Code != api.Learning {
			t.Errorf("a made-up token gives %v", err)
		}
	})
}

// The repeats are one stranger. Such a list has as much room as one whose key has been replaced.
func TestAStolenTokenCannotTakeTheLastRoomOfAListOfRepeats(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		listRepeats(t, n, ledger.FirstRevocations-ledger.FreshRevocations)
		_, err := tokens.Add(n.Dir.GatewayGrants(0), "stolen", tokens.Pay)
		must(t, err)
		g := n.ready(t, 0, gateway.Config{})
		revoke := func(id ledger.User) error {
			return g.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1m", api.Revocation{TokenID: id.String(), Processor: new(ledger.ProcessorID)}, new(api.Revoked))
		}
		if p, _ := errors.AsType[*api.Problem](revoke(ledger.User{2})); p == nil || p.Code != api.InvalidParameter {
			t.Errorf("a made-up token gives %v", p)
		}
		grants, err := tokens.Load(n.Dir.GatewayGrants(0))
		must(t, err)
		must(t, revoke(grants[len(grants)-1].ID()))
	})
}

// A new key gets no more room if a thief has left this much. Requests that come together all see it.
func TestAStolenTokenCannotTakeTheLastRoomWithManyRequestsAtOnce(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		listRepeats(t, n, ledger.FirstRevocations-ledger.FreshRevocations-1)
		g := n.ready(t, 0, gateway.Config{})
		var requests sync.WaitGroup
		for i := range byte(20) {
			request := api.Revocation{TokenID: ledger.User{2, i}.String(), Processor: new(ledger.ProcessorID)}
			requests.Go(func() { _ = g.Caller.Post(t.Context(), api.RevocationsPath+"?wait=1m", request, new(api.Revoked)) })
		}
		requests.Wait()
		owner := n.Client(0, client.Options{})
		must(t, owner.Acquire(t.Context()))
		if room, err := owner.RoomToRevoke(t.Context()); err != nil || room < ledger.FreshRevocations {
			t.Errorf("the list has room for %d: %v", room, err)
		}
	})
}

// listRepeats is a thief with the key, who revokes one made-up token many times.
func listRepeats(t *testing.T, n simulated, times int) {
	thief, entries := n.Client(0, client.Options{}), make([]ledger.Entry, times)
	for i := range entries {
		entries[i] = ledger.Revocation(0, client.NewKey(), ledger.User{1})
	}
	_, err := thief.Commit(t.Context(), entries...)
	must(t, err)
	must(t, thief.Close())
}
