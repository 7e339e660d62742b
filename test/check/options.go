package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// This file draws what an operator may set. options_test.go lists all that it leaves alone, with the reasons.

// choices are the options that a seed gives to a run.
type choices struct {
	founding   []string   // flags of tidewater dev
	validators [][]string // further flags of each
	pruning    []int      // validators that cannot be audited from genesis
	// Without the waiver, half of the processors must speak after a blackout. So the first keeps its folders, as the prober does.
	needsConsent bool

	gateways [openerID][2]gatewayChoices
	// Instant payments may name the banks' own IBANs, with a BIC of the directory or with a declared account.
	directory, settlementAccounts bool
	keepsUndated, keepsFormerKeys bool
}

type gatewayChoices struct {
	forward, accessLog, tls, mutualTLS, webhook, ownRosterFile bool
	saving                                                     []string
}

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }

func (o *options) choose() (c choices) {
	if !o.plain {
		c = o.chooseMost()
	}
	rng := o.rng("options") // of the processors that send, one or none; the others duel
	if p := rng.IntN(datedID + 2); p <= datedID {
		c.gateways[p][0].forward, c.gateways[p][1].forward = true, true
	}
	if p := rng.IntN(datedID + 2); p <= datedID {
		c.gateways[p][0].accessLog = true
	}
	return c
}

func (o *options) chooseMost() (c choices) {
	rng := o.rng("choices")
	often := func() bool { return rng.IntN(2) == 0 }
	seldom := func() bool { return rng.IntN(3) == 0 }
	c.directory, c.settlementAccounts, c.keepsUndated, c.keepsFormerKeys, c.needsConsent = often(), often(), often(), often(), seldom()
	// A webhook's receiver records every event, again after each lost folder. That is too much for a flood.
	// The prober gets none, since the judge does not replay the closures and permits in its stream.
	mayPost := !o.heavy && !slices.Contains(o.faults, "overload")
	for p := range c.gateways {
		for i := range c.gateways[p] {
			g := gatewayChoices{tls: seldom(), webhook: seldom() && mayPost && p <= datedID, ownRosterFile: often()}
			g.mutualTLS = g.tls && often()
			g.saving = oneOf(rng, nil, nil, []string{"--save-records", "2000"})
			c.gateways[p][i] = g
		}
	}
	c.founding = slices.Concat(
		oneOf(rng, nil, []string{"--currency", "JPY:0"}, []string{"--currency", "BHD:3"}),
		oneOf(rng, nil, []string{"--time-limit", "10s"}))
	if often() && !o.heavy { // the bursts of a heavy run are sized for the usual batches
		c.founding = append(c.founding, "--preset", "instant")
	}
	c.chooseForValidators(rng, o.committees*o.committeeSize)
	return c
}

// chooseForValidators lets up to a third prune. The faults harm no more disks than that at once, so some archives stay whole.
func (c *choices) chooseForValidators(rng *rand.Rand, n int) {
	order := rng.Perm(n)
	c.pruning = order[:oneOf(rng, 0, n/3, n/3)]
	var archives []string
	for _, id := range order[len(c.pruning):] {
		archives = append(archives, strconv.Itoa(id))
	}
	for id := range n {
		settings := []string{
			oneOf(rng, "", "threads=1", "threads=2"), oneOf(rng, "", "history_mib=16"), oneOf(rng, "", "memory_mib=1024"),
			oneOf(rng, "", "segment_kib=256"), oneOf(rng, "", "log.format=json"), oneOf(rng, "", "", "", "log.level=debug"),
		}
		if slices.Contains(c.pruning, id) {
			settings = append(settings, "segment_kib=256", "retention.archives="+strings.Join(archives, ","),
				oneOf(rng, "", fmt.Sprint("retention.copies=", n/2)), oneOf(rng, "", "retention.keep=5s"))
		} else {
			settings = append(settings, oneOf(rng, "", "retention.whole=true"))
		}
		if c.needsConsent {
			settings = append(settings, "waive_silent=false")
		}
		var flags []string
		for _, setting := range settings {
			if setting != "" {
				flags = append(flags, "--set", setting)
			}
		}
		c.validators = append(c.validators, flags)
	}
}

// forGateway gives the flags of one of a processor's two, which name files in a folder.
func (c *choices) forGateway(processor, which int, dir, name string) []string {
	g := c.gateways[processor][which]
	flags := slices.Clone(g.saving)
	add := func(drawn bool, more ...string) {
		if drawn {
			flags = append(flags, more...)
		}
	}
	add(g.forward, "--forward")
	add(g.accessLog, "--access-log", filepath.Join(dir, name+"-access.jsonl"))
	add(g.tls, "--tls-cert", certificatePath(dir), "--tls-key", tlsKeyPath(dir))
	add(g.mutualTLS, "--tls-client-ca", certificatePath(dir))
	add(g.webhook, "--webhook-file", webhookPath(dir, name))
	add(g.ownRosterFile, "--roster-file", filepath.Join(dir, name+".roster"))
	add(c.directory, "--directory", directoryPath(dir))
	add(c.settlementAccounts, "--settlement-account", fmt.Sprintf("%d:1-%d", processor, hotAccounts))
	add(c.keepsUndated && processor == datedID, "--keep-undated")
	return flags
}

// afterRekey gives the further flags of a gateway whose key has been replaced.
func (c *choices) afterRekey(formerKey string) []string {
	if !c.keepsFormerKeys {
		return nil
	}
	return []string{"--former-key-file", formerKey}
}

// routes lists the ways in which an instant payment between two hot accounts can name them.
func (c *choices) routes() []string {
	routes := []string{""}
	if c.directory {
		routes = append(routes, byDirectory)
	}
	if c.settlementAccounts {
		routes = append(routes, byAgent)
	}
	return routes
}

const byDirectory, byAgent = "directory", "agent"

func directoryPath(dir string) string { return filepath.Join(dir, "directory.csv") }

// bicOf makes a bank of each hot account.
func bicOf(account string) string {
	return fmt.Sprintf("BK%c%cNL2A", 'A'+processorOf(account), 'A'+indexOf(account))
}

func indexOf(account string) int {
	_, text, _ := strings.Cut(account, ":")
	index, _ := strconv.Atoi(text) // the check made it
	return index
}

func writeDirectory(dir string) error {
	rows := []byte("bic,account\n")
	for processor := range datedID {
		for index := range hotAccounts {
			account := fmt.Sprintf("%d:%d", processor, 1+index)
			rows = fmt.Appendf(rows, "%s,%s\n", bicOf(account), account)
		}
	}
	return os.WriteFile(directoryPath(dir), rows, 0o600)
}

// String leaves out what differs from process to process. Each one's log has its flags.
func (c *choices) String() string {
	return fmt.Sprintf("founded with %v; pruning %v; waiver %t; directory %t; settlement accounts %t; undated keys %t; former keys %t",
		c.founding, c.pruning, !c.needsConsent, c.directory, c.settlementAccounts, c.keepsUndated, c.keepsFormerKeys)
}
