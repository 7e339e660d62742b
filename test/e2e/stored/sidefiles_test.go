package stored

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Side files are those that a network can go on without, so no other test would show that a release passes over them.
// The packages console, history and webhooks read their own from the same archives.

// rotations are enough for a history to note where memo keys have changed.
const rotations = 32

func side(dir devnet.Dir, name string) string { return filepath.Join(string(dir), "side", name) }

func (r *recording) leaveSideFiles() {
	check(r.t, os.Mkdir(side(r.Dir, ""), 0o700))
	r.contradictAGateway()
	r.dateAnAnchorAhead()

	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	hook := fmt.Sprintf("[[webhook]]\nname = \"books\"\nurl = %q\nsecrets = [\"whsec_%s\"]\nafter = 1\n", receiver.URL, strings.Repeat("test", 12))
	check(r.t, os.WriteFile(side(r.Dir, "webhooks.toml"), []byte(hook), 0o600))
	quiet := r.standby(ledger.Authority, "quiet")
	r.runUntil("quiet/webhooks/books.json", append(quiet, "--webhook-file", side(r.Dir, "webhooks.toml"))...)
	stopped := time.Now()
	for range rotations {
		r.run("rotate-key --processor 1 --dir", string(r.Dir))
	}
	time.Sleep(time.Until(stopped.Add(2 * ledger.KeyLead))) // so that its last event is beyond its horizon
	r.runUntil("quiet/history/lull", append(quiet, "--horizon", "1s")...)

	e2e.Eventually(r.t, "a look-up, after which the console keeps a seal", func() bool {
		status, _ := call(r.t, devnet.Gateway{URL: r.ConsoleURL, Token: r.ConsoleToken}, exchange{Path: "/api/positions/2"})
		return status == http.StatusOK
	})
	check(r.t, os.WriteFile(side(r.Dir, "console.url"), []byte(r.Validators[0].StatusURL), 0o600))
	r.runUntil("console.roster.shown", "console", r.Validators[0].StatusURL,
		"--genesis", r.Dir.Genesis(), "--listen", "127.0.0.1:0", "--roster-file", side(r.Dir, "console.roster"))

	audit := []string{"--dir", string(r.Dir), "--history", side(r.Dir, "history")}
	r.run("audit", audit...)
	r.runUntil("history.before-audit", slices.Concat([]string{"audit", "--until", "1000000", "--state", side(r.Dir, "audit")}, audit)...)
}

// standby returns the arguments of a further gateway.
func (r *recording) standby(p ledger.ProcessorID, folder string) []string {
	return []string{"gateway", "--standby", "--genesis", r.Dir.Genesis(), "--processor", fmt.Sprint(p), "--key-file", r.Dir.ProcessorKey(p),
		"--token-file", r.Dir.GatewayGrants(p), "--listen", "127.0.0.1:0", "--data-dir", side(r.Dir, folder), "--roster-file", side(r.Dir, folder+".roster")}
}

// runUntil runs the program until it has made a side file, and for one more epoch.
func (r *recording) runUntil(file string, args ...string) {
	p := &devnet.Process{Command: append([]string{*program}, args...), Log: filepath.Join(string(r.Dir), "logs", "side.log")}
	r.Restart(p)
	defer r.End(syscall.SIGTERM, p)
	e2e.Eventually(r.t, file, func() bool { _, err := os.Stat(side(r.Dir, file)); return err == nil })
	r.awaitEpoch(r.Status(0).Epoch + 2)
}

// contradictAGateway gives up some blocks that a gateway has seen, and has it find that out.
func (r *recording) contradictAGateway() {
	r.Stop()
	dir, backup := string(r.Dir), r.t.TempDir()
	check(r.t, os.CopyFS(backup, os.DirFS(dir)))
	r.Resume()
	submit(r.t, r.Network, transfers(transfer(16, "0:1", "1:1", "")))
	r.Stop()
	check(r.t, errors.Join(os.Rename(r.Dir.GatewayData(0), side(devnet.Dir(backup), "contradicted")), os.RemoveAll(dir), os.Rename(backup, dir)))
	secrets, err := filepath.Glob(filepath.Join(dir, "keys", "*"))
	for _, file := range secrets {
		err = errors.Join(err, os.Chmod(file, 0o600))
	}
	check(r.t, err)
	r.Resume()
	settleOnSecondLog(r.t, r.Network)
	e2e.GoProgram(r.t, *program, r.standby(0, "contradicted")...)()
	read(r.t, anchors.ForkIn(side(r.Dir, "contradicted")))
}

// ahead is the date of an anchor from a machine whose clock was fast.
var ahead = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

func (r *recording) dateAnAnchorAhead() {
	file := side(r.Dir, "fast.roster")
	r.run("anchor", "--genesis", r.Dir.Genesis(), "--status", r.Validators[0].StatusURL, "--out", file)
	trust, err := anchors.Read(proof.TrustGenesis(ledger.NewRoster(r.Genesis)), file)
	trust.AsOf = ahead
	check(r.t, errors.Join(err, anchors.Write(file, trust)))
	r.runUntil("fast.roster.ahead", r.standby(ledger.Authority, "fast")...)
}

func TestStoredSideFilesAreUnderstood(t *testing.T) {
	testdisk.EachStored(t, e2e.Root(), "all-files-*", func(t *testing.T, folder string) {
		dir, quiet := devnet.Dir(folder), slog.New(slog.DiscardHandler)
		genesis, err := dir.ReadGenesis()
		check(t, err)
		founding := ledger.NewRoster(genesis)
		checkMarks(t, dir, founding)
		for _, file := range []string{filepath.Join(dir.GatewayData(0), "keys", "seal"), dir.AuditorKey() + ".roster.seal"} {
			if seal, err := logcache.OpenSeal(file, founding.Network); err != nil || seal.LastSeal() == nil {
				t.Errorf("%s gives no seal: %v", file, err)
			}
		}
		if _, taggers, err := memos.OpenTaggers(filepath.Join(dir.GatewayData(1), "taggers"), quiet); len(taggers) != 1+rotations {
			t.Errorf("%d rotations have left %d taggers: %v", rotations, len(taggers), err)
		}
		waiting, err := proof.Trust{Roster: founding}.WithJSON(keys.BLS, read(t, side(dir, "fast.roster.ahead")), time.Unix(0, math.MaxInt64))
		if check(t, err); !waiting.AsOf.Equal(ahead) {
			t.Errorf("the anchor that waits is dated %v", waiting.AsOf)
		}
		var fork chain.Fork
		check(t, json.Unmarshal(read(t, anchors.ForkIn(side(dir, "contradicted"))), &fork))
		fork.Rival.Header.Version = waiting.Roster.Protocol // which JSON leaves out
		if err := fork.Rival.Verify(keys.BLS, waiting.Roster); err != nil || !fork.Held.Excludes(&fork.Rival.Header) {
			t.Errorf("%+v proves no second log: %v", fork, err)
		}
		e2e.Run(t, "audit", "--genesis", dir.Genesis(), "--file", kept(dir, "raw"), "--log-hash", notesIn(t, dir).Audit.LogHash, "--history", side(dir, "history")).Must(t)
		if _, err := os.Stat(side(dir, "history.before-audit")); err == nil {
			t.Error("an audit that has succeeded leaves the copy of an interrupted one")
		}
	})
}

// checkMarks reads a validator's label, stamp and trail.
func checkMarks(t *testing.T, dir devnet.Dir, founding *ledger.Roster) {
	folder, trail := dir.ValidatorData(0), filepath.Join(string(dir), "keys", fmt.Sprintf("voted-0-%x", founding.Network[:8]))
	disk, err := store.Open(folder, store.Options{Owner: new(ledger.ValidatorID)})
	check(t, err)
	newest, err := disk.Newest()
	if check(t, errors.Join(err, disk.Close())); !newest.Labelled {
		t.Error("the write-ahead log names no owner")
	}
	for _, want := range []string{"it is a copy", trail + " records a later vote"} {
		keeper, err := stamp.Open(folder, trail, 0)
		check(t, err)
		if doubt, err := keeper.Doubt(stamp.Journal{Labelled: true}); doubt != want {
			t.Errorf("the doubt is %q, want %q: %v", doubt, want, err)
		}
		check(t, stamp.Adopt(folder, 0))
	}
}
