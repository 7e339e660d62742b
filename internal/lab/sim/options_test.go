package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

// undrawn says why no seed varies some field of a writer's or a validator's configuration.
var undrawn = map[string]string{
	"writer.Founding": "every writer has one", "writer.Processor": "the same", "writer.Key": "the same", "writer.Scheme": "the same", "writer.Index": "the same",
	"writer.Cores":     "a run has one goroutine",
	"writer.WallClock": "a simulated machine has one clock",

	"validator.Identity": "every validator has one", "validator.Voter": "the same", "validator.Scheme": "the same",
	"validator.Cores":        "a run has one goroutine",
	"validator.Pace":         "package catchup sets it, whatever it is given",
	"validator.Restorations": "the same",
	"validator.Aside":        "only a restart order gives up a log, and no scenario has one",
	"validator.Collect":      "it only tells the process about memory",
	"validator.Prepare":      "the same",
}

// settings has the values that each field has been seen with. Of a pointer, a function or an interface it has only whether it was nil.
type settings map[string]map[string]bool

func (s settings) note(prefix string, config reflect.Value) {
	for field, value := range config.Fields() {
		name, shown := prefix+field.Name, fmt.Sprint(value.IsZero())
		switch kind := value.Kind(); {
		case field.Anonymous:
			s.note(prefix, value)
			continue
		case kind == reflect.Struct && !strings.HasSuffix(field.Type.PkgPath(), "/proof"):
			s.note(name+".", value)
			continue
		case kind != reflect.Pointer && kind != reflect.Func && kind != reflect.Interface:
			shown = fmt.Sprint(value)
		}
		if s[name] == nil {
			s[name] = map[string]bool{}
		}
		s[name][shown] = true
	}
}

func (s settings) watch(config any) {
	if _, writes := config.(writer.Config); writes {
		s.note("writer.", reflect.ValueOf(config))
	} else {
		s.note("validator.", reflect.ValueOf(config))
	}
}

// It looks at what processes are really started with.
func TestEachOptionIsDrawnOrListedWithAReason(t *testing.T) {
	t.Parallel()
	seen, summary := settings{}, new(Summary)
	options := named(t, "options")
	options.plot = func(w *world) {
		w.onConfig = seen.watch
		anyOptions(w)
	}
	for seed := range uint64(60) {
		r := Run(seed, options, Options{})
		requirePassed(t, r)
		summary.Add(r)
	}
	requireReached(t, summary, "prune", "key forgotten", "feed skipped", "refused as too many", "resumed without the clients", "amendment")
	for _, name := range []string{"narrow-downlinks", "coded-history"} { // each has an option to itself, and a sweep of its own
		random, scenario := rand.New(rand.NewPCG(1, 0)), named(t, name)
		w := newWorld(1, scenario.shape(random), random, Options{})
		w.onConfig = seen.watch
		scenario.plot(w)
		w.begin()
		w.runFor(6 * beat)
	}
	for name, values := range seen {
		if drawn, listed := len(values) > 1, undrawn[name] != ""; drawn == listed {
			t.Errorf("%s must be either drawn (%v) or listed (%v)", name, drawn, listed)
		}
	}
	for name := range undrawn {
		if seen[name] == nil {
			t.Errorf("there is no option %s", name)
		}
	}
}
