package gateway_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// library opens a client of a processor beside its gateway.
func (n network) library(t *testing.T, processor ledger.ProcessorID, o client.Options) *client.Client {
	key, err := config.LoadKey(n.Dir.ProcessorKey(processor))
	must(t, err)
	o.Genesis, o.Processor, o.Key = n.Genesis, processor, key.Private()
	c, err := client.Open(o)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

const secret = "Nobody else may read this: "

func withMemo(t api.Transfer, text string) api.Transfer {
	t.Memo = ledger.Memo(secret + text)
	return t
}

func (p parties) testMemos(t *testing.T) {
	hold := withMemo(held(9801, "0:480", "1:480", 5, time.Hour), "rent")
	longest := withMemo(transfer(9802, "0:480", "1:480", 1), strings.Repeat("\xff", client.MaxMemoText-len(secret)))
	rejected, nobodys := withMemo(transfer(9803, "0:480", "1:480", 2*opening), "too much"), withMemo(transfer(9804, "0:480", "9:1", 1), "?")
	first := pay(t, p.payer, hold)
	first = append(first, pay(t, p.payer, longest, rejected, nobodys)...)
	want(t, "the outcomes", outcomesOf(first), "held posted insufficient_funds unknown_account")
	answer := answerTo(9801, first[0].Position, api.Refuse)
	answer.Memo = secret + "closed"
	late := answer
	late.Key = ledger.KeyOf(9802)
	want(t, "the answer", outcomesOf(resolve(t, p.payee, answer)), "released")
	want(t, "its retry, and a late one", outcomesOf(resolve(t, p.payee, answer, late)), "released unknown_hold")
	p.Run("transfer", "0:480", "1:480", "3", "--memo", secret+"typed").Must(t)

	standby := callerOf(p.another(t, &p.Gateways[0], "--standby"))
	awaitPath(t, standby, "/healthz")
	want(t, "retries at a new gateway", fmt.Sprint(pay(t, standby, hold, longest, rejected, nobodys)), fmt.Sprint(first))
	want(t, "other memos", outcomesOf(pay(t, standby, withMemo(hold, "tent"), withMemo(rejected, "too many"))), "conflict conflict")
	for _, c := range []*api.Caller{p.payer, p.payee, standby} {
		for i, e := range eventsOf(t, c, "0:480", 0, 4) {
			want(t, "an event's memo", e.Memo, []ledger.Memo{hold.Memo, longest.Memo, answer.Memo, secret + "typed"}[i])
			want(t, "whether it is raw", e.RawMemo, false)
		}
	}
	for _, sent := range []api.Transfer{hold, longest, rejected, nobodys} {
		want(t, "a look-up's memo", contentsOf(t, standby, sent.Key).Transfer.Memo, sent.Memo)
	}
	want(t, "the late answer's memo", contentsOf(t, p.payee, late.Key).Entry.Memo, late.Memo)

	longest.Key, longest.Memo = ledger.KeyOf(9805), longest.Memo+"!"
	body, err := json.Marshal(api.Transfers{Transfers: []api.Transfer{longest}})
	must(t, err)
	refused(t, p.payer, "POST", "/v1/transfers", bytes.NewReader(body), api.InvalidValue, "transfers[0].memo")

	// Every memo was once logged as it came.
	raw := transfer(9806, "0:481", "1:481", 1)
	raw.Memo, raw.RawMemo = "in the clear", true
	logged := pay(t, p.payer, raw)
	event := eventsOf(t, p.payee, "1:481", 0, 1)[0]
	want(t, "a raw memo", fmt.Sprint(event.Memo, event.RawMemo), fmt.Sprint(raw.Memo, true))
	raw.RawMemo = false
	want(t, "its retry", fmt.Sprint(pay(t, p.payer, raw)), fmt.Sprint(logged))

	last := p.testMemosOfTheLibrary(t)
	file := filepath.Join(t.TempDir(), "log")
	p.Run("audit", "--until", fmt.Sprint(last), "--raw", file).Must(t)
	log, err := os.ReadFile(file)
	must(t, err)
	want(t, "whether the log has the raw memo", bytes.Contains(log, []byte(raw.Memo)), true)
	want(t, "whether it has any other", bytes.Contains(log, []byte(secret)), false)
}

// contentsOf looks a key up until the answer says what it names.
func contentsOf(t *testing.T, c *api.Caller, key ledger.Key) (found api.Lookup) {
	e2e.Eventually(t, "what a key names", func() bool {
		found = read[api.Lookup](t, c, "/v1/transfers/%s", key)
		return found.Transfer != nil || found.Entry != nil
	})
	return found
}

// testMemosOfTheLibrary returns the last position that it has used.
func (p parties) testMemosOfTheLibrary(t *testing.T) uint64 {
	hold := withMemo(held(9810, "0:482", "1:482", 5, time.Hour), "to the library")
	position, fed := pay(t, p.payer, hold)[0].Position, make(chan ledger.Memo, 1)
	payee := p.library(t, 1, client.Options{Feed: func(news *client.News) error {
		news.Each(func(l *ledger.Logged) {
			if l.Position == position {
				fed <- l.Memo
			}
		})
		return nil
	}})
	answer := ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(9810), Resolves: position, Memo: secret + "from the library"}
	results, err := payee.Commit(t.Context(), answer) // it is still learning, and must ask whose hold that is
	must(t, err)
	want(t, "the feed's memo", <-fed, hold.Memo)
	want(t, "what the payer reads", eventsOf(t, p.payer, "0:482", position, 1)[0].Memo, answer.Memo)
	own, err := payee.Entry(t.Context(), answer.Key)
	must(t, err)
	want(t, "what the sender reads", own.Memo, answer.Memo)

	keyless := p.library(t, 1, client.Options{MemoKeys: []*keys.MemoPrivate{keys.MemoFromSeed([32]byte{9: 1})}})
	again, err := keyless.Commit(t.Context(), answer)
	want(t, "a retry without the first copy's key", fmt.Sprint(again[0].Status, err), fmt.Sprint(client.Pending, client.ErrMemoUnread))
	return results[0].Position
}
