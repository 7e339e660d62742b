//go:build long

package gateway_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

const scrapeEvery = 10 * time.Second

// scrapes are the samples of each series, by the number of the scrape.
type scrapes map[string]map[int]string

func (s scrapes) add(scrape int, instance, page string) {
	for line := range strings.Lines(page) {
		cut := strings.LastIndexByte(line, ' ')
		if !strings.HasPrefix(line, "tidewater_") || strings.HasPrefix(line, "tidewater_disk_") || strings.HasPrefix(line, "tidewater_message") {
			continue // the disk is this machine's
		}
		name, labels, _ := strings.Cut(strings.TrimSuffix(line[:cut], "}"), "{")
		series := fmt.Sprintf("%s{instance=%q,%s}", name, instance, labels)
		if s[series] == nil {
			s[series] = map[int]string{}
		}
		s[series][scrape] = strings.TrimSpace(line[cut:])
	}
}

// checkAlerts has Prometheus evaluate the shipped rules, and compares the alerts that fire after some scrapes, by their labels.
func (s scrapes) checkAlerts(t *testing.T, count int, firing map[int][]string) {
	type object = map[string]any
	var inputs, checks []object
	for series, samples := range s {
		values := make([]string, count)
		for i := range values {
			values[i] = cmp.Or(samples[i], "_")
		}
		inputs = append(inputs, object{"series": series, "values": strings.Join(values, " ")})
	}
	for scrape, alerts := range firing {
		due := []object{}
		for _, labels := range alerts {
			due = append(due, object{"labels": labels, "value": 1})
		}
		at := (time.Duration(scrape) * scrapeEvery).String()
		checks = append(checks, object{"expr": `count by (alertname, instance, flow) (ALERTS{alertstate="firing"})`, "eval_time": at, "exp_samples": due})
	}
	text, err := json.Marshal(object{
		"rule_files": []string{filepath.Join(e2e.Root(), "deploy/prometheus/alerts.yml")}, "evaluation_interval": scrapeEvery.String(),
		"tests": []object{{"interval": scrapeEvery.String(), "input_series": inputs, "promql_expr_test": checks}},
	})
	must(t, err)
	if output, err := exec.Command("promtool", "test", "rules", fileWith(t, string(text))).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// After two good minutes, one processor is suspended, another answers no instant payment, and the fleet has no validator to spare.
// Only one validator is scraped.
func TestSilentFailuresPage(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool, from Prometheus, is not on the PATH")
	}
	const good, all = 12, 12 + 19
	seen := scrapes{}
	simulate(t, "--currency=TND:3 --processors=3 --committee-size=7 --epoch=1m", func(t *testing.T, n simulated) {
		gateways := []*api.Caller{n.plain(t, 0), n.plain(t, 1), n.plain(t, 2)}
		b, next := &banks{payer: gateways[0], payee: gateways[1]}, time.Now()
		for scrape := range all {
			if scrape == good {
				want(t, "the margin of a whole fleet", seen[`tidewater_fleet_margin{instance="validator",}`][good-1], "2")
				n.amend(t, b.payer, founding.Changes{Suspend: []ledger.ProcessorID{2}})
				n.Validators[5].Stop()
				n.Validators[6].Stop()
			}
			uetr := uuid.NewString()
			if b.begin(t, b.payer, pacs008(credit(1, tag("UETR", uetr), "1", ""))); scrape < good {
				want(t, "an acceptance", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
			}
			pay(t, gateways[0], transfer(uint64(1+scrape), "0:2", "1:2", 1))
			pay(t, gateways[2], transfer(uint64(1+scrape), "2:2", "1:2", 1))

			next = next.Add(scrapeEvery)
			time.Sleep(time.Until(next))
			seen.add(scrape, "validator", n.Validators[0].Metrics())
			for p, g := range gateways {
				_, page := send(t, g, "GET", "/metrics", nil)
				seen.add(scrape, fmt.Sprint("gateway-", p), string(page))
			}
		}
	})
	for series, count := range map[string]string{
		`tidewater_validator_absent{instance="validator",validator="6"}`:                                  "1",
		`tidewater_fleet_absent{instance="validator",}`:                                                   "2",
		`tidewater_gateway_outcomes_total{instance="gateway-0",flow="sent_hold",outcome="posted"}`:        fmt.Sprint(good),
		`tidewater_gateway_outcomes_total{instance="gateway-2",flow="sent_transfer",outcome="suspended"}`: fmt.Sprint(all - good),
	} {
		want(t, series, seen[series][all-1], count)
	}
	seen.checkAlerts(t, all, map[int][]string{good - 1: nil, all - 1: {
		`{alertname="FleetMarginGone"}`,
		`{alertname="ProcessorSuspended", instance="gateway-2"}`,
		`{alertname="PaymentsFailing", instance="gateway-0", flow="sent_hold"}`,
		`{alertname="PaymentsFailing", instance="gateway-1", flow="received_hold"}`,
		`{alertname="PaymentsFailing", instance="gateway-2", flow="sent_transfer"}`,
	}})
}
