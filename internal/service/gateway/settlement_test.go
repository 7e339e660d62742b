package gateway_test

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// day is a network of three processors with 1,500 accounts each.
type day struct {
	network
	callers []*api.Caller
}

func TestADay(t *testing.T) {
	t.Parallel()
	d := day{network: network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=3", "--accounts=4500")}}
	for i := range d.Gateways {
		d.callers = append(d.callers, callerOf(&d.Gateways[i]))
	}
	t.Run("the guide", d.testGuide)
	t.Run("the reports agree with an audit", d.testReports)
	t.Run("UETRs", d.testUETRs)
	t.Run("refusals", d.testRefusals)
}

func (d day) testGuide(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the guide needs curl")
	}
	guide, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", "integrate", "settlement.md"))
	must(t, err)
	runGuide(t, d.Network, t.TempDir(), string(guide))
}

// trade has every processor make transfers and holds, which their payees accept, accept in part, refuse, leave or return.
func (d day) trade(t *testing.T, random *rand.Rand) (last api.Result) {
	for p, payer := range d.callers {
		q := random.IntN(3)
		transfers := make([]api.Transfer, 40)
		for i := range transfers {
			from, to := fmt.Sprint(p, ":", 1020+random.IntN(8)), fmt.Sprint(q, ":", 1020+random.IntN(8))
			if from == to {
				to = fmt.Sprint(q, ":1499")
			}
			if transfers[i] = transfer(random.Uint64(), from, to, 2+random.Int64N(30_000)); i%2 == 0 {
				transfers[i].HoldUntil, transfers[i].Reference = time.Now().Add(time.Hour), "=1+1"
			}
		}
		var answers []api.Resolution
		var returns []api.Transfer
		for i, r := range pay(t, payer, transfers...) {
			sent, key := transfers[i], random.Uint64()
			if r.Posted() {
				returns = append(returns, api.Transfer{Key: ledger.KeyOf(key), From: sent.To, To: sent.From, Amount: sent.Amount / 2, Returns: r.Position})
			} else if r.Succeeded() && i%8 > 0 {
				ways := []api.Resolution{answerTo(key, r.Position, api.Accept), partOf(key, r.Position, sent.Amount/2), answerTo(key, r.Position, api.Refuse)}
				answers = append(answers, ways[i%8/2-1])
			}
		}
		if len(answers) > 0 {
			resolve(t, d.callers[q], answers...)
		}
		pay(t, d.callers[q], append(returns, transfer(random.Uint64(), fmt.Sprint(q, ":0"), "65535:0", 3))...)
	}
	return pay(t, d.callers[0], transfer(random.Uint64(), "0:0", "2:0", 1))[0]
}

// flowsOfOtherLogs returns two changed copies of a file of flows. In one, each block came a nanosecond later. The other goes on
// with an empty block, an hour later.
func flowsOfOtherLogs(t *testing.T, path string) []string {
	const heightAt, timeAt, previousAt, positionAt = 32, 40, 48, 56
	text, err := os.ReadFile(path)
	must(t, err)
	add := func(field []byte, more uint64) {
		binary.BigEndian.PutUint64(field, binary.BigEndian.Uint64(field)+more)
	}
	changed := func(line string, change func(record []byte)) string {
		record, err := base64.StdEncoding.DecodeString(line)
		must(t, err)
		record = record[:len(record)-crc32.Size]
		change(record)
		return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(record, crc32.Checksum(record, crc32.MakeTable(crc32.Castagnoli)))) + "\n"
	}
	lines := slices.Collect(strings.Lines(string(text)))
	delayed := lines[0]
	for _, line := range lines[1:] {
		delayed += changed(line, func(record []byte) { add(record[timeAt:], 1) })
	}
	return []string{delayed, string(text) + changed(lines[len(lines)-1], func(record []byte) {
		add(record[heightAt:], 1)
		add(record[timeAt:], uint64(time.Hour))
		copy(record[previousAt:positionAt], record[positionAt:])
	})}
}

func (d day) testReports(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	from, to, last := d.trade(t, random).Time.Format(time.RFC3339Nano), d.trade(t, random).Time.Format(time.RFC3339Nano), d.trade(t, random)
	flows, balancesFile := filepath.Join(dir, "flows"), filepath.Join(dir, "balances")
	var audited audit.Report
	d.Run("audit", "--json", "--net-since", from, "--net-before", to, "--until", fmt.Sprint(last.Position), "--flows", flows, "--balances", balancesFile).Must(t).JSON(t, &audited)
	balances, err := os.ReadFile(balancesFile)
	must(t, err)

	authority := callerOf(d.another(t, d.Authority, "--flows", flows, "--standby"))
	awaitPath(t, authority, "/readyz")
	everyone := read[api.Settlement](t, authority, "/v1/settlement?from=%s&to=%s", from, to)
	want(t, "everyone's positions", fmt.Sprint(everyone.Processors, everyone.Pairs), fmt.Sprint(audited.Net.Processors, audited.Net.Pairs))
	want(t, "the parties", len(everyone.Processors), 4)
	var sum ledger.Money
	for _, p := range everyone.Processors {
		var own api.NetPositions
		d.Run("net-positions", "--json", "--processor", fmt.Sprint(p.Processor), "--from", from, "--to", to).Must(t).JSON(t, &own)
		total := api.Counterparty{Processor: p.Processor}
		for _, c := range own.Counterparties {
			total.Sent, total.Received, total.Net, sum = total.Sent.Plus(c.Sent), total.Received.Plus(c.Received), total.Net.Plus(c.Net), sum.Plus(c.Net)
		}
		want(t, "a processor's own positions", total, p)
	}
	want(t, "their sum", sum, ledger.Money{})
	later := pay(t, d.callers[0], transfer(random.Uint64(), "0:0", "2:0", 2*opening))[0].Time.Add(time.Nanosecond).Format(time.RFC3339Nano)
	read[api.NetPositions](t, authority, "/v1/net-positions?min_position=%d", pay(t, d.callers[0], transfer(random.Uint64(), "0:0", "2:0", 2*opening))[0].Position)
	refused(t, authority, "GET", "/v1/settlement?wait=100ms&to="+later, nil, api.Unavailable, "")
	given := read[api.Health](t, authority, "/v1/status").Position
	want(t, "whether its position goes back", read[api.Settlement](t, authority, "/v1/settlement?from=%s&to=%s", from, to).Position < given, false)
	for _, other := range flowsOfOtherLogs(t, flows) {
		must(t, os.WriteFile(flows, []byte(other), 0o600))
		_, err := audit.ReadFlows(flows, time.Time{}, time.Time{})
		must(t, err)
		refused(t, authority, "GET", fmt.Sprintf("/v1/settlement?from=%s&to=%s", from, to), nil, api.Unavailable, "")
	}

	const low = 60_000
	for p, c := range d.callers {
		read[api.NetPositions](t, c, "/v1/net-positions?min_position=%d", last.Position)
		running := slices.Repeat([]int64{opening}, 1500)
		var rows, falls, warnings []string
		brief := func(l *api.AccountLine) string {
			return fmt.Sprint(l.Position, " ", l.Account, " ", l.Change, " ", l.Balance)
		}
		for page := (api.AccountLines{More: true}); page.More; {
			page = read[api.AccountLines](t, c, "/v1/statement?limit=37&after=%d", page.NextAfter)
			for _, l := range page.Lines {
				balance := &running[l.Account.Index]
				if *balance >= low && *balance+l.Change < low {
					falls = append(falls, brief(&l))
				}
				*balance, rows = *balance+l.Change, append(rows, brief(&l))
				want(t, "a running balance", l.Balance, *balance)
			}
		}
		var listed []int64
		for next := (&ledger.Account{Processor: ledger.ProcessorID(p)}); next != nil; {
			page := read[api.Accounts](t, c, "/v1/accounts?limit=1100&first=%s", next)
			var text strings.Builder
			for _, b := range page.Accounts {
				listed = append(listed, b.Balance)
				fmt.Fprintf(&text, "\n%s,%d", b.Account, b.Balance)
			}
			want(t, "the audit has the page", strings.Contains(string(balances), text.String()+"\n"), true)
			next = page.Next
		}
		want(t, "the statement leads to the listed balances", slices.Equal(listed, running), true)
		for _, l := range read[api.AccountLines](t, c, "/v1/low-balances?below=%d&after=0", low).Lines {
			warnings = append(warnings, brief(&l))
		}
		if len(falls) == 0 || !slices.Equal(warnings, falls) {
			t.Errorf("the warnings are %v, and not %v", warnings, falls)
		}
		table, err := csv.NewReader(strings.NewReader(d.Run("statement", "--csv", "--processor", fmt.Sprint(p)).Must(t).Stdout)).ReadAll()
		must(t, err)
		want(t, "the rows", len(table)-1, len(rows))
		for i, row := range table[1:] {
			want(t, "a row", row[0]+" "+strings.Join(row[2:5], " "), rows[i])
			want(t, "a formula", strings.HasPrefix(row[13], "="), false)
		}
		quiet := read[api.AccountLines](t, c, "/v1/low-balances?below=1&after=0&last=%d:6&wait=200ms", p)
		want(t, "a wait without warnings", len(quiet.Lines) == 0 && quiet.NextAfter >= last.Position && !quiet.More, true)
	}
}

func (d day) testUETRs(t *testing.T) {
	uetr := uuid.New()
	place := func(p int, to string) uint64 {
		hold := held(0, fmt.Sprint(p, ":300"), to, 50, time.Hour)
		hold.Key, hold.Memo = ledger.Key(uetr), "secret"
		return pay(t, d.callers[p], hold)[0].Position
	}
	first, onward, second := place(0, "1:301"), place(1, "2:301"), place(2, "1:301")
	end := resolve(t, d.callers[1], partOf(300, first, 20))[0].Position
	plain := pay(t, d.callers[0], transfer(300, "0:300", "1:301", 1))[0].Position
	scheme := iso20022.Scheme{Network: read[api.Health](t, d.callers[0], "/v1/status").Network}
	find := func(p int, uetr any) string {
		var positions []uint64
		for page := (api.Payments{More: true}); page.More; {
			page = read[api.Payments](t, d.callers[p], "/v1/transfers?uetr=%s&limit=1&after=%d&min_position=%d", uetr, page.NextAfter, plain)
			for _, found := range page.Results {
				positions = append(positions, found.Position)
			}
		}
		return fmt.Sprint(positions)
	}
	for p, wanted := range [][2][]uint64{{{first}, {plain}}, {{first, onward, second}, {plain}}, {{onward, second}, {}}} {
		want(t, "the payments with the UETR", find(p, strings.ToUpper(uetr.String())), fmt.Sprint(wanted[0]))
		want(t, "those with a stand-in", find(p, scheme.StandIn(plain)), fmt.Sprint(wanted[1]))
		want(t, "those with a new one", find(p, uuid.New()), "[]")
	}

	path := "/api/payments?q=" + uetr.String()
	response, _ := send(t, &api.Caller{URL: d.ConsoleURL, Token: d.Gateways[0].Token}, "GET", path, nil)
	want(t, "the console's answer without its token", response.StatusCode, http.StatusUnauthorized)
	var text []byte
	e2e.Eventually(t, "the console to search every gateway", func() bool {
		response, text = send(t, &api.Caller{URL: d.ConsoleURL, Token: d.ConsoleToken}, "GET", path, nil)
		return response.StatusCode == http.StatusOK && !strings.Contains(string(text), "gaps")
	})
	const hold = `{"position":%d,"from":"%d:300","to":"%d:301","amount":"50","outcome":"held"`
	want(t, "all that the console shows", regexp.MustCompile(`"processors":\[.,.,.\]`).ReplaceAllString(string(text), "…"), fmt.Sprintf(
		`{"payments":[`+hold+`,"end":{"position":%d,"from":"0:300","to":"1:301","amount":"20","outcome":"posted"}},`+hold+`},`+hold+"}],…}\n",
		first, 0, 1, end, onward, 1, 2, second, 2, 1))
}

func (d day) testRefusals(t *testing.T) {
	for _, c := range []struct {
		path  string
		code  api.Code
		field string
	}{
		{"settlement", api.NotAuthority, ""},
		{"accounts?first=1:0", api.ForeignAccount, "first"},
		{"accounts?below=0", api.InvalidParameter, "below"},
		{"accounts?below=2.50", api.InvalidParameter, "below"},
		{"statement?first=0:5&last=0:4", api.InvalidAccount, "last"},
		{"statement?since=yesterday", api.InvalidTime, "since"},
		{"statement?limit=10001", api.InvalidParameter, "limit"},
		{"low-balances?after=0", api.InvalidParameter, "below"},
		{"low-balances?below=5", api.InvalidParameter, "after"},
		{"low-balances?below=5&after=0&first=0:1500&wait=45s", api.UnknownAccount, "first"},
		{"transfers?uetr=17", api.InvalidKey, "uetr"},
		{"transfers?reference=a&uetr=" + uuid.NewString(), api.InvalidParameter, "reference"},
	} {
		refused(t, d.callers[0], "GET", "/v1/"+c.path, nil, c.code, c.field)
	}
	for _, command := range []string{"find", "accounts --below=0", "statement --camt", "statement 0:1 --last=0:2", "settlement --from=today"} {
		want(t, command, d.Run(strings.Fields(command)...).Code, 2)
	}
}
