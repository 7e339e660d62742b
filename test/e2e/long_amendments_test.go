//go:build long

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The lost amendments fit in one message; or each does; or not even one does.
func TestAnOrderFollowsLostAmendmentsOfAnyLengthThatAGatewayKnows(t *testing.T) {
	for _, lengths := range [][]int{{5}, {300, 300, 300}, {800}} {
		t.Run(fmt.Sprint(lengths), func(t *testing.T) {
			t.Parallel()
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=1000 --accounts=2000 --epoch=2s", func(t *testing.T, f *memfleet.Fleet) {
				payWithin(t, f.Client(1, client.Options{}), 1, 20*time.Second)
				var snapshots []func()
				for _, v := range f.Validators {
					snapshots = append(snapshots, v.Snapshot())
				}
				for i, length := range lengths {
					changes := founding.Changes{Quotas: map[ledger.ProcessorID]ledger.Quota{}, Limits: map[ledger.ProcessorID]ledger.Limits{}}
					for p := range ledger.ProcessorID(length) {
						changes.Quotas[p], changes.Limits[p] = f.Genesis.Quota, ledger.Limits{LargestPayment: int64(100 + i)}
					}
					f.Enact(changes)
				}
				f.Enact(founding.Changes{Suspend: []ledger.ProcessorID{2}})
				time.Sleep(6 * time.Second)
				for _, restore := range snapshots {
					restore()
				}
				for _, v := range f.Validators {
					v.Start()
				}
				time.Sleep(15 * time.Second)
				var plan node.Plan
				if err := f.Validators[0].Get("/plan", &plan); err != nil || len(plan.Later) != len(lengths)+1 {
					t.Errorf("an order would follow %d amendments of %d: %v", len(plan.Later), len(lengths)+1, err)
				}
			})
		})
	}
}
