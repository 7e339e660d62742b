package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A processor accepts part of a hold, and then looks for accounts that are low.
func ExampleClient_Accounts() {
	c, err := client.Open(loadOptions(7))
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	guest, hotel := ledger.Account{Processor: 7, Index: 5}, ledger.Account{Processor: 7, Index: 6}
	hold, err := c.Hold(ctx, client.NewKey(), guest, hotel, 1000, time.Now().Add(time.Hour))
	if err == nil {
		_, err = c.AcceptPart(ctx, client.NewKey(), hold.Position, 940)
	}
	if err != nil {
		log.Fatal(err)
	}

	for first, more := uint32(0), true; more; first += client.AccountsAtOnce {
		page, err := c.Accounts(ctx, 0, first)
		if err != nil {
			log.Fatal(err)
		}
		for i, amount := range page.Amounts {
			if amount < 100 {
				fmt.Println("account", first+uint32(i), "has", amount, "and holds", page.Held[i])
			}
		}
		more = len(page.Amounts) == client.AccountsAtOnce
	}
	// Output: account 5 has 60 and holds 0
}
