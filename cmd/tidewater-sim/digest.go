package main

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/lab/sim"
)

// digest prints a line for each seed, with a hash of its whole trace and its run's digest. A change that only
// moves code must leave every line as it was.
func (c *command) digest(scenario func(uint64) sim.Scenario) (passed bool) {
	lines, failed := make([]string, c.Seeds), make([]bool, c.Seeds)
	var workers sync.WaitGroup
	for worker := range uint64(c.Workers) {
		workers.Go(func() {
			for i := worker; i < c.Seeds; i += uint64(c.Workers) {
				seed, trace := c.Seed+i, sha256.New()
				result := sim.Run(seed, scenario(seed), sim.Options{Trace: trace, Messages: true})
				failed[i] = result.Failure != ""
				lines[i] = fmt.Sprintf("%d %s trace=%x run=%s failed=%t", seed, result.Scenario, trace.Sum(nil), result.Digest, failed[i])
			}
		})
	}
	workers.Wait()
	passed = true
	for i, line := range lines {
		fmt.Println(line)
		passed = passed && !failed[i]
	}
	return passed
}
