package sim

import (
	"encoding/json"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func smallPlot(moves ...Move) *Plot {
	return &Plot{
		Seed: 1, Shape: Shape{Committees: 2, Size: 4, Window: 48, EpochRounds: 1200}, Load: Idle,
		Liars: 1, Placing: SealLeaders, Length: 4 * time.Second, Moves: moves,
	}
}

func TestAPlotDecidesItsRunAndSurvivesItsFile(t *testing.T) {
	for seed := range uint64(4) {
		plot, read := drawPlot(seed, rand.New(rand.NewPCG(seed, 1)), false), new(Plot)
		data, _ := json.Marshal(plot)
		if err := json.Unmarshal(data, read); err != nil || read.check() != nil {
			t.Fatalf("%s cannot be read: %v, %v", data, err, read.check())
		}
		if first, second := plot.Play(Options{}), read.Play(Options{}); first.Digest != second.Digest || first.Work != second.Work {
			t.Errorf("two runs differ of %v", plot)
		}
	}
}

// A new message, or a field of a new type, must not escape the search unnoticed.
func TestTheSearchReachesEveryKindAndField(t *testing.T) {
	drawn, random := map[string]bool{}, rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		drawn[drawMove(random, smallPlot()).Kind] = true
	}
	for _, m := range wire.Kinds() {
		if _, relay := m.(*wire.Relay); !relay && !drawn[wire.Name(m)] {
			t.Errorf("no move is about %s", wire.Name(m))
		}
	}
	for _, k := range kinds() {
		for _, f := range k.fields {
			if !slices.ContainsFunc(values, func(v value) bool { return v.suits(&f) }) {
				t.Errorf("no value suits %s.%s, of type %v", k.name, f.path, f.typ)
			}
		}
	}
}

func TestAnEditLeavesTheTrueMessageAlone(t *testing.T) {
	truth := &wire.Draft{Previous: &proof.Certificate{}, Prepared: make([]wire.Prepared, 2)}
	lie := copyOf(reflect.ValueOf(truth))
	for _, path := range []string{"View", "Previous.View", "Prepared.View"} {
		reach(lie.Elem(), path, func(v reflect.Value) { v.SetUint(7) })
	}
	if d := lie.Interface().(*wire.Draft); d.View != 7 || d.Previous.View != 7 || d.Prepared[1].View != 7 {
		t.Errorf("the lie is %+v", d)
	}
	if truth.View != 0 || truth.Previous.View != 0 || truth.Prepared[1].View != 0 {
		t.Errorf("the truth has become %+v", truth)
	}
}

// Nothing is wrong with an edited message but the lie, so honest validators vote for one that the rules permit.
func TestEditedProposalsAreSealed(t *testing.T) {
	plot := smallPlot(Move{Verb: Alter, Kind: "Draft", Edits: []Edit{{"Header.Hailed", "16 bytes"}}})
	if o := plot.Play(Options{}); o.Failure != "" || o.Events["nonce in a header"] == 0 || o.Events["peer_shunned"] > 0 {
		t.Errorf("%q, with events %v", o.Failure, o.Events)
	}
}

func TestAFloodCostsItsReceivers(t *testing.T) {
	spent := func(copies int) (most time.Duration) {
		var played *world
		plot := smallPlot(Move{Verb: Invent, Kind: "Refusal", Time: 100 * ms, Times: 10, Copies: copies})
		plot.plant = func(w *world) { played = w }
		plot.Play(Options{})
		for _, m := range played.machines {
			most = max(most, m.cpu.spent)
		}
		return most
	}
	if one, flood := spent(0), spent(1000); flood < one+5000*priceOfMessage {
		t.Errorf("ten messages cost %v, and ten thousand %v", one, flood)
	}
}

// If complaints were lost, a silent leader would stay.
func TestAFailingPlotShrinksToTheMoveThatMatters(t *testing.T) {
	silence := Move{Verb: Withhold, Kind: "Draft"}
	f := Finding{Plot: smallPlot(
		Move{Verb: Invent, Kind: "Want", Time: beat, Copies: 3}, Move{Verb: Withhold, Kind: "Draft", Peers: "all validators"},
		Move{Verb: Delay, Kind: "Booking", Time: 20 * ms},
	)}
	f.Plot.plant = func(w *world) {
		w.sever(func(_, _ *host, m wire.Message) bool {
			vote, ok := m.(*wire.Vote)
			return ok && vote.Phase == proof.Complaint
		})
	}
	if f.Outcome = f.Plot.Play(Options{}); f.Outcome.Verdict() != "tenure" {
		t.Fatalf("the verdict is %q", f.Outcome.Failure)
	}
	if f.Shrink(); !reflect.DeepEqual(f.Plot.Moves, []Move{silence}) {
		t.Errorf("it has shrunk to %v", f.Plot)
	}
}

// Each of these once broke a limit. They were found by the search, or written in its terms.
func TestOldPlotsDoNoHarm(t *testing.T) {
	paths, _ := filepath.Glob("testdata/plots/*.json")
	if len(paths) == 0 {
		t.Fatal("there are no plots")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			plot, err := ReadPlot(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, plot.Shape.Protocol = range []ledger.Protocol{plot.Shape.Protocol, ledger.LatestProtocol} {
				if o := plot.Play(Options{}); o.Failure != "" || o.CutShort {
					t.Errorf("%s\n%v", o.Failure, plot)
				}
			}
		})
	}
}

// The search itself draws no such edit.
func TestALeaderWhoseHeadersHaveAFalseVersionIsReplaced(t *testing.T) {
	for protocol, edit := range map[ledger.Protocol]string{ledger.Protocol4: "one more", ledger.Protocol5: "one less"} {
		plot := smallPlot(Move{Verb: Alter, Kind: "Draft", Edits: []Edit{{"Header.Version", edit}}})
		plot.Shape.Protocol = protocol
		if o := plot.Play(Options{}); o.Failure != "" || o.Events["seal_view"] == 0 {
			t.Errorf("under protocol %d: %q, with events %v", protocol, o.Failure, o.Events)
		}
	}
}

func TestDeafSuccessorsStretchNoTenure(t *testing.T) {
	playOpenPlot(t, "three-deaf-leaders-in-a-row", "tenure")
}

// playOpenPlot plays a plot that may break one limit, and no other.
func playOpenPlot(t *testing.T, name, verdict string) {
	plot, err := ReadPlot("testdata/open-plots/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	o := plot.Play(Options{})
	if o.Failure != "" && o.Verdict() != verdict {
		t.Fatal(o.Failure)
	}
	expected.Require(t, o.Failure == "", "%s", o.Failure)
}

func TestShunningLeavesNoScar(t *testing.T) { playOpenPlot(t, "forgers-that-are-shunned", "scar") }

// The liars of this plot ask for hundreds of updates at a time, to no effect. To follow them to their end takes minutes.
func TestServedUpdatesCountAsWork(t *testing.T) {
	plot, err := ReadPlot("testdata/a-flood-of-requests-for-updates.json")
	if err != nil {
		t.Fatal(err)
	}
	o := plot.Play(Options{})
	if asked := o.Events["false GetUpdates"]; o.Failure != "" || asked == 0 || asked > 5000 {
		t.Errorf("it ends after %d requests, with the failure %q", asked, o.Failure)
	}
}
