//go:build long

package gateway_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// amend logs an amendment through a gateway, and returns its result.
func (n simulated) amend(t *testing.T, c *api.Caller, changes founding.Changes) api.Result {
	t.Helper()
	amendment := api.Amendment{Key: client.NewKey(), Amendment: canon.Encode(n.Amendment(changes)), AcceptRisks: true}
	result := submit(t, c, "/v1/amendments", api.Amendments{Amendments: []api.Amendment{amendment}})[0]
	want(t, "the amendment", result.Outcome, "posted")
	return result
}

func embargo(t *testing.T, authority *api.Caller, account string, frozen bool) uint64 {
	t.Helper()
	request := fmt.Sprintf(`{"embargoes": [{"key": "%s", "account": %q, "frozen": %t, "reference": "Order 12"}]}`, uuid.New(), account, frozen)
	return submit(t, authority, "/v1/embargoes", request)[0].Position
}

// eventsUpTo describes a gateway's events, of which one must be at a position.
func eventsUpTo(t *testing.T, c *api.Caller, last uint64) string {
	var all []string
	must(t, c.Events(t.Context(), 0, func(e api.Event) bool {
		text := fmt.Sprint(e.Position, " ", e.Kind, " ", e.To, " ", e.Amount)
		if e.Suspended != nil {
			text += fmt.Sprint(" ", *e.Suspended)
		} else if e.Permitted != 0 {
			text += fmt.Sprint(" ", e.Permitted)
		}
		all = append(all, text)
		return e.Position < last
	}))
	return strings.Join(all, ", ")
}

func participants(t *testing.T, c *api.Caller, position uint64) string {
	var all []string
	for _, p := range read[api.Participants](t, c, "/v1/participants?wait=1m&min_position=%d", position).Participants {
		all = append(all, fmt.Sprint(p.Processor, " ", p.Suspended, " ", p.Total, " ", p.Held))
	}
	return strings.Join(all, ", ")
}

// The epoch is so long that the roster in force never changes.
func TestEveryoneIsToldOfASuspensionAtItsPosition(t *testing.T) {
	simulate(t, "--epoch=30m", func(t *testing.T, n simulated) {
		payer, member, authority := n.plain(t, 0), n.ready(t, 1, gateway.Config{}), n.plain(t, ledger.Authority)
		hold := transfer(2, "0:1", "1:1", 40)
		hold.HoldUntil = time.Now().Add(time.Hour)
		paid, held := pay(t, payer, transfer(1, "0:1", "1:1", 250))[0].Position, pay(t, payer, hold)[0].Position
		placed := embargo(t, authority, "1:7", true)
		suspended := n.amend(t, payer, founding.Changes{Suspend: []ledger.ProcessorID{1}}).Position

		const total = 500 * opening
		want(t, "the authority's list", participants(t, authority, suspended), fmt.Sprintf("0 false %d 40, 1 true %d 0", total-290, total+250))
		for _, c := range []*api.Caller{payer, member.Caller} {
			want(t, "a processor's list", participants(t, c, suspended), "0 false <nil> <nil>, 1 true <nil> <nil>")
		}
		want(t, "its status", read[api.Health](t, member.Caller, "/v1/status").Suspended, true)
		want(t, "its readiness", read[string](t, member.Caller, "/readyz"), "suspended")
		want(t, "another's", read[string](t, payer, "/readyz"), "ready")

		own := n.amend(t, member.Caller, founding.Changes{Reinstate: []ledger.ProcessorID{1}})
		permitted := submit(t, authority, "/v1/permits", `{"permits": [{"key": "1", "from": "1:7", "to": "0:7", "amount": "9"}]}`)[0].Position
		opened := submit(t, member.Caller, "/v1/accounts", `{"accounts": [{"key": "1"}]}`)[0].Account
		closed := submit(t, member.Caller, "/v1/closures", fmt.Sprintf(`{"closures": [{"key": "2", "account": "%s"}]}`, opened))[0].Position
		lifted := embargo(t, authority, "1:7", false)
		due := fmt.Sprintf("%d transfer 1:1 250, %d transfer 1:1 40, %d embargo 1:7 0, %d amend 1:0 0 true, %d amend 1:0 0 false, "+
			"%d permit 0:7 0 9, %d close 1:500 0, %d lift 1:7 0", paid, held, placed, suspended, own.Position, permitted, closed, lifted)
		want(t, "its events", eventsUpTo(t, member.Caller, lifted), due)
		want(t, "its readiness afterwards", read[string](t, member.Caller, "/readyz"), "ready")
		want(t, "the payments with the embargo's reference", len(read[api.Payments](t, member.Caller, "/v1/transfers?reference=Order+12").Results), 0)
		want(t, "the lines of its statement", len(read[api.AccountLines](t, member.Caller, "/v1/statement").Lines), 1)
		for _, restart := range []func(){member.Stop, member.Wipe} {
			restart()
			member.Start()
			awaitPath(t, member.Caller, "/readyz")
			want(t, "its events after a restart", eventsUpTo(t, member.Caller, lifted), due)
		}
	})
}

func TestASuspensionOutlastsTheSwitchToProtocol6(t *testing.T) {
	simulate(t, "--protocol=5", func(t *testing.T, n simulated) {
		payer, member, authority := n.plain(t, 0), n.plain(t, 1), n.plain(t, ledger.Authority)
		embargo(t, authority, "1:7", true)
		suspended := n.amend(t, payer, founding.Changes{Suspend: []ledger.ProcessorID{1}}).Position
		time.Sleep(15 * time.Second)
		want(t, "the list under protocol 5", participants(t, authority, suspended), "0 false <nil> <nil>, 1 true <nil> <nil>")
		n.amend(t, payer, founding.Changes{Protocol: ledger.Protocol6})
		for range 150 {
			want(t, "the status during the switch", read[api.Health](t, member, "/v1/status").Suspended, true)
			time.Sleep(100 * time.Millisecond)
		}
		want(t, "the list after it", participants(t, authority, suspended), fmt.Sprintf("0 false %d 0, 1 true %[1]d 0", 500*opening))
		reinstated := n.amend(t, payer, founding.Changes{Reinstate: []ledger.ProcessorID{1}}).Position
		want(t, "the events", eventsUpTo(t, member, reinstated), fmt.Sprint(reinstated, " amend 1:0 0 false"))
	})
}

func TestADirectoryThatIsHalfWrittenIsNotTakenUp(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		const whole, shorter = "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n", "bic,account\nHARBNL2A,0:90\n"
		file := fileWith(t, whole)
		c := n.ready(t, 0, gateway.Config{DirectoryFile: file}).Caller
		routes := func() string {
			time.Sleep(3500 * time.Millisecond)
			return fmt.Sprint(read[api.Directory](t, c, "/v1/iso20022/directory").Banks)
		}
		for cut := range len(whole) + 1 {
			must(t, os.WriteFile(file, []byte(whole[:cut]), 0o600))
			want(t, fmt.Sprint("the banks, after ", cut, " bytes"), routes(), "[{HARBNL2A 0:90 false} {QUAYIE2D 1:90 false}]")
		}
		must(t, os.WriteFile(file, []byte(shorter), 0o600))
		routes()
		for _, text := range []string{whole, shorter} { // the second may get the first file's inode
			must(t, errors.Join(os.WriteFile(file+".new", []byte(text), 0o600), os.Rename(file+".new", file)))
		}
		want(t, "the banks of a file that is renamed", routes(), "[{HARBNL2A 0:90 false}]")
		must(t, os.Rename(fileWith(t, whole), file))
		routes()
		must(t, errors.Join(os.Rename(file, file+".bak"), os.WriteFile(file, []byte(shorter), 0o600)))
		want(t, "the banks, when half of a new file is there", routes(), "[{HARBNL2A 0:90 false} {QUAYIE2D 1:90 false}]")
		target := fileWith(t, whole)
		must(t, errors.Join(os.Remove(file), os.Symlink(target, file)))
		routes()
		must(t, os.Rename(fileWith(t, shorter), target))
		want(t, "the banks of a file that is renamed behind a new link", routes(), "[{HARBNL2A 0:90 false}]")
		must(t, os.Rename(fileWith(t, whole), target))
		routes()
		must(t, errors.Join(os.Remove(target), os.WriteFile(target, []byte(shorter), 0o600)))
		want(t, "the banks, when half of a new file is behind the link", routes(), "[{HARBNL2A 0:90 false} {QUAYIE2D 1:90 false}]")
	})
}

func TestANewBankIsReachableWithoutARestart(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		const first, second = "bic,account\nHARBNL2A,0:90\n", "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n"
		file := fileWith(t, first)
		b := &banks{payer: n.ready(t, 0, gateway.Config{DirectoryFile: file}).Caller, payee: n.ready(t, 1, gateway.Config{DirectoryFile: file}).Caller}
		payment := func() (message, uetr string) {
			uetr = uuid.NewString()
			return sample(t, "pacs.008.routed", routedUETR, uetr, "TX-4", uetr[:30], "40.00", "1"), uetr
		}
		message, _ := payment()
		want(t, "a payment to a bank that is not listed", b.send(t, b.payer, message).statuses(), "RJCT AC01")
		for _, change := range []func() error{
			func() error { return os.WriteFile(file, []byte(second), 0o600) },
			func() error { return os.WriteFile(file, []byte("bic,account\nHARBNL2A,0:90\nQUAY"), 0o600) },
			func() error { return os.Remove(file) },
		} {
			must(t, change())
			time.Sleep(3 * time.Second)
			want(t, "the directory's hash", read[api.Directory](t, b.payer, "/v1/iso20022/directory").SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(second))))
			message, uetr := payment()
			b.begin(t, b.payer, message)
			want(t, "a payment to the new bank", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
		}
		_, metrics := send(t, b.payer, "GET", "/metrics", nil)
		want(t, "whether the fault shows", strings.Contains(string(metrics), "\ntidewater_gateway_directory_unusable 1\n"), true)
		n.amend(t, b.payer, founding.Changes{Suspend: []ledger.ProcessorID{1}})
		want(t, "the banks", fmt.Sprint(read[api.Directory](t, b.payer, "/v1/iso20022/directory").Banks), "[{HARBNL2A 0:90 false} {QUAYIE2D 1:90 true}]")
	})
}

func TestAGatewayThatStartsBeforeItsProcessorJoinsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	n, dir := start(t), t.TempDir()
	e2e.Run(t, "keygen", "processor", "dune", "--genesis", n.Dir.Genesis(), "--dir", dir).Must(t)
	like := n.Gateways[0]
	like.Command = slices.DeleteFunc(slices.Clone(like.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
	early := n.another(t, &like, "--processor=2", "--key-file", filepath.Join(dir, "processor-dune.key"))
	var log []byte
	e2e.Eventually(t, "its warning", func() bool {
		log, _ = os.ReadFile(early.Log)
		return strings.Contains(string(log), "A new one is admitted")
	})
	if strings.Contains(string(log), "may be missing") || !regexp.MustCompile("WARN.*A new one is admitted").Match(log) {
		t.Errorf("it logs:\n%s", log)
	}
	n.enact(t, 0, "--add", filepath.Join(dir, "descriptor.json"))
	awaitPath(t, callerOf(early), "/readyz")
	want(t, "the participants", participants(t, callerOf(early), 0), "0 false <nil> <nil>, 1 false <nil> <nil>, 2 false <nil> <nil>")
}

func TestAGatewayThatStartsOnHalfADirectoryRejectsNoPaymentForIt(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		const payers, payees = "HARBNL2A,0:90\n", "QUAYIE2D,1:90\n"
		halfWritten := func(p ledger.ProcessorID) (_ *api.Caller, finish func()) {
			file := fileWith(t, "bic,account\n"+payers)
			copying, err := os.OpenFile(file, os.O_WRONLY|os.O_APPEND, 0)
			must(t, err)
			return n.Gateway(p, gateway.Config{DirectoryFile: file, SettlementAccounts: []api.AccountRange{{First: ledger.Account{Processor: p}}}}).Caller, func() {
				_, err := copying.WriteString(payees)
				must(t, errors.Join(err, copying.Close()))
				time.Sleep(3 * time.Second)
			}
		}
		payer, finishPayers := halfWritten(0)
		payee, finishPayees := halfWritten(1)
		b, uetr := &banks{payer: payer, payee: payee}, uuid.NewString()
		payment := pacs008(routedCredit(tag("UETR", uetr)))
		briefly := func(c *api.Caller, message string) string {
			report, _ := b.exchange(t, c, messages+"?wait=300ms", []byte(message))
			return report.statuses()
		}
		for range 2 {
			want(t, "a payment to the bank in the other half", briefly(payer, payment), "PDNG NARR")
			time.Sleep(time.Minute)
		}
		finishPayers()
		b.begin(t, payer, payment)
		if delivered, _, err := payee.Exchange(t.Context(), messages+"?after=0&wait=300ms", nil); len(delivered) > 0 || err != nil {
			t.Errorf("the payee is given %s: %v", delivered, err)
		}
		want(t, "its acceptance, while the payee lacks its own row", briefly(payee, pacs002(uetr, "ACSP", "")), "PDNG")
		finishPayees()
		want(t, "the same again", briefly(payee, pacs002(uetr, "ACSP", "")), "ACSC")
	})
}
