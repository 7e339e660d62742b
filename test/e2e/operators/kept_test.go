//go:build long

package operators

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var keep = flag.String("keep", "", "keep the ledger that is made as testdata/NAME.tar.gz, for all later code to open")

// keptLedger is a small network in one folder, with everyone's keys, disks and receipts, and what an audit found.
// All of its addresses are in genesis, so it has a loopback address of its own, on which no other test listens.
type keptLedger struct {
	*founder
	host string
}

const keptValidators = 4

func (k *keptLedger) status(id int) string { return fmt.Sprintf("%s:%d", k.host, 7810+id) }
func (k *keptLedger) gateway() string      { return k.host + ":7820" }

// claim waits until no other test of this machine uses the ledger's address, and has it until the test ends.
func (k *keptLedger) claim() {
	lock := flock.New(filepath.Join(os.TempDir(), "tidewater-"+k.host+".lock"), flock.SetPermissions(0o644))
	check(k.t, lock.Lock())
	k.t.Cleanup(func() { lock.Close() })
}

// startAll runs the network until the test ends, and then kills it as a blackout would.
func (k *keptLedger) startAll() {
	for id := range keptValidators {
		k.start(fmt.Sprintf("tidewater node --config %d.toml", id))
	}
	k.start("tidewater gateway --genesis genesis.json --processor 0 --key-file 0/processor-bank0.key --token-file grants " +
		"--data-dir gateway --listen " + k.gateway())
	for id := range keptValidators {
		awaitReady(k.t, k.status(id))
	}
	awaitReady(k.t, k.gateway())
}

// call runs a command of the program against the gateway.
func (k *keptLedger) call(command string) string {
	k.t.Helper()
	return k.run(fmt.Sprintf(`tidewater %s --url http://%s --token "$(cat token)" --wait 2m`, command, k.gateway()))
}

func (k *keptLedger) receipt(key int) string {
	k.t.Helper()
	return k.run(fmt.Sprintf(`curl -sSf "http://%s/v1/transfers/%d/receipt?wait=2m" -H "Authorization: Bearer $(cat token)"`, k.gateway(), key))
}

func (k *keptLedger) headerOf(key int) proof.Header {
	var receipt proof.Receipt
	check(k.t, json.Unmarshal([]byte(k.receipt(key)), &receipt))
	return receipt.Proof.Header
}

// findings is what an audit says of the log up to a position.
type findings struct {
	Position uint64 `json:"position"`
	LogHash  string `json:"log_hash"`
}

func (k *keptLedger) audit(flags string) (found findings) {
	k.t.Helper()
	check(k.t, json.Unmarshal([]byte(k.run("tidewater audit --genesis genesis.json --json "+flags+" 2>audit.log || { cat audit.log; false; }")), &found))
	return found
}

// fill founds the network, and gives it state of each kind under each version of the protocol.
func (k *keptLedger) fill() {
	k.claim()
	k.run(fmt.Sprintf(`
		for i in 0 1 2 3; do
			tidewater keygen operator operator$i --dir $i
			tidewater keygen validator first --dir $i --region region$i --address %[1]s:780$i
			tidewater keygen processor bank$i --dir $i --accounts 100 --opening-balance 1000
		done
		tidewater keygen authority clearing
		tidewater keygen auditor supervisor
		tidewater genesis assemble --name kept --currency EUR:2 --committees 1 --committee-size 4 --epoch 2s descriptor.json ?/descriptor.json
		for i in 0 1 2 3; do
			tidewater configure --key $i/validator-first.key --data-dir data-$i --http %[1]s:781$i --out $i.toml
			sed -i "s|$PWD/||" $i.toml
			tidewater node create --config $i.toml
		done
		(umask 077; tidewater token add all --scopes read,pay,administer --token-file grants >token)
		mkdir receipts`, k.host))
	k.startAll()
	key := 0
	for version := ledger.FirstProtocol; version <= ledger.LatestProtocol; version++ {
		if version > ledger.FirstProtocol {
			k.switchTo(version)
		}
		for _, command := range []string{
			"transfer 0:1 1:2 30 --reference kept", "transfer 0:2 2:3 40 --hold-until " + time.Now().Add(10*time.Minute).Format(time.RFC3339),
			"open --profile kept", fmt.Sprint("freeze 0:", 10+version),
		} {
			key++
			k.call(fmt.Sprintf("%s --key %d", command, key))
			check(k.t, os.WriteFile(filepath.Join(k.dir, "receipts", fmt.Sprint(key, ".json")), []byte(k.receipt(key)), 0o600))
		}
	}
	filled := k.headerOf(key).Height
	e2e.Eventually(k.t, "a checkpoint with all of that", func() bool {
		k.awaitNextEpoch()
		key++
		k.call(fmt.Sprint("transfer 0:4 3:4 1 --key ", key))
		return k.headerOf(key).Checkpoint.Height >= filled
	})
	k.call("transfer 0:3 3:4 50 --key 1000")
	found := k.audit("--key-file auditor-supervisor.key --validator 0 --validator 1 --validator 2 --validator 3 --raw log.raw --history history.csv")
	text, err := json.Marshal(found)
	check(k.t, err)
	check(k.t, os.WriteFile(filepath.Join(k.dir, "audit.json"), text, 0o600))
	k.awaitNextEpoch() // so that every validator's disk has it
}

func (k *keptLedger) switchTo(version ledger.Protocol) {
	k.run(fmt.Sprintf(`tidewater amend propose --status %s --protocol %d
		for i in 0 1 2; do tidewater amend approve proposal.json --key $i/operator.key --out approval-$i.json; done`, k.status(0), version))
	k.call("amend submit proposal.json approval-?.json")
	e2e.Eventually(k.t, "the switch", func() bool {
		var plan node.Plan
		check(k.t, node.Get(k.t.Context(), k.status(0), "/plan", &plan))
		return len(plan.Amendments) == int(version-ledger.FirstProtocol)
	})
}

func (k *keptLedger) awaitNextEpoch() {
	epoch := func(id int) uint64 {
		var status node.Status
		check(k.t, node.Get(k.t.Context(), k.status(id), "/status", &status))
		return status.Epoch
	}
	target := epoch(0) + 1
	for id := range keptValidators {
		e2e.Eventually(k.t, "a later epoch", func() bool { return epoch(id) >= target })
	}
}

// openLedger checks that this code takes over a kept ledger with nothing lost, and goes on with it.
func openLedger(t *testing.T, archive string) {
	k := &keptLedger{founder: &founder{t: t, dir: t.TempDir()}}
	k.run("tar --no-same-owner -xzpf " + archive)
	genesis, err := config.LoadGenesis(filepath.Join(k.dir, "genesis.json"))
	check(t, err)
	var kept findings
	check(t, json.Unmarshal([]byte(k.run("cat audit.json")), &kept))

	k.run(`for receipt in receipts/*.json; do tidewater verify --genesis genesis.json "$receipt"; done`)
	if found := k.audit("--file log.raw --history replayed.csv"); found != kept {
		t.Errorf("the raw log gives %+v, but gave %+v", found, kept)
	}
	k.run("cmp history.csv replayed.csv")
	if ended := k.checkDisks(genesis, kept); t.Failed() {
		return
	} else if time.Now().Before(ended) {
		t.Skipf("its files are sound, but it cannot go on: its log ends at %v, which is after this machine's clock", ended)
	}

	k.host, _, _ = net.SplitHostPort(genesis.Validators[0].Address)
	k.claim()
	k.startAll()
	if found := k.audit(fmt.Sprint("--key-file auditor-supervisor.key --until ", kept.Position)); found != kept {
		t.Errorf("the validators give %+v, but gave %+v", found, kept)
	}
	var first findings
	check(t, json.Unmarshal([]byte(k.run("cat receipts/1.json")), &first))
	if again := k.call("transfer 0:1 1:2 30 --reference kept --key 1"); !strings.HasPrefix(again, fmt.Sprintf("posted at position %d", first.Position)) {
		t.Errorf("a repeat of the payment at position %d: %s", first.Position, again)
	}
	k.call("transfer 0:3 1:2 950 --key 1001")
	if balance := k.call("balance 0:3 --json"); !strings.Contains(balance, `"balance": "0"`) {
		t.Errorf("an account that had 950 and paid 950: %s", balance)
	}
}

// checkDisks loads a copy of each validator's folder, and returns the time of the last header. A validator that is started would
// fetch again whatever it could not read, and so hide that.
func (k *keptLedger) checkDisks(genesis *ledger.Genesis, kept findings) (ended time.Time) {
	for id := range keptValidators {
		k.run(fmt.Sprintf("cp -a data-%d copy-%[1]d", id))
		var warnings strings.Builder
		log := slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		s, err := store.Open(filepath.Join(k.dir, fmt.Sprint("copy-", id)), store.Options{Log: log})
		check(k.t, err)
		state, live, err := s.Load(ledger.NewRoster(genesis), keys.BLS)
		check(k.t, err)
		if state.Books().Position < kept.Position || live.Floor == nil {
			k.t.Errorf("validator %d is at position %d of %d, with the floor %v", id, state.Books().Position, kept.Position, live.Floor)
		}
		for height := range state.Height() {
			_, err := s.Block(height + 1)
			check(k.t, err)
		}
		for _, span := range s.Checkpoints() {
			_, err := s.Manifest(span.Last)
			check(k.t, err)
		}
		checkpoints := len(s.Checkpoints())
		if check(k.t, s.Close()); warnings.Len() > 0 || checkpoints == 0 {
			k.t.Errorf("validator %d has %d checkpoints, and warns:\n%s", id, checkpoints, &warnings)
		}
		if last := time.Unix(0, state.Time()); last.After(ended) {
			ended = last
		}
	}
	return ended
}

// A ledger in testdata was made by a release, and must never be made again: if it does not open, the code is wrong.
func TestLedgersThatWereKeptOpen(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	e2e.Admit(t)
	testdata := filepath.Join(e2e.Root(), "test", "e2e", "operators", "testdata")
	archives, err := filepath.Glob(filepath.Join(testdata, "*.tar.gz"))
	check(t, err)
	fresh := filepath.Join(t.TempDir(), "fresh.tar.gz")
	if *keep != "" {
		archives, fresh = nil, filepath.Join(testdata, *keep+".tar.gz")
	}

	maker, host := &founder{t: t, dir: t.TempDir()}, fmt.Sprintf("127.77.%d.%d", rand.N(256), 1+rand.N(254))
	probe, err := net.Listen("tcp", host+":0")
	if err != nil {
		t.Skipf("this system has no loopback address %s: %v", host, err)
	}
	probe.Close()
	if !t.Run("making", func(t *testing.T) { (&keptLedger{&founder{t: t, dir: maker.dir}, host}).fill() }) {
		return
	}
	maker.run("tar --sparse --owner=0 --group=0 -czf " + fresh + " .")
	for _, archive := range append(archives, fresh) {
		t.Run(filepath.Base(archive), func(t *testing.T) { openLedger(t, archive) })
	}
}
