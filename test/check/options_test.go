package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	always    = "every run gives it, to some processes or to all"
	simulated = "the simulator's scenario options draws it; real waits here are bounded for the default"
	shaped    = "a flag of the check sets it"
)

// undrawn says why no seed draws an option.
var undrawn = map[string]string{
	"gateway --genesis": always, "gateway --processor": always, "gateway --key-file": always, "gateway --token-file": always,
	"gateway --data-dir": always, "gateway --listen": always, "gateway --standby": always, "gateway --max-pending": always,
	"gateway --horizon": always, "gateway --save-every": always,
	"gateway --behind-proxy":            "it only allows an address beyond loopback, and the check listens on none",
	"gateway --address":                 "each validator has only the address in the roster",
	"gateway --flows":                   "the check asks for no net positions",
	"gateway --forget-lost-identifiers": "it gives up the promise that a TxId is paid once, which the check judges",

	"node --config": always, "node --set": always,
	"node --trust-journal": "a validator with it counts as faulty; the fault old-folder gives it, and the simulator's liars have it",
	"node --waive-silent":  "every first start has it; the setting waive_silent is drawn for the later ones",
	"node --restart":       "an order gives up committed blocks, and the check judges that none is lost; test/e2e/disasters has orders",

	"setting id": always, "setting genesis": always, "setting key": always, "setting data_dir": always, "setting listen": always, "setting http": always,
	"setting roster_file":                   "it only moves a file, and each validator here has its own already",
	"setting peers":                         "each validator has only the address in the roster",
	"setting retention.accept_risk_of_loss": "the faults here may wipe any two archives; the simulator's scenario options draws it",
	"setting timing.heartbeat":              simulated, "setting timing.grace": simulated, "setting timing.seal": simulated,
	"setting timing.skip": simulated, "setting timing.aggregator": simulated, "setting timing.fetch": simulated,
	"setting timing.resume": simulated, "setting timing.skew": simulated,

	"dev --dir": always, "dev --gateways": always, "dev --processors": always, "dev --accounts": always, "dev --checkpoint-epochs": always,
	"dev --committees": shaped, "dev --committee-size": shaped, "dev --epoch": shaped,
	"dev --directory":       "it is for dev's own gateways, and the check starts others, for which it is drawn",
	"dev --reserves":        "the faults count on one seat for each validator; the simulator draws reserves",
	"dev --round":           "dev chooses it to suit the machine; the simulator draws longer rounds",
	"dev --wave":            "a short run's three committees allow only one; the simulator's wide shapes have waves of four",
	"dev --protocol":        "the check reads only the latest format of the log; the simulator draws the others",
	"dev --keep":            "coding takes 16 seats, and CI's runs have 12; the simulator's scenario coded-history has it",
	"dev --batch-bytes":     "the preset, which is drawn, sets it",
	"dev --batch-work":      "the preset, which is drawn, sets it",
	"dev --opening-balance": "the check draws its amounts as parts of it, so another changes no outcome",
	"dev --profile-bytes":   "the check reads only the profiles of the accounts that -heavy opens",
	"dev --trust-period":    "a short one ends the trust of a gateway that is wiped, which then needs an operator",
}

// offered lists the options that the program itself names.
func offered(t *testing.T) (all []string) {
	binary := filepath.Join(t.TempDir(), "tidewater")
	if err := quietly(exec.Command("go", "build", "-o", binary, module+"/cmd/tidewater")); err != nil {
		t.Fatal(err)
	}
	matches := func(pattern string, args ...string) [][]string {
		out, err := exec.Command(binary, args...).Output()
		if err != nil {
			t.Fatal(err)
		}
		return regexp.MustCompile(pattern).FindAllStringSubmatch(string(out), -1)
	}
	for _, command := range [][]string{{"gateway"}, {"node", "start"}, {"dev"}} {
		for _, m := range matches(`(?m)^ {2,6}(--[\w-]+)`, append(command, "--help")...) {
			if m[1] != "--json" {
				all = append(all, command[0]+" "+m[1])
			}
		}
	}
	table := ""
	for _, m := range matches(`(?m)^(?:\[(\w+)\]$|(?:# )?(\w+) = )`, "node", "template") {
		if m[1] != "" {
			table = m[1] + "."
		} else {
			all = append(all, "setting "+table+m[2])
		}
	}
	return all
}

func TestEachOptionIsDrawnOrListedWithAReason(t *testing.T) {
	drawn := map[string]bool{}
	note := func(command string, flags []string) {
		for i, flag := range flags {
			if flag == "--set" {
				name, _, _ := strings.Cut(flags[i+1], "=")
				drawn["setting "+name] = true
			} else if strings.HasPrefix(flag, "--") {
				drawn[command+" "+flag] = true
			}
		}
	}
	for seed := range uint64(20) {
		c := (&options{seed: seed, committees: 3, committeeSize: 4}).choose()
		note("dev", c.founding)
		note("gateway", c.afterRekey("key"))
		for _, flags := range c.validators {
			note("node", flags)
		}
		for p := range c.gateways {
			note("gateway", c.forGateway(p, 0, "dir", "name"))
		}
	}
	known := map[string]bool{}
	for _, option := range offered(t) {
		if known[option] = true; drawn[option] == (undrawn[option] != "") {
			t.Errorf("%s must be either drawn (%v) or listed", option, drawn[option])
		}
	}
	for option := range undrawn {
		drawn[option] = true
	}
	for option := range drawn {
		if !known[option] {
			t.Errorf("there is no %s", option)
		}
	}
}
