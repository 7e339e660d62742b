package stored

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Each network gives its old answers under its own protocol, and again under the latest. The audit that the release saved is resumed
// across that switch. If the protocol takes no payments, dev makes the switch by itself.
func TestStoredNetworksGoOn(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir devnet.Dir, noted *notes) {
		n := revive(t, dir, noted)
		n.checkOldAnswers()
		n.checkOldReceipts()
		switch protocol := n.Status(n.Find("a voter", func(s *validator.Status) bool { return s.Voting }).ID).Protocol; {
		case protocol < ledger.FirstPayingProtocol:
			n.KillAll()
			n.Network = e2e.StartIn(t, dir, n.program())
		case protocol < ledger.LatestProtocol:
			n.payAfresh()
			enact(t, n.Network, e2e.Binary(t), t.TempDir(), "--protocol", fmt.Sprint(ledger.LatestProtocol))
		}
		n.Find("the latest protocol", hasLatestProtocol)
		n.payAfresh()
		n.KillAll()
		n.Resume()
		n.checkAll()
	})
}

func hasLatestProtocol(s *validator.Status) bool { return s.Protocol == ledger.LatestProtocol }

func (n *revived) checkAll() {
	n.checkOldAnswers()
	n.checkOldReceipts()
	n.checkHolds()
	n.checkAudits(n.payAfresh())
}

// revived is a stored network that runs again.
type revived struct {
	*e2e.Network
	t         *testing.T
	noted     *notes
	addresses string // where the validators are now
	lastKey   int
}

// revive runs `tidewater dev` on a stored folder, and keeps it from switching. The ports that it had may be taken, so every process gets another.
func revive(t *testing.T, dir devnet.Dir, noted *notes) *revived {
	genesis, err := dir.ReadGenesis()
	check(t, err)
	plan, err := dir.ReadPlan()
	check(t, err)
	free, err := devnet.ClaimPorts(dir, 2+2*len(plan.Validators)+len(plan.Gateways))
	check(t, err)
	var moves, peers []string
	move := func(old string) string {
		moves, free = append(moves, old, free[0]), free[1:]
		return moves[len(moves)-1]
	}
	for id, v := range genesis.Validators {
		peers = append(peers, fmt.Sprint(id, "=", move(v.Address)))
		move(plan.Validators[id].Admin)
	}
	for _, old := range append(plan.Gateways, plan.Authority, plan.Console) {
		move(old)
	}
	files, err := filepath.Glob(filepath.Join(string(dir), "config", "*"))
	check(t, err)
	for _, file := range append(files, filepath.Join(string(dir), "network.json")) {
		check(t, os.WriteFile(file, []byte(strings.NewReplacer(moves...).Replace(string(read(t, file)))), 0o600))
	}
	n := &revived{t: t, noted: noted, addresses: strings.Join(peers, ","), lastKey: keysBelow}
	n.Network = e2e.StartIn(t, dir, n.program(), fmt.Sprint("--protocol=", ledger.NewRoster(genesis).Protocol))
	return n
}

func (n *revived) program() []string {
	return []string{"env", "TIDEWATER_PEERS=" + n.addresses, e2e.Binary(n.t)}
}

// checkOldAnswers also submits every old entry again. The balances and the audit show that none is executed twice.
func (n *revived) checkOldAnswers() {
	for _, x := range n.noted.Exchanges {
		text := ask(n.t, n.Network, x)
		for _, part := range x.Parts {
			if !bytes.Contains(text, []byte(part)) {
				n.t.Errorf("%s: the answer lacks %q:\n%s", x.Path, part, text)
			}
		}
		var answer any
		if x.Answer != nil && (json.Unmarshal(text, &answer) != nil || !covers(answer, x.Answer)) {
			n.t.Errorf("%s %.200s: the answer is\n%s, and was\n%v", x.Path, x.Body, text, x.Answer)
		}
	}
}

// covers reports whether a JSON value equals an old one, but for fields that it adds.
func covers(value, old any) bool {
	switch old := old.(type) {
	case map[string]any:
		fields, _ := value.(map[string]any)
		for name := range old {
			if !covers(fields[name], old[name]) {
				return false
			}
		}
		return true
	case []any:
		list, _ := value.([]any)
		return slices.EqualFunc(list, old, covers)
	}
	return value == old
}

func (n *revived) verify(file string) {
	n.t.Helper()
	e2e.Run(n.t, "verify", "--genesis", n.Dir.Genesis(), file).Must(n.t)
}

// verifyReceiptOf has the gateway issue a key's receipt now.
func (n *revived) verifyReceiptOf(key int) {
	file := filepath.Join(n.t.TempDir(), "receipt.json")
	check(n.t, os.WriteFile(file, ask(n.t, n.Network, exchange{Path: fmt.Sprintf("/v1/transfers/%d/receipt", key)}), 0o600))
	n.verify(file)
}

func (n *revived) checkOldReceipts() {
	for _, name := range []string{"first-receipt.json", "last-receipt.json", "balance-proof.json"} {
		n.verify(kept(n.Dir, name))
	}
	n.verifyReceiptOf(firstKey)
	n.verifyReceiptOf(finalKey)
}

// checkHolds accepts each hold. The log's clock says whether that is in time, so the test suits any date.
func (n *revived) checkHolds() {
	for _, h := range n.noted.Holds {
		n.lastKey++
		body := fmt.Sprintf(`{"resolutions": [{"key": "%d", "hold": %d, "action": "accept"}]}`, n.lastKey, h.Position)
		got := submit(n.t, n.Network, exchange{Gateway: 1, Path: "/v1/resolutions", Body: body})
		outcome, balance := "posted", openingBalance+usualAmount
		if got.Time.After(h.Until) {
			outcome, balance = "unknown_hold", openingBalance
		}
		var payee struct{ Balance string }
		path := fmt.Sprintf("/v1/accounts/%s?min_position=%d", h.To, got.Position)
		check(n.t, json.Unmarshal(ask(n.t, n.Network, exchange{Gateway: 1, Path: path}), &payee))
		if got.Outcome != outcome || payee.Balance != fmt.Sprint(balance) {
			n.t.Errorf("accepting %+v gave %+v and a balance of %s, want %s and %d", h, got, payee.Balance, outcome, balance)
		}
	}
}

func (n *revived) payAfresh() (position uint64) {
	n.lastKey++
	n.noted.Transfers++
	got := submit(n.t, n.Network, transfers(transfer(n.lastKey, "0:90", "1:90", "")))
	if got.Outcome != "posted" {
		n.t.Fatalf("a new transfer gave %+v", got)
	}
	n.verifyReceiptOf(n.lastKey)
	return got.Position
}

func (n *revived) audit(flags ...string) (report auditReport) {
	n.t.Helper()
	n.Run(append([]string{"audit", "--json"}, flags...)...).Must(n.t).JSON(n.t, &report)
	return report
}

// checkAudits reads the old export, and then compares the old audit, resumed, with one from genesis.
func (n *revived) checkAudits(until uint64) {
	if got := n.audit("--file", kept(n.Dir, "raw")); got != n.noted.Audit {
		n.t.Errorf("the old export gives %+v, and gave %+v", got, n.noted.Audit)
	}
	live, fresh := []string{"--address", n.addresses, "--until", fmt.Sprint(until)}, n.t.TempDir()
	whole := n.audit(slices.Concat(live, exportFlags(fresh))...)
	resumed := n.audit(slices.Concat(live, exportFlags(kept(n.Dir, "")), []string{"--state", kept(n.Dir, "audit")})...)
	if whole != resumed || whole.Transfers != n.noted.Transfers {
		n.t.Errorf("an audit gives %+v, and the resumed one %+v, of %d transfers", whole, resumed, n.noted.Transfers)
	}
	for _, name := range exports {
		if !bytes.Equal(read(n.t, kept(n.Dir, name)), read(n.t, filepath.Join(fresh, name))) {
			n.t.Errorf("the resumed audit's --%s differs from a fresh one's", name)
		}
	}
}
