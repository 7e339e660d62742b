package stored

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"path"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Peers would hide a break, by giving back whatever a start had dropped.
func TestStoredFoldersOpenAlone(t *testing.T) {
	if *release != "" {
		t.Run("record", recordAll)
	}
	eachFixture(t, func(t *testing.T, dir devnet.Dir, noted *notes) {
		validators, gateways := factsOf(t, dir)
		for id, want := range noted.Validators {
			if !reflect.DeepEqual(validators[id], want) {
				t.Errorf("validator %d has\n%+v, and had\n%+v", id, validators[id], want)
			}
		}
		if !reflect.DeepEqual(gateways, noted.Gateways) {
			t.Errorf("the gateways have\n%+v, and had\n%+v", gateways, noted.Gateways)
		}
	})
}

// The other tests would pass on fixtures that lacked what their names promise.
func TestFixturesHaveTheirHardCases(t *testing.T) {
	eachFixture(t, func(t *testing.T, dir devnet.Dir, noted *notes) {
		var receipt struct {
			Position uint64
			Proof    struct{ Amendments []any }
		}
		check(t, json.Unmarshal(read(t, kept(dir, "last-receipt.json")), &receipt))
		var withBlock, committed, pruned, checkpointed, coded int
		for _, v := range noted.Validators {
			if v.Position >= receipt.Position {
				withBlock++
			}
			if strings.Count(fmt.Sprint(v.Unsealed), "Prepared") >= 2 { // its committee's certificate, and the fleet's
				committed++
			}
			if len(v.Shares) > 0 && len(v.Holes) > 0 {
				coded++
			}
			pruned, checkpointed = pruned+len(v.Holes), checkpointed+len(v.Checkpoints)
		}
		if !map[string]bool{
			"clean":   withBlock > 0 && checkpointed > 0 && pruned == 0,
			"pruned":  pruned > 0,
			"coded":   coded == len(noted.Validators),
			"amended": len(receipt.Proof.Amendments) > 0,
			"killed":  withBlock == 0 && committed >= ledger.Quorum(len(noted.Validators)),

			"restarted":          receipt.Position > ledger.PositionStep && len(matches(dir.ValidatorData(3), "given-up-1", "log", "*")) > 0,
			"rare-files":         len(matches(side(dir, "restoring"), "tentative")) > 0,
			"all-files-founded":  len(receipt.Proof.Amendments) == 0 && checkpointed > 0,
			"all-files-switched": len(receipt.Proof.Amendments) == 1 && checkpointed > 0,
		}[path.Base(t.Name())] {
			t.Errorf("its last receipt is %+v, and its validators have %+v", receipt, noted.Validators)
		}
	})
}

// validatorFacts is what a validator's folder gives by itself.
type validatorFacts struct {
	Height, Position   uint64
	Holes, Checkpoints []catchup.Span
	PrunedBelow        uint64
	Floor              string
	Unsealed           []string // the kind and hash of each vote, header and batch that no block has settled
	Headers, Balances  string   // hashes of all
	Profiles           string
	Shares             []string // the hash of each volume's descriptor and share
}

// gatewayFacts is what a gateway's folder gives by itself.
type gatewayFacts struct {
	KeysHeight, HistoryHeight uint64
	Positions                 map[uint64]uint64 // by key
}

// keysBelow bounds the keys that a recording gives as numbers.
const keysBelow = 1000

func factsOf(t *testing.T, dir devnet.Dir) (validators []validatorFacts, gateways []gatewayFacts) {
	genesis, err := dir.ReadGenesis()
	check(t, err)
	var warnings bytes.Buffer
	log := slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	for id := range ledger.ValidatorID(len(genesis.Validators)) {
		validators = append(validators, openValidator(t, dir.ValidatorData(id), genesis, store.Options{Owner: &id, Log: log}))
	}
	for p := range ledger.ProcessorID(len(genesis.Processors)) {
		gateways = append(gateways, openGateway(t, dir.GatewayData(p), genesis, p, log))
	}
	if warnings.Len() > 0 {
		t.Errorf("something was passed over:\n%s", &warnings)
	}
	return validators, gateways
}

func openValidator(t *testing.T, folder string, genesis *ledger.Genesis, options store.Options) validatorFacts {
	disk, err := store.Open(folder, options)
	check(t, err)
	defer func() { check(t, disk.Close()) }()
	state, live, err := disk.Load(ledger.NewRoster(genesis), keys.BLS)
	check(t, err)
	facts := validatorFacts{
		Height: state.Height(), Position: state.Books().Position, Holes: disk.Holes(), Checkpoints: disk.Checkpoints(),
		Floor: fmt.Sprint(live.Floor), Profiles: hashOfProfiles(t, disk, state.Books()),
	}
	facts.PrunedBelow, _ = disk.Pruned()
	for number := range disk.Volumes() {
		volume, err := disk.Volume(number)
		check(t, err)
		share, err := disk.Share(volume)
		check(t, err)
		facts.Shares = append(facts.Shares, fmt.Sprintf("%.8x %d %.8x", sha256.Sum256(canon.Encode(volume)), share.Index, sha256.Sum256(share.Data)))
	}
	for _, record := range live.Records {
		facts.Unsealed = append(facts.Unsealed, fmt.Sprintf("%T %.8x", record, sha256.Sum256(canon.Encode(record))))
	}
	headers, balances := sha256.New(), sha256.New()
	for height := range state.Height() {
		if b, err := disk.Block(height + 1); err == nil {
			fmt.Fprint(headers, b.Header.Hash())
		}
	}
	check(t, state.WriteBalances(balances))
	facts.Headers, facts.Balances = fmt.Sprintf("%x", headers.Sum(nil)), fmt.Sprintf("%x", balances.Sum(nil))
	for _, span := range facts.Checkpoints {
		manifest, err := disk.Manifest(span.Last)
		check(t, err)
		for index := range manifest.Chunks {
			_, err := disk.Chunk(span.First, index)
			check(t, err)
		}
	}
	return facts
}

func hashOfProfiles(t *testing.T, disk *store.Store, books *ledger.Books) string {
	sum := sha256.New()
	for i := range books.Books {
		page, err := disk.Page(wire.PageID{Book: uint16(i)}, int(books.Books[i].Accounts)) // no book has a second page
		check(t, err)
		fmt.Fprintf(sum, "%q", page)
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func openGateway(t *testing.T, folder string, genesis *ledger.Genesis, p ledger.ProcessorID, log *slog.Logger) gatewayFacts {
	events, err := history.Open(folder+"/history", history.Options{Genesis: genesis, Processor: p, Logger: log})
	check(t, err)
	defer func() { check(t, events.Close()) }()
	index, err := diskindex.Open(folder+"/keys", diskindex.Options{Network: genesis.Hash(), Processor: p, Logger: log})
	check(t, err)
	defer func() { check(t, index.Close()) }()
	facts := gatewayFacts{KeysHeight: index.Cursor().Height, HistoryHeight: events.Cursor().Height, Positions: map[uint64]uint64{}}
	for key := range uint64(keysBelow) {
		record, found, err := index.Get(ledger.KeyOf(key))
		if check(t, err); found {
			facts.Positions[key] = record.Position
		}
	}
	return facts
}
