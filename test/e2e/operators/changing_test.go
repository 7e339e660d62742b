//go:build long

package operators

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// changer amends a local network by the guide's commands. Validator 0 is never changed.
type changer struct {
	*e2e.Network
	t        *testing.T
	dir      string
	ports    []string
	receipts []string // files, of one receipt under each roster
}

func (c *changer) path(format string, args ...any) string {
	return filepath.Join(c.dir, fmt.Sprintf(format, args...))
}

func (c *changer) port() (port string) {
	port, c.ports = c.ports[0], c.ports[1:]
	return port
}

func (c *changer) run(args ...string) e2e.Result {
	c.t.Helper()
	return e2e.Run(c.t, append(slices.Clip(args), "--genesis", c.Dir.Genesis())...)
}

func (c *changer) plan() (plan node.Plan) {
	check(c.t, node.Get(c.t.Context(), c.Validators[0].StatusURL, "/plan", &plan))
	return plan
}

// keygen makes a key in a new folder that holds an operator's.
func (c *changer) keygen(operator uint16, role, name string, flags ...string) (keyFile, descriptor string) {
	key, err := os.ReadFile(c.Dir.OperatorKey(int(operator)))
	check(c.t, err)
	check(c.t, os.Mkdir(c.path("%s", name), 0o700))
	check(c.t, os.WriteFile(c.path("%s/operator.key", name), key, 0o600))
	c.run(append([]string{"keygen", role, name, "--dir", c.path("%s", name)}, flags...)...).Must(c.t)
	return c.path("%s/%s-%s.key", name, role, name), c.path("%s/descriptor.json", name)
}

// approve proposes changes, and returns the command that submits them with just enough approvals.
func (c *changer) approve(name string, changes ...string) (submit []string) {
	return c.approveWith(nil, name, changes...)
}

// approveWith gives each approval some flags.
func (c *changer) approveWith(flags []string, name string, changes ...string) (submit []string) {
	proposal := c.path("%s.json", name)
	c.run(append([]string{"amend", "propose", "--status", c.Validators[0].StatusURL, "--out", proposal}, changes...)...).Must(c.t)
	c.run("amend", "show", proposal).Must(c.t)
	c.run("tolerance", "--proposal", proposal).Must(c.t)
	submit = []string{"amend", "submit", "--dir", string(c.Dir), "--wait", "2m", proposal}
	for operator := range int(c.Genesis.Threshold) {
		submit = append(submit, c.path("%s-%d.json", name, operator))
		c.run(append([]string{"amend", "approve", proposal, "--key", c.Dir.OperatorKey(operator), "--out", submit[len(submit)-1]}, flags...)...).Must(c.t)
	}
	return submit
}

// enact submits an amendment, calls meanwhile once it is logged, and waits until it is in force.
func (c *changer) enact(submit []string, meanwhile func()) {
	c.t.Helper()
	before := len(c.plan().Amendments)
	if short := c.run(submit[:len(submit)-1]...); !strings.Contains(short.Stderr, ledger.ErrUnapproved.Error()) {
		c.t.Fatalf("with one approval too few: %+v", short)
	}
	c.run(submit...).Must(c.t)
	e2e.Eventually(c.t, "validator 0 to have the amendment", func() bool { // the gateway may have heard it from others
		plan := c.plan()
		return len(plan.Amendments)+len(plan.Pending) > before
	})
	meanwhile()
	e2e.Eventually(c.t, "the amendment to come into force", func() bool { return len(c.plan().Amendments) > before })
}

// refused submits an amendment until it is refused for a reason. A starved machine may give other reasons first.
func (c *changer) refused(submit []string, reason error) {
	c.t.Helper()
	e2e.Eventually(c.t, "the refusal", func() bool {
		result := c.run(append(slices.Clip(submit), "--wait", "1s")...)
		if !strings.Contains(result.Stderr, "nothing was ") {
			c.t.Fatalf("it was submitted, although %v: %+v", reason, result)
		}
		return strings.Contains(result.Stderr, reason.Error())
	})
}

// keepReceipt saves the receipt of a transfer that is made now, which must show the present roster.
func (c *changer) keepReceipt(l *load) {
	c.t.Helper()
	l.awaitProgress()
	l.mu.Lock()
	position := l.last
	l.mu.Unlock()
	text := c.receipt(position)
	var receipt proof.Receipt
	check(c.t, json.Unmarshal(text, &receipt))
	if got, want := len(receipt.Proof.Amendments), len(c.receipts); got != want {
		c.t.Fatalf("a new receipt carries %d amendments, not %d", got, want)
	}
	c.receipts = append(c.receipts, c.path("receipt-%d.json", position))
	check(c.t, os.WriteFile(c.receipts[len(c.receipts)-1], text, 0o600))
}

// receipt asks each gateway in turn, since only those of an entry's parties give its receipt.
func (c *changer) receipt(position uint64) []byte {
	var receipt proof.Receipt
	var err error
	for _, g := range append(c.Gateways, *c.Authority) {
		caller := api.Caller{URL: g.URL, Token: g.Token}
		err = caller.Get(c.t.Context(), fmt.Sprintf("/v1/receipts/%d?wait=1m", position), &receipt)
		if p := new(api.Problem); !errors.As(err, &p) || p.Code != api.ForeignEntry {
			break
		}
	}
	check(c.t, err)
	text, err := json.Marshal(&receipt)
	check(c.t, err)
	return text
}

// join starts a validator that genesis does not have, on an empty disk.
func (c *changer) join(id ledger.ValidatorID, keyFile string) {
	status, file := c.port(), c.path("%d.toml", id)
	c.run("configure", "--status", c.Validators[0].StatusURL, "--key", keyFile, "--data-dir", c.path("data-%d", id), "--http", status, "--out", file).Must(c.t)
	c.Validators = append(c.Validators, devnet.Validator{ID: id, StatusURL: node.URL(status, "/status"), Process: devnet.Process{
		Command: []string{e2e.Binary(c.t), "node", "--config", file}, Log: filepath.Join(string(c.Dir), "logs", "joiner.log"),
	}})
	c.Restart(&c.Validators[id].Process)
}

func (c *changer) restartWith(id ledger.ValidatorID, setting string) {
	p := &c.Validators[id].Process
	p.Command = append(p.Command, "--set", setting)
	c.Restart(p)
}

func (c *changer) await(id ledger.ValidatorID, what string, match func(*validator.Status) bool) {
	c.t.Helper()
	e2e.Eventually(c.t, fmt.Sprintf("validator %d to %s", id, what), func() bool {
		status := c.Status(id)
		return status != nil && match(status)
	})
}

func TestTheRosterChangesUnderLoad(t *testing.T) {
	t.Parallel()
	n := e2e.Start(t, "--committees", "2", "--committee-size", "4", "--reserves", "1", "--processors", "3", "--gateways", "2",
		"--accounts", "300", "--epoch", "3s")
	c := &changer{Network: n, t: t, dir: t.TempDir(), ports: freePorts(t, 4)}
	const rekeyed, moved, removed, reserve, joiner = 1, 2, 3, 8, 9
	votes := func(s *validator.Status) bool { return s.Voting }
	sits := func(s *validator.Status) bool { return s.Voting && s.Committee >= 0 }
	load := startLoad(t, n)
	c.keepReceipt(load)
	c.await(reserve, "take its turn in a seat", sits)

	joinerKey, joinerFile := c.keygen(0, "validator", "joiner", "--region", n.Genesis.Validators[0].Region, "--address", c.port())
	processorKey, processorFile := c.keygen(0, "processor", "newcomer")
	overtaken := c.approve("overtaken", "--remove", "4")
	c.enact(c.approve("first", "--add", joinerFile, "--add", processorFile), func() { c.join(joiner, joinerKey) })
	if late := c.run(overtaken...); late.Code == 0 || !strings.Contains(late.Stderr, "the roster has changed") {
		t.Fatalf("a proposal for the old roster: %+v", late)
	}
	c.await(joiner, "take a seat", sits)
	c.keepReceipt(load)

	old, place := n.Genesis.Validators[rekeyed], c.port()
	newKey, newFile := c.keygen(old.Operator, "validator", "fresh", "--region", old.Region, "--address", old.Address)
	second := c.approve("second", "--rekey", fmt.Sprint(rekeyed, "=", newFile), "--move", fmt.Sprint(moved, "=elsewhere@", place), "--remove", fmt.Sprint(removed))
	c.enact(second, func() { c.Kill(&n.Validators[rekeyed].Process) }) // so its disk most likely knows only its old key
	c.restartWith(rekeyed, "key="+newKey)
	c.Wipe(&n.Validators[moved].Process)
	c.restartWith(moved, "listen="+place)
	c.await(rekeyed, "vote with its new key", votes)
	c.await(moved, "vote from its new place", votes)
	c.keepReceipt(load)
	if plan := c.plan(); slices.Contains(slices.Concat(plan.Committees[0].Members, plan.Committees[1].Members, plan.Reserves), removed) {
		t.Errorf("the removed validator is still in the plan: %+v", plan)
	}

	c.checkWhoCounts([]ledger.ValidatorID{4, 5, 6, 7}, removed)
	load.awaitProgress()
	load.finish(0, rekeyed, moved, joiner)
	c.checkNewProcessor(processorKey)
	check(t, os.WriteFile(c.path("first-position.json"), c.receipt(1), 0o600))
	for _, receipt := range append(c.receipts, c.path("first-position.json")) {
		c.run("verify", receipt).Must(t)
	}
}

// checkWhoCounts pauses validators until the fleet is one short of a quorum. The removed one, which still
// runs, must not make up for that. With one back, the log moves only if all the changed ones vote.
func (c *changer) checkWhoCounts(paused []ledger.ValidatorID, removed ledger.ValidatorID) {
	if fleet := len(c.Validators) - 1; fleet-len(paused) != ledger.Quorum(fleet)-1 || c.Status(removed) == nil {
		c.t.Fatal("the test is not set up as it means to be")
	}
	for _, id := range paused {
		c.Pause(&c.Validators[id].Process)
	}
	// Votes that were cast before the pause can finish the next seal, and validator 0 may lag the others.
	var highest uint64
	for id := range ledger.ValidatorID(len(c.Validators)) {
		if !slices.Contains(paused, id) {
			highest = max(highest, c.Status(id).Height)
		}
	}
	time.Sleep(4 * time.Second)
	stalled := c.Status(0).Height
	if stalled > highest+2 {
		c.t.Fatalf("the log went from height %d to %d without a quorum", highest, stalled)
	}
	c.Continue(&c.Validators[paused[0]].Process)
	c.await(0, "seal with a bare quorum", func(s *validator.Status) bool { return s.Height > stalled+3 })
	for _, id := range paused[1:] {
		c.Continue(&c.Validators[id].Process)
	}
}

// checkNewProcessor has it open an account, be paid by a founder, and pay some of that back.
func (c *changer) checkNewProcessor(keyFile string) {
	added := e2e.Run(c.t, "token", "add", "all", "--scopes=read,pay,administer", "--token-file", c.path("token")).Must(c.t)
	address, token := c.port(), strings.TrimSpace(added.Stdout)
	background(c.t, exec.Command(e2e.Binary(c.t), "gateway", "--genesis", c.Dir.Genesis(), "--processor", "3", "--key-file", keyFile,
		"--token-file", c.path("token"), "--data-dir", c.path("gateway"), "--listen", address))
	awaitReady(c.t, address)
	own := []string{"--url", "http://" + address, "--token", token}
	e2e.Run(c.t, append([]string{"open"}, own...)...).Must(c.t)
	c.Run("transfer", "0:50", "3:0", "70").Must(c.t)
	e2e.Run(c.t, append([]string{"transfer", "3:0", "1:0", "28"}, own...)...).Must(c.t)
	if balance := e2e.Run(c.t, append([]string{"balance", "3:0", "--json"}, own...)...).Must(c.t); !strings.Contains(balance.Stdout, `"42"`) {
		c.t.Errorf("the new account: %s", balance.Stdout)
	}
}
