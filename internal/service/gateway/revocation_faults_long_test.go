//go:build long

package gateway_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func revokeStranger(t *testing.T, c *api.Caller, id ledger.User, wait string) (answer api.Revoked, err error) {
	err = c.Post(t.Context(), api.RevocationsPath+"?wait="+wait, api.Revocation{TokenID: id.String(), Processor: new(ledger.ProcessorID)}, &answer)
	return answer, err
}

// offer leaves a payment from 0:66 at a gateway, if that takes it.
func offer(t *testing.T, c *api.Caller) {
	payment := transfer(0, "0:66", "1:1", 1)
	payment.Key = client.NewKey()
	_ = c.Post(t.Context(), "/v1/transfers?wait=10ms", api.Transfers{Transfers: []api.Transfer{payment}}, new(api.Results))
}

// Each seed draws whether the token has limits, which of its hashes names it, and what the gateway that it uses is doing.
func TestAConfirmedRevocationStopsTheTokenThatWasMeant(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		first := n.ready(t, 0, gateway.Config{})
		for seed := range uint64(8) {
			random := rand.New(rand.NewPCG(seed, 0))
			limits := []*api.TokenLimits{nil, {MaxAmount: 100}, {NoIssue: true}}[random.IntN(3)]
			text, err := os.ReadFile(n.Dir.GatewayGrants(0))
			must(t, err)
			file := fileWith(t, string(text))
			token, err := tokens.AddLimited(file, "shop", limits, tokens.Pay)
			must(t, err)
			grants, err := tokens.Load(file)
			must(t, err)
			plain := sha256.Sum256([]byte(token))
			id := []ledger.User{ledger.User(plain[:]), ledger.User(plain[:]), grants[len(grants)-1].ID()}[random.IntN(3)]
			other, mend := n.ready(t, 0, gateway.Config{TokenFile: file, Standby: true, Forward: random.IntN(2) == 0}), func() {}
			if random.IntN(2) == 0 {
				mend = other.HoldDialled()
				offer(t, withToken(other, token))
			}
			revoked, err := revokeStranger(t, first.Caller, id, "1m")
			must(t, err)
			mend()
			time.Sleep(10 * time.Second)
			if results, err := spendAt(t, other, token); !isUnauthenticated(err) {
				t.Errorf("seed %d: the token gives %v, %v", seed, results, err)
			}
			for _, e := range n.audit(t, pay(t, other.Caller, transfer(1+seed, "0:1", "1:1", 1))[0].Position) {
				if e.From.Index == 66 && e.Position > revoked.Position {
					t.Errorf("seed %d: the token has position %d, after its revocation's %d", seed, e.Position, revoked.Position)
				}
			}
			other.Stop()
		}
	})
}

func TestARevocationEndsInTimeAndIsObeyedWhateverIsBroken(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"cut off", "a stalled disk", "a stalled log"} {
		for _, standby := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, ", standby ", standby), func(t *testing.T) {
				simulate(t, "", func(t *testing.T, n simulated) {
					token, id, stale := n.grant(t, "shop", tokens.Pay)
					g := n.ready(t, 0, gateway.Config{Standby: standby})
					var mend func()
					if begin := faults[fault]; begin != nil {
						mend = begin(g)
					} else {
						mend = n.halt()
					}
					time.Sleep(12 * time.Second)
					mended := time.AfterFunc(time.Minute, mend)
					for _, id := range []ledger.User{id, {1}} {
						within(t, 3*time.Second, "a revocation", func() {
							if _, err := revokeStranger(t, g.Caller, id, "2s"); err == nil {
								t.Error("it is confirmed")
							}
						})
					}
					if results, err := spendAt(t, g, token); !isUnauthenticated(err) {
						t.Errorf("the token gives %v, %v", results, err)
					}
					if mended.Stop() {
						mend()
					}
					time.Sleep(30 * time.Second)
					n.expectRefusal(t, stale, token)
				})
			})
		}
	}
}

// The gateway learns that the asker is revoked at some moment between two of its sweeps.
func TestARevocationThatIsDroppedLeavesItsTokenAbleToPay(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		first := n.ready(t, 0, gateway.Config{})
		for seed := range uint64(4) {
			honest, honestID, _ := n.grant(t, fmt.Sprint("honest", seed), tokens.Pay)
			stolen, stolenID, stale := n.grant(t, fmt.Sprint("stolen", seed), tokens.Administer)
			late := n.ready(t, 0, gateway.Config{TokenFile: stale, Standby: true})
			time.Sleep(time.Second + time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(time.Second))))
			reconnect := late.HoldDialled()
			offer(t, withToken(late, honest))
			must(t, revokeAt(t, first.Caller, stolenID, "1m"))
			_ = revokeAt(t, withToken(late, stolen), honestID, "10ms")
			reconnect()
			time.Sleep(5 * time.Second)
			if results, err := spendAt(t, late, honest); err != nil || !results[0].Posted() {
				t.Errorf("seed %d: the honest token gives %v, %v", seed, results, err)
			}
			late.Stop()
		}
	})
}

func TestGatewaysInOneStallTakeLittleOfTheKeptRoom(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const gateways, each, kept = 3, 100, ledger.FirstRevocations / 2
		thief, entries := n.Client(0, client.Options{}), make([]ledger.Entry, kept-1)
		for i := range entries {
			entries[i] = ledger.Revocation(0, client.NewKey(), ledger.User{3})
		}
		_, err := thief.Commit(t.Context(), entries...)
		must(t, err)
		var all []*api.Caller
		for range gateways {
			all = append(all, n.plain(t, 0))
		}
		resume := n.halt()
		for i := range gateways * each {
			_, _ = revokeStranger(t, all[i%gateways], ledger.User{1, byte(i >> 8), byte(i)}, "1ms")
		}
		resume()
		time.Sleep(time.Minute)
		if room, err := thief.RoomToRevoke(t.Context()); err != nil || room > kept || room < kept-16*gateways {
			t.Errorf("the list has room for %d: %v", room, err)
		}
	})
}

func TestASlipInTheIDOfAKnownTokenIsRefused(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		_, id, _ := n.grant(t, "shop", tokens.Pay)
		g, random := n.ready(t, 0, gateway.Config{}), rand.New(rand.NewPCG(842, 0))
		for range 60 {
			typed := []byte(id.String())
			for range 1 + random.IntN(2) {
				at, digit := random.IntN(len(typed)-1), "0123456789abcdef"[random.IntN(16)]
				switch random.IntN(3) {
				case 0:
					typed[at] = digit
				case 1:
					typed[at], typed[at+1] = typed[at+1], typed[at]
				case 2:
					typed = append(slices.Delete(typed, at, at+1), digit)
				}
			}
			if slip, _ := ledger.ParseUser(string(typed)); slip != id {
				if _, err := revokeStranger(t, g.Caller, slip, "1m"); err == nil || !strings.Contains(err.Error(), "nearly the same") {
					t.Fatalf("%v, in place of %v, gives %v", slip, id, err)
				}
			}
		}
	})
}

// The ID is not even like the token's, as when it is copied from the wrong line.
func TestARevocationOfAWrongIDIsNotConfirmedWhileTheTokenPays(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		token, id, _ := n.grant(t, "shop", tokens.Pay)
		g := n.ready(t, 0, gateway.Config{})
		for i := range id {
			id[i] ^= 0x5a
		}
		revoked, refusal := revokeStranger(t, g.Caller, id, "1m")
		results, err := spendAt(t, g, token)
		if err != nil && !isUnauthenticated(err) {
			t.Fatal(err)
		}
		pays := err == nil && results[0].Posted()
		expected.Require(t, refusal != nil || !pays, "it is confirmed at position %d, and that the token then pays is %t", revoked.Position, pays)
	})
}
