//go:build long

package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// memoKeysInFile returns all that a copy of processor 1's key file gives.
func (n network) memoKeysInFile(t *testing.T) []*keys.MemoPrivate {
	key, err := keyfile.Load(n.Dir.ProcessorKey(1))
	must(t, err)
	all, err := keys.MemoKeysOf(key)
	must(t, err)
	return all
}

// readable counts the memos between processors 0 and 1 that some secrets decrypt, by docs/reference/formats.md, given every public key.
func readable(t *testing.T, c *client.Client, secrets []*keys.MemoPrivate, positions []uint64) (count int) {
	must(t, c.AwaitMemoKeys(t.Context(), positions[len(positions)-1]))
	for _, position := range positions {
		l, err := c.EntryAt(t.Context(), position)
		must(t, err)
		for purpose, skip := range map[string]int{"memo": 0, "entry-memo": 36} {
			context := canon.Sum(purpose, c.Roster().Network[:], []byte{0, byte(l.Processor)}, l.Key[:])
			for _, secret := range secrets {
				for _, public := range append(c.MemoKeys(0), c.MemoKeys(1)...) {
					if _, err := secret.Decrypt(public, context, []byte(l.Memo[skip:])); err == nil {
						count++
					}
				}
			}
		}
	}
	return count
}

func TestAKeyFileReadsNoMemoAfterItsRotation(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--epoch=5s",
		"--currency=TND:3", "--time-limit=90s")}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	var (
		files     [][]*keys.MemoPrivate
		positions [][]uint64 // of the memos in each file's time
		retries   []func()
	)
	exchange := func(round int) {
		uetr, account := uuid.NewString(), 10+round
		payment := pacs008(credit(round, tag("TxId", round)+tag("UETR", uetr), "1", ""))
		paid := b.begin(t, b.payer, payment)
		want(t, "the answer", b.send(t, b.payee, pacs002(uetr, "ACCP", "")).statuses(), "ACSC")
		back := pacs004(fmt.Sprint("R", round), tag("OrgnlUETR", uetr), "1")
		returned := b.send(t, b.payee, back).position()
		from, to := fmt.Sprint("0:", account), fmt.Sprint("1:", account)
		there, home := withMemo(transfer(uint64(account), from, to, 1), "there"), withMemo(transfer(uint64(account), to, from, 1), "home")
		first := append(pay(t, b.payer, there), pay(t, b.payee, home)...)
		files, positions = append(files, n.memoKeysInFile(t)), append(positions, []uint64{paid, returned, first[0].Position, first[1].Position})
		retries = append(retries, func() {
			for _, c := range []*api.Caller{b.payer, b.payee} {
				events := eventsOf(t, c, from, 0, 2)
				want(t, "the events' memos", events[0].Memo+events[1].Memo, there.Memo+home.Memo)
			}
			want(t, "retries in JSON", fmt.Sprint(append(pay(t, b.payer, there), pay(t, b.payee, home)...)), fmt.Sprint(first))
			want(t, "the delivered name", b.receive(t, b.payee, paid-1, uetr).all("Nm"), "Ada Lovelace")
			want(t, "a payment's retry", b.send(t, b.payer, payment).all("TxSts|ClrSysRef"), fmt.Sprint("ACSC ", paid))
			want(t, "a return's retry", b.send(t, b.payee, back).all("TxSts|ClrSysRef"), fmt.Sprint("ACSC ", returned))
		})
	}
	retryAll := func() {
		awaitPath(t, b.payer, "/healthz")
		awaitPath(t, b.payee, "/healthz")
		for _, retry := range retries {
			retry()
		}
	}
	exchange(0)
	for round := 1; round <= 2; round++ {
		n.Pause(&n.Gateways[0].Process) // so it wakes up without having heard
		said := n.Run("rotate-key", "--processor=1", "--wait=2m").Must(t).Stdout
		want(t, "whether it names the memo key", strings.Contains(said, fmt.Sprintf("memo key is %x", n.memoKeysInFile(t)[0].Public())), true)
		n.Continue(&n.Gateways[0].Process)
		exchange(round)
	}
	retryAll()

	settled, _ := b.settle(t, 5, "1")
	resume := n.halt()
	e2e.Eventually(t, "the gateway to fall behind", func() bool { return !read[api.Health](t, b.payer, "/v1/status").Current })
	both := pacs008(credit(5, tag("UETR", settled), "1", ""), credit(6, tag("UETR", uuid.NewString()), "1", ""))
	report, _ := b.exchange(t, b.payer, messages+"?wait=1s", []byte(both))
	want(t, "a retry and a new payment in a stall", report.all("TxSts"), "ACSC PDNG")
	want(t, "a retry in JSON in a stall", pay(t, b.payer, withMemo(transfer(12, "0:12", "1:12", 1), "there"))[0].Position, positions[2][2])
	resume()

	n.Restart(&n.Gateways[0].Process, &n.Gateways[1].Process)
	retryAll()
	for i := range n.Validators {
		n.Restart(&n.Validators[i].Process)
	}
	n.Wipe(&n.Gateways[0].Process, &n.Gateways[1].Process)
	n.Restart(&n.Gateways[0].Process, &n.Gateways[1].Process)
	retryAll()

	short := callerOf(n.another(t, &n.Gateways[0], "--standby", "--horizon=5s"))
	awaitPath(t, short, "/readyz")
	dated := withMemo(transfer(0, "0:20", "1:20", 1), "dated")
	dated.Key = ledger.DatedKey(time.Now(), [16]byte{15: 1})
	positions[2] = append(positions[2], pay(t, short, dated)[0].Position)

	log := n.library(t, 0, client.Options{})
	for file, secrets := range files {
		for round, memos := range positions {
			wanted := len(memos)
			if round > file {
				wanted = 0
			}
			want(t, fmt.Sprintf("how many memos file %d reads of round %d", file, round), readable(t, log, secrets, memos), wanted)
		}
	}
	n.Run("audit", "--until", fmt.Sprint(positions[2][4])).Must(t)
}

func TestAPayerThatMissedTheSwitchEncryptsToNoReplacedKey(t *testing.T) {
	t.Parallel()
	n := startProtocol3(t)
	old := n.memoKeysInFile(t)
	before := pay(t, callerOf(&n.Gateways[0]), withMemo(transfer(1, "0:1", "1:1", 1), "before"))[0].Position
	n.Upgrade()
	n.Pause(&n.Gateways[0].Process)

	n.switchTo(t, ledger.LatestProtocol)
	n.Run("rotate-key", "--processor=1", "--wait=2m").Must(t)

	var calls []func() e2e.Result
	for range 5 {
		calls = append(calls, n.Go("transfer", "0:1", "1:1", "1", "--memo=after", "--wait=2m", "--json"))
	}
	time.Sleep(time.Second) // so that it finds them on waking, before it has heard from a validator
	n.Continue(&n.Gateways[0].Process)
	log := n.library(t, 0, client.Options{})
	want(t, "what the old file reads from before", readable(t, log, old, []uint64{before}), 1)
	for _, call := range calls {
		var paid api.Result
		must(t, json.Unmarshal([]byte(call().Must(t).Stdout), &paid))
		want(t, "what the old file reads", readable(t, log, old, []uint64{paid.Position}), 0)
		want(t, "what the new file reads", readable(t, log, n.memoKeysInFile(t), []uint64{paid.Position}), 1)
	}
}

// A rejected transfer is in no history, so only validators could show its memo.
func TestTheRetryOfAMemoFromBeforeProtocol5NeedsNoValidator(t *testing.T) {
	t.Parallel()
	n := startOldBanks(t, ledger.Protocol4).network
	large := withMemo(transfer(2, "1:1", "0:1", 2*opening), "before")
	first := pay(t, callerOf(&n.Gateways[1]), large)[0]
	n.modernise(t)
	g := &n.Gateways[1]
	n.End(syscall.SIGTERM, &g.Process)
	n.Restart(&g.Process)
	awaitPath(t, callerOf(g), "/readyz")
	pay(t, callerOf(g), withMemo(transfer(3, "1:1", "0:1", 1), "after"))
	for i := range n.Validators {
		n.Kill(&n.Validators[i].Process)
	}
	again := pay(t, callerOf(g), large)[0]
	want(t, "the retry", fmt.Sprint(again.Status, again.Position), fmt.Sprint(api.Committed, first.Position))
}
