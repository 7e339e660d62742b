package node

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// The first start has the order only in its anchor, as a survivor has. Each start is on another disk, which ends at the order's header.
func TestAValidatorThatHasVotedUnderAnOrderDoesNotBeginItOnAnotherDisk(t *testing.T) {
	for _, voted := range []bool{false, true} {
		f := startEdited(t, Options{}, 0, nil, testnet.Shape{BLS: true})
		setup, addresses, folder := *f.setup, freeAddresses(t), t.TempDir()
		setup.Listen, setup.HTTP = addresses[0], addresses[1]
		setup.Key, setup.RosterFile = filepath.Join(folder, "key"), filepath.Join(folder, "key.roster")
		last := f.sealer.Begin().Block
		order := f.Order(f.Roster, &last.Header)
		order.AsOf = f.Trust().AsOf
		must(t, anchors.Write(setup.RosterFile, order))
		run := func(given *Order, cast ...wire.Envelope) (intact bool) {
			setup.DataDir = t.TempDir()
			disk, err := store.Open(setup.DataDir, store.Options{})
			must(t, err)
			must(t, disk.Append(&wal.Sealed{Block: last}))
			must(t, disk.Close())
			runPuppet(t, &setup, given, cast...)
			return hasFloor(t, &setup)
		}
		if voted {
			run(nil, note(0, 0))
		} else {
			run(nil)
		}
		(&node{setup: &setup}).noteArrival(arrival{date: order.Roster.LeftOut().Date}) // that start came before the proposal
		if began := run(&Order{Trust: order, Begun: setup.OrderMark(setup.Key, order.Roster.Hash)}); began == voted {
			t.Errorf("that it had voted is %t, and that it begins the order is %t", voted, began)
		}
	}
}

func TestAValidatorNamesTheOtherOrderThatItHas(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	s := n.Sealer()
	first := n.Order(n.Roster, &s.Begin().Block.Header)
	second := n.Order(n.Roster, &s.Seal().Header)
	_, err := (&node{options: Options{Order: &Order{Trust: second}}}).withOrder(first, s.State)
	if err == nil || !strings.Contains(err.Error(), first.Roster.Hash.String()) {
		t.Errorf("it says: %v", err)
	}
}
