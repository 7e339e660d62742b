//go:build long

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// grant adds a token to processor 0's file, and returns a copy of the file that no later change reaches.
func (n simulated) grant(t *testing.T, name string, scopes ...tokens.Scope) (token string, id ledger.User, stale string) {
	token, err := tokens.Add(n.Dir.GatewayGrants(0), name, scopes...)
	must(t, err)
	grants, err := tokens.Load(n.Dir.GatewayGrants(0))
	must(t, err)
	text, err := os.ReadFile(n.Dir.GatewayGrants(0))
	must(t, err)
	return token, grants[len(grants)-1].ID(), fileWith(t, string(text))
}

func revokeAt(t *testing.T, c *api.Caller, id ledger.User, wait string) error {
	return c.Post(t.Context(), api.RevocationsPath+"?wait="+wait, api.Revocation{TokenID: id.String()}, new(api.Revoked))
}

func (n simulated) expectRefusal(t *testing.T, stale, token string) {
	t.Helper()
	if results, err := spendAt(t, n.ready(t, 0, gateway.Config{TokenFile: stale, Standby: true}), token); !isUnauthenticated(err) {
		t.Errorf("a gateway with a stale file gives %v, %v", results, err)
	}
}

func TestARevokedTokenAdministersNothingAtAGatewayThatHasYetToLearnOfThat(t *testing.T) {
	for _, state := range []string{"learning", "cut off"} {
		t.Run(state, func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				honest, honestID, _ := n.grant(t, "honest", tokens.Pay)
				other, otherID, _ := n.grant(t, "other", tokens.Pay)
				stolen, stolenID, stale := n.grant(t, "stolen", tokens.Administer, tokens.Pay, tokens.Read)
				first, late := n.ready(t, 0, gateway.Config{}), n.ready(t, 0, gateway.Config{TokenFile: stale, Standby: true})
				reconnect := late.HoldDialled()
				if state == "learning" {
					late.Wipe()
					late.Start()
					awaitPath(t, late.Caller, "/healthz")
				}
				must(t, revokeAt(t, first.Caller, stolenID, "1m"))

				thief := withToken(late, stolen)
				if revokeAt(t, thief, honestID, "100ms") == nil || revokeAt(t, thief, otherID, "100ms") == nil || revokeAt(t, late.Caller, otherID, "100ms") == nil {
					t.Error("a gateway that reaches no validator confirms a revocation")
				}
				pending := client.NewKey() // so that the gateway need not ask the log about it
				_ = thief.Post(t.Context(), "/v1/accounts?wait=100ms", map[string][]map[string]ledger.Key{"accounts": {{"key": pending}}}, new(any))
				_ = thief.Post(t.Context(), "/v1/rotations?wait=1s", map[string]ledger.Key{"key": pending}, new(any))
				if next, _ := filepath.Glob(n.Dir.ProcessorKey(0) + ".next-*"); next != nil {
					t.Error("the thief has begun a rotation, which the gateway's next start would finish")
				}
				time.Sleep(3 * time.Second)
				reconnect()
				time.Sleep(time.Minute)

				for _, g := range []*memfleet.Gateway{first, late} {
					if results, err := spendAt(t, g, honest); err != nil || results[0].Outcome != "posted" {
						t.Errorf("the token that only the thief has revoked gives %v, %v", results, err)
					}
					if results, err := spendAt(t, g, other); !isUnauthenticated(err) {
						t.Errorf("the token that its owner has revoked too gives %v, %v", results, err)
					}
				}
			})
		})
	}
}

func TestARotationNeedsOnlyAdminister(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		token, _, _ := n.grant(t, "officer", tokens.Administer)
		var result api.Result
		must(t, withToken(n.ready(t, 0, gateway.Config{}), token).Post(t.Context(), "/v1/rotations?wait=1m", map[string]ledger.Key{"key": client.NewKey()}, &result))
		want(t, "the rotation", result.Outcome, "posted")
	})
}

func TestATokenCanRevokeItself(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		token, id, stale := n.grant(t, "leaving", tokens.Administer, tokens.Pay)
		_ = revokeAt(t, withToken(n.ready(t, 0, gateway.Config{}), token), id, "1m") // its request is broken off
		time.Sleep(10 * time.Second)
		n.expectRefusal(t, stale, token)
	})
}

// The folder names one that the log lacks, as when a restart order has given up its block before the gateway saved its place.
func TestRevocationsThatTheLogLacksAreLoggedAfterTheSwitch(t *testing.T) {
	simulate(t, "--protocol=5", func(t *testing.T, n simulated) {
		inFile, _, _ := n.grant(t, "in-file", tokens.Pay)
		told, toldID, _ := n.grant(t, "told", tokens.Pay)
		inFolder, inFolderID, stale := n.grant(t, "in-folder", tokens.Pay)
		g := n.ready(t, 0, gateway.Config{})
		g.Stop()
		must(t, os.MkdirAll(filepath.Join(g.DataDir, "revoked"), 0o700))
		must(t, os.WriteFile(filepath.Join(g.DataDir, "revoked", inFolderID.String()), nil, 0o600))
		g.Start()
		awaitPath(t, g.Caller, "/readyz")
		_, err := tokens.Revoke(n.Dir.GatewayGrants(0), "in-file")
		must(t, err)
		_ = revokeAt(t, g.Caller, toldID, "1m") // TestProtocol5PromisesNoRevocation has the answer
		n.amend(t, g.Caller, founding.Changes{Protocol: ledger.Protocol6})
		time.Sleep(20 * time.Second)
		for _, token := range []string{inFile, told, inFolder} {
			n.expectRefusal(t, stale, token)
		}
	})
}

func TestAnOrdersSuspensionIsAnEventAndItsRevocationsStay(t *testing.T) {
	for _, protocol := range []int{5, 6} {
		t.Run(fmt.Sprint("protocol ", protocol), func(t *testing.T) {
			simulate(t, fmt.Sprint("--protocol=", protocol), func(t *testing.T, n simulated) {
				token, id, stale := n.grant(t, "stolen", tokens.Pay)
				payer, member := n.plain(t, 0), n.ready(t, 1, gateway.Config{})
				paid := pay(t, payer, transfer(1, "0:1", "1:1", 250))[0].Position
				want(t, "whether it is confirmed", revokeAt(t, payer, id, "1m") == nil, protocol == 6)
				leftOut := n.RestartLog(1).Roster.Skipped()
				want(t, "the list", participants(t, payer, leftOut), "0 false <nil> <nil>, 1 true <nil> <nil>")
				reinstated := n.amend(t, payer, founding.Changes{Reinstate: []ledger.ProcessorID{1}}).Position
				due := fmt.Sprintf("%d transfer 1:1 250, %d amend 1:0 0 true, %d amend 1:0 0 false", paid, leftOut, reinstated)
				want(t, "its events", eventsUpTo(t, member.Caller, reinstated), due)
				want(t, "those of a new gateway", eventsUpTo(t, n.standby(t, 1, 0), reinstated), due)
				must(t, member.Caller.Events(t.Context(), paid+77, func(e api.Event) bool {
					want(t, "the first after a lost position", e.Position, leftOut)
					return false
				}))
				time.Sleep(5 * time.Second) // after a switch, the gateway logs it by itself
				n.expectRefusal(t, stale, token)
			})
		})
	}
}
