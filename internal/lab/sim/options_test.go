package sim

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

// undrawn says why the seed does not turn some field of a writer's configuration on and off.
var undrawn = map[string]string{
	"Founding": "required", "Processor": "required", "Key": "required", "Scheme": "required", "Index": "required", "Seed": "required",
	"Link":        "the scenario narrow-downlinks sets it",
	"SourcesOnly": "the scenarios that replace validators turn it off",
	"Cores":       "a run has one goroutine",
	"WallClock":   "a simulated machine has one clock",
	"MaxPending":  "the clients here take no refusal; test/check floods a gateway that has it",
	"Horizon":     "the keys here have no dates; test/check has gateways with horizons",
	"FeedMaySkip": "it needs a horizon; every gateway has it",
	"Known":       "the clients here store no anchor; gateways do",
	"KnownSince":  "the same", "Reach": "the same",
}

func TestEachOptionOfAWriterIsDrawnOrListedWithAReason(t *testing.T) {
	isOff := map[string]map[bool]bool{} // the values that have been seen
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(seed, small(random), random, Options{})
		w.drawsOptions = true
		for field, value := range reflect.ValueOf(w.clients[0].config()).Fields() {
			if isOff[field.Name] == nil {
				isOff[field.Name] = map[bool]bool{}
			}
			isOff[field.Name][value.IsZero()] = true
		}
	}
	for field := range reflect.TypeFor[writer.Config]().Fields() {
		if drawn, listed := len(isOff[field.Name]) == 2, undrawn[field.Name] != ""; drawn == listed {
			t.Errorf("%s must be either drawn (%v) or listed (%v)", field.Name, drawn, listed)
		}
	}
}
