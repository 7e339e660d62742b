package gateway_test

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The tests of this package run gateways and validators as real processes or, if time matters to them, in package memfleet.

const opening = 100000 // each account's balance at genesis

// network has two processors of 500 accounts.
type network struct{ *e2e.Network }

func start(t testing.TB) network {
	return network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--epoch=5s")}
}

func callerOf(g *devnet.Gateway) *api.Caller { return &api.Caller{URL: g.URL, Token: g.Token} }

func transfer(key uint64, from, to string, amount int64) api.Transfer {
	return api.Transfer{Key: ledger.KeyOf(key), From: testnet.Account(from), To: testnet.Account(to), Amount: amount}
}

// another starts a second gateway for the same processor, with a disk of its own.
func (n network) another(t testing.TB, g *devnet.Gateway, flags ...string) *devnet.Gateway {
	addresses, err := devnet.ClaimPorts(n.Dir, 1) // one that stays free while the gateway is down
	must(t, err)
	address := addresses[0]
	second := &devnet.Gateway{Processor: g.Processor, URL: "http://" + address, Token: g.Token}
	second.DataDir, second.Log = t.TempDir(), strings.TrimSuffix(g.Log, ".log")+"-"+address+".log"
	second.Command = slices.Concat(g.Command, []string{"--listen", address, "--data-dir", second.DataDir}, flags) // the last of a flag wins
	n.Restart(&second.Process)
	t.Cleanup(func() { n.Kill(&second.Process) })
	return second
}

func awaitPath(t testing.TB, c *api.Caller, path string) {
	t.Helper()
	e2e.Eventually(t, c.URL+path, func() bool { return c.Get(t.Context(), path, new(any)) == nil })
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// read makes a call that must succeed, however slow the machine.
func read[T any](t testing.TB, c *api.Caller, format string, args ...any) (value T) {
	t.Helper()
	e2e.Eventually(t, fmt.Sprintf(format, args...), func() bool {
		err := c.Get(t.Context(), fmt.Sprintf(format, args...), &value)
		if p := (*api.Problem)(nil); errors.As(err, &p) && p.Passing() {
			return false
		}
		must(t, err)
		return true
	})
	return value
}

// submit posts a request, or a string of JSON, and waits for as long as a gateway allows.
func submit(t testing.TB, c *api.Caller, path string, request any) []api.Result {
	t.Helper()
	body, isText := request.(string)
	if !isText {
		data, err := json.Marshal(request)
		must(t, err)
		body = string(data)
	}
	var answer api.Results
	alone := api.Caller{URL: c.URL, Token: c.Token, HTTP: c.HTTP}
	if err := alone.Post(t.Context(), path+"?wait=2m", jsontext.Value(body), &answer); err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return answer.Results
}

func pay(t testing.TB, c *api.Caller, transfers ...api.Transfer) []api.Result {
	t.Helper()
	return submit(t, c, "/v1/transfers", api.Transfers{Transfers: transfers})
}

func send(t testing.TB, c *api.Caller, method, path string, body io.Reader) (*http.Response, []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, c.URL+path, body)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response, text
}

// refused checks that a call gets a well-formed problem with the given code and field.
func refused(t testing.TB, c *api.Caller, method, path string, body io.Reader, code api.Code, field string) {
	t.Helper()
	response, text := send(t, c, method, path, body)
	var p api.Problem
	if json.Unmarshal(text, &p) != nil || p.Code != code || p.Field != field || p.Detail == "" || p.Status != api.Statuses[code] ||
		response.StatusCode != p.Status || response.Header.Get("Content-Type") != "application/problem+json" ||
		(response.Header.Get("Retry-After") != "") != p.Passing() {
		t.Errorf("%s %s: want %s at %q, got %s %v %.300s", method, path, code, field, response.Status, response.Header, text)
	}
}

// verify checks a receipt with the offline command, and returns what is in plain sight.
func (n network) verify(t testing.TB, c *api.Caller, path string) (receipt struct {
	Transfer api.Transfer `json:"transfer"`
	Position uint64       `json:"position"`
	Outcome  string       `json:"outcome"`
}) {
	t.Helper()
	response, text := send(t, c, "GET", path+"?wait=2m", nil)
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s", path, text)
	}
	file := filepath.Join(t.TempDir(), "receipt.json")
	must(t, errors.Join(os.WriteFile(file, text, 0o600), json.Unmarshal(text, &receipt)))
	e2e.Run(t, "verify", "--genesis", n.Dir.Genesis(), file).Must(t)
	return receipt
}

// audit returns every transfer up to a position, as an auditor finds them.
func (n network) audit(t testing.TB, until uint64) []api.Event {
	t.Helper()
	file := filepath.Join(t.TempDir(), "entries.csv")
	n.Run("audit", "--until", fmt.Sprint(until), "--entries", file).Must(t)
	return transfersIn(t, file)
}

// transfersIn reads an audit's export of entries.
func transfersIn(t testing.TB, file string) (logged []api.Event) {
	t.Helper()
	text, err := os.ReadFile(file)
	must(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	must(t, err)
	for _, row := range rows[1:] {
		if row[3] != "transfer" {
			continue
		}
		e := api.Event{From: testnet.Account(row[5]), To: testnet.Account(row[6])}
		e.Position, _ = strconv.ParseUint(row[0], 10, 64)
		e.Amount, _ = strconv.ParseInt(row[7], 10, 64)
		must(t, errors.Join(
			e.Time.UnmarshalText([]byte(row[1])), e.Key.UnmarshalText([]byte(row[4])), e.Outcome.UnmarshalText([]byte(row[8]))))
		logged = append(logged, e)
	}
	return logged
}

// halt pauses half of the validators, so that nothing can be sealed until the returned function is called.
func (n network) halt() (resume func()) {
	half := []*devnet.Process{&n.Validators[0].Process, &n.Validators[1].Process}
	n.Pause(half...)
	return func() { n.Continue(half...) }
}
