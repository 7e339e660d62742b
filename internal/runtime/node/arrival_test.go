package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/proof"
)

// idleSetup returns that of a validator which has never run, with an empty data_dir.
func idleSetup(t *testing.T, network *testnet.Network) *config.Setup {
	setup := &config.Setup{Founding: network.Roster}
	setup.DataDir, setup.Key, setup.RosterFile = t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "roster.json")
	must(t, Create(setup))
	return setup
}

func TestAnArrivalThatCannotBeReadHoldsBackOnlyTheOrdersOfThatTime(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	for _, place := range []string{"own", "key", "former"} {
		for _, damaged := range []bool{false, true} {
			if place == "own" && !damaged { // the link that stands for that could not be written either
				continue
			}
			t.Run(fmt.Sprint(place, " ", damaged), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					time.Sleep(time.Until(testnet.Start))
					setup := idleSetup(t, network)
					// start returns the mark that keeps an order from being begun, if any.
					start := func(order *Order) (mark string) {
						time.Sleep(time.Minute)
						n := &node{setup: setup, log: slog.New(slog.DiscardHandler), options: Options{Order: order}}
						_, err := n.openFolder(store.Options{}, "")
						must(t, err)
						must(t, n.settleFolder())
						must(t, n.store.Close())
						if order != nil {
							mark, err = order.Begun.Find()
							must(t, err)
						}
						return mark
					}
					propose := func() *Order {
						time.Sleep(time.Minute)
						order := network.Order(network.Roster, &proof.Header{Height: 1, NextRoster: network.Roster.Hash, Time: time.Now().UnixNano()})
						return &Order{Trust: order, Begun: setup.OrderMark(setup.Key, order.Roster.Hash)}
					}
					start(nil)
					first, path := propose(), (&node{setup: setup}).arrivalBeside(setup.RosterFile)
					switch must(t, os.Remove(path)); place {
					case "key":
						path = (&node{setup: setup}).arrivalBeside(config.RosterFileOf(setup.Key))
					case "former":
						setup.RosterFile = filepath.Join(t.TempDir(), "roster.json")
					}
					if damaged {
						must(t, os.WriteFile(path, []byte("\x00\x00"), 0o600))
					} else {
						must(t, os.Symlink(path, path)) // which even root cannot read
					}
					start(nil)
					mark := start(first)
					if mark == "" {
						t.Fatal("it begins an order that may be older than its arrival")
					}
					if must(t, os.Remove(mark)); start(first) != "" {
						t.Error("its operator cannot take the mark off")
					}
					if place == "key" {
						must(t, os.Remove(path))
					}
					if start(propose()) != "" {
						t.Error("it begins no later order either")
					}
				})
			})
		}
	}
}
