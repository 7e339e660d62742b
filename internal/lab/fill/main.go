// Fill uses up every processor's quotas of accounts, frozen accounts and holds in a network of `tidewater dev`, so that a validator's
// memory can be measured in that state. Usage: fill DIR
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: fill DIR")
	}
	g, _, err := keyfile.LoadNetwork(filepath.Join(os.Args[1], "genesis.json"))
	if err != nil {
		log.Fatal(err)
	}
	var all errgroup.Group
	for p := range g.Processors {
		all.Go(func() error { return fill(os.Args[1], g, ledger.ProcessorID(p)) })
	}
	if err := all.Wait(); err != nil {
		log.Fatal(err)
	}
}

func fill(dir string, g *ledger.Genesis, p ledger.ProcessorID) error {
	key, err := keyfile.Load(filepath.Join(dir, "keys", fmt.Sprint("processor-", p, ".key")))
	if err != nil {
		return err
	}
	c, err := client.Open(client.Options{Genesis: g, Processor: p, Key: key})
	if err != nil {
		return err
	}
	defer c.Close()
	account := func(of ledger.ProcessorID) ledger.Account {
		return ledger.Account{Processor: of, Index: rand.Uint32N(g.Processors[of].Accounts)} //nolint:gosec // it is only load
	}
	until := time.Now().Add(24 * time.Hour).UnixNano()
	var done [3]int
	for i, entry := range []func() ledger.Entry{
		func() ledger.Entry { return ledger.Entry{Kind: ledger.Open} },
		func() ledger.Entry {
			payee := ledger.ProcessorID(rand.IntN(len(g.Processors))) //nolint:gosec // likewise
			return ledger.Entry{From: account(p), To: account(payee), Amount: 1, HoldUntil: until}
		},
		func() ledger.Entry { return ledger.Entry{Kind: ledger.Freeze, From: account(p)} },
	} {
		if done[i], err = exhaust(c, entry); err != nil {
			return err
		}
	}
	fmt.Println(p, done[0], done[1], done[2])
	return nil
}

// exhaust logs entries until most of some are over the quota, and returns how many were not.
func exhaust(c *client.Client, entry func() ledger.Entry) (done int, err error) {
	entries := make([]ledger.Entry, ledger.MaxEntries)
	for refused := 0; 2*refused < len(entries); done += len(entries) - refused {
		for i := range entries {
			entries[i] = entry()
			entries[i].Key = client.NewKey()
		}
		results, err := c.Commit(context.Background(), entries...)
		if err != nil {
			return done, err
		}
		refused = 0
		for _, r := range results {
			if r.Outcome == ledger.OverQuota {
				refused++
			}
		}
	}
	return done, nil
}
