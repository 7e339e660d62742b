package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// networkFolder returns the folder of the network that the examples use.
var networkFolder = func() string { return ".tidewater" }

// loadOptions reads the files that a processor needs.
func loadOptions(p ledger.ProcessorID) client.Options {
	genesis, anchor, err := keyfile.LoadNetwork(networkFolder() + "/genesis.json")
	if err != nil {
		log.Fatal(err, "; start a network with: tidewater dev --accounts 400 --opening-balance 1000")
	}
	key, err := keyfile.Load(fmt.Sprintf("%s/keys/processor-%d.key", networkFolder(), p))
	if err != nil {
		log.Fatal(err)
	}
	return client.Options{Genesis: genesis, Landmark: anchor, Processor: p, Key: key}
}

// A processor pays, tries again as if it had crashed, and checks the receipt as anyone could.
func Example() {
	c, err := client.Open(loadOptions(0))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	invoice := ledger.KeyOf(1001)
	payer, payee := ledger.Account{Processor: 0, Index: 7}, ledger.Account{Processor: 3, Index: 9}
	for _, amount := range []int64{250, 250, 300} {
		result, err := c.Transfer(ctx, invoice, payer, payee, amount)
		if err != nil {
			log.Fatal(err) // it may yet commit: send the same again to find out
		}
		fmt.Println(amount, result.Status)
	}

	balance, _, err := c.Balance(ctx, payer)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("balance:", balance)

	receipt, err := c.Receipt(ctx, invoice)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipt.Entry.Amount, receipt.Outcome, c.Trust().Verify(keys.BLS, receipt, time.Now()))
	// Output:
	// 250 committed
	// 250 committed
	// 300 conflict
	// balance: 750
	// 250 posted <nil>
}

// At high rates, entries go in by the slice and results come out through a callback.
func ExampleClient_Submit() {
	c, err := client.Open(loadOptions(1))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var entries []ledger.Entry
	for n := range uint64(1500) { // the account holds only 1000
		from, to := ledger.Account{Processor: 1, Index: 0}, ledger.Account{Processor: 1, Index: 1}
		entries = append(entries, ledger.Entry{Key: ledger.KeyOf(n), From: from, To: to, Amount: 1})
	}
	outcomes := map[ledger.Outcome]int{}
	var unanswered sync.WaitGroup
	unanswered.Add(len(entries))
	err = c.Submit(entries, func(_ int, result client.Result) {
		if result.Status == client.Committed {
			outcomes[result.Outcome]++
		}
		unanswered.Done()
	})
	if errors.Is(err, client.ErrOverloaded) {
		log.Fatal("none of them was taken: wait for some results, and submit again")
	} else if err != nil {
		log.Fatal(err)
	}
	unanswered.Wait()
	fmt.Println(outcomes)
	// Output: map[posted:1000 insufficient_funds:500]
}

// The feed tells a processor of every debit and credit. A real one would store news.Cursor with them, and
// start from it next time.
func Example_feed() {
	options := loadOptions(2)
	dir, err := os.MkdirTemp("", "index")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	options.Index, err = diskindex.Open(dir, diskindex.Options{Network: options.Genesis.Hash(), Processor: 2})
	if err != nil {
		log.Fatal(err)
	}

	fed := make(chan ledger.Entry, 1)
	options.Feed = func(news *client.News) error {
		news.Each(func(l *ledger.Logged) {
			if l.Kind.Moves() && l.Outcome == ledger.Posted {
				fed <- l.Entry
			}
		})
		return nil
	}
	c, err := client.Open(options)
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx := context.Background()
	opened, err := c.OpenAccount(ctx, ledger.KeyOf(1), []byte(`{"name": "Ada"}`))
	if err != nil {
		log.Fatal(err)
	}
	from, to := ledger.Account{Processor: 2, Index: 0}, ledger.Account{Processor: 2, Index: opened.Opened}
	if _, err := c.Transfer(ctx, ledger.KeyOf(2), from, to, 40); err != nil {
		log.Fatal(err)
	}
	entry := <-fed
	fmt.Println(entry.From, "paid", entry.Amount, "to", entry.To)
	// Output: 2:0 paid 40 to 2:100
}
