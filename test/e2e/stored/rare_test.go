package stored

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Rare files are left by a liar, by a crash at one moment, or by a flag that few give.

// rotationKey is that of a rotation whose gateway died before it had the answer.
const rotationKey = "900"

func matches(pattern ...string) []string {
	found, _ := filepath.Glob(filepath.Join(pattern...)) // the patterns are sound
	return found
}

func (r *recording) leaveRareFiles() {
	check(r.t, os.MkdirAll(side(r.Dir, "checkpoints"), 0o700))
	closed := "--to=" + time.Now().UTC().Format(time.RFC3339Nano)
	check(r.t, os.WriteFile(side(r.Dir, "period"), []byte(closed), 0o600))
	r.convictALiar()
	r.interruptARotation()
	r.interruptARestoration()
	r.runUntil("indexed/history/lock", append(r.standby(0, "indexed"), "--save-records", "1", "--save-every", "100ms")...)
	r.run("audit", "--dir", string(r.Dir), "--flows", filepath.Join(string(r.Dir), "flows"), "--checkpoints", side(r.Dir, "checkpoints"), "--checkpoint-every", "0s")
	r.run("audit", "--dir", string(r.Dir), "--result", side(r.Dir, "result"), "--to", matches(side(r.Dir, "checkpoints"), "*.checkpoint")[0])
	check(r.t, os.WriteFile(side(r.Dir, "settlement"), []byte(r.run("settlement --dir", string(r.Dir), closed).Stdout), 0o600))
}

// convictALiar signs two proposals for one slot. Validator 0 checks that proof, and its own encoding of it becomes the file.
func (r *recording) convictALiar() {
	key, err := config.LoadKey(r.Dir.ValidatorKey(3))
	check(r.t, err)
	e := validator.Equivocation{Signer: 3}
	for i := range e.Statements {
		e.Statements[i] = proof.Statement{Phase: proof.Prepare, Sequence: 9, Digest: canon.Hash{byte(1 + i)}}
		e.Signatures[i] = key.Private().Sign(e.Statements[i].ProposalMessage(r.Genesis.Hash()))
	}
	file := filepath.Join(r.Validators[0].DataDir, "evidence", "validator-3-0-0-9-0.json")
	check(r.t, errors.Join(os.Mkdir(filepath.Dir(file), 0o755), durable.WriteJSON(file, e, 0o644)))
	var shown []json.RawMessage
	check(r.t, node.Get(r.t.Context(), r.Validators[0].StatusURL, "/evidence", &shown))
	check(r.t, durable.WriteJSON(file, shown[0], 0o644))
}

func (r *recording) awaitRefill(v *devnet.Validator) {
	e2e.Eventually(r.t, "a refill", func() bool {
		var s node.Status
		return node.Get(r.t.Context(), v.StatusURL, "/status", &s) == nil && s.Voting && s.Complete
	})
}

// interruptARestoration keeps a copy of a folder that is taking a checkpoint from its peers.
func (r *recording) interruptARestoration() {
	r.awaitEpoch(r.Status(0).Epoch + 3)
	v := &r.Validators[2]
	e2e.Eventually(r.t, "a crash in a restoration", func() bool {
		r.Wipe(&v.Process)
		r.Restart(&v.Process)
		watchFor(v.DataDir, "tentative")
		r.Kill(&v.Process)
		return len(matches(v.DataDir, "tentative")) > 0
	})
	check(r.t, os.CopyFS(side(r.Dir, "restoring"), os.DirFS(v.DataDir)))
	r.Restart(&v.Process)
	r.awaitRefill(v)
}

// interruptARotation keeps a copy of the key's files as they are before the gateway has the answer.
func (r *recording) interruptARotation() {
	gateway, key := &r.Gateways[1].Process, r.Dir.ProcessorKey(1)
	rotated := e2e.GoProgram(r.t, *program, "rotate-key", "--processor", "1", "--key", rotationKey, "--wait", "2m", "--dir", string(r.Dir))
	watchFor(key + ".next-*")
	r.Pause(gateway)
	for _, file := range []string{key, key + ".next-" + rotationKey, key + ".from-" + rotationKey} {
		check(r.t, os.WriteFile(side(r.Dir, filepath.Base(file)), read(r.t, file), 0o600))
	}
	r.Continue(gateway)
	rotated().Must(r.t)
}

// watchFor returns as soon as a short-lived file is there, or after some seconds.
func watchFor(pattern ...string) {
	for end := time.Now().Add(5 * time.Second); len(matches(pattern...)) == 0 && time.Now().Before(end); {
		time.Sleep(100 * time.Microsecond)
	}
}

func TestStoredRareFilesAreUnderstood(t *testing.T) {
	testdisk.EachStored(t, e2e.Root(), "rare-files", func(t *testing.T, folder string) {
		dir := devnet.Dir(folder)
		genesis, err := dir.ReadGenesis()
		check(t, err)
		checkInterruptedRestoration(t, side(dir, "restoring"), genesis)
		checkIndex(t, side(dir, "indexed/history"), genesis)

		// The gateway gets the files of the interrupted rotation, and so has only the next key's to go by.
		for _, file := range matches(side(dir, "processor-1.key*")) {
			check(t, os.Rename(file, filepath.Join(folder, "keys", filepath.Base(file))))
		}
		n := revive(t, dir, notesIn(t, dir))
		n.checkOldAnswers()
		n.checkEvidence()
		old, _, _ := strings.Cut(string(read(t, side(dir, "settlement"))), ", as of")
		if now := n.Run("settlement", string(read(t, side(dir, "period")))).Must(t).Stdout; !strings.HasPrefix(now, old) {
			t.Errorf("the flows give %s, and gave %s", now, old)
		}
		rest := side(dir, "rest")
		n.Run("audit", "--address", n.addresses, "--from", matches(side(dir, "checkpoints"), "*.checkpoint")[0], "--result", rest).Must(t)
		n.Run("audit", "--join", side(dir, "result"), rest).Must(t)
	})
}

func (n *revived) checkEvidence() {
	shown, stored := 0, len(matches(string(n.Dir), "data", "*", "evidence", "*.json"))
	for _, v := range n.Validators {
		var proofs []validator.Equivocation
		e2e.Eventually(n.t, "the evidence", func() bool { return node.Get(n.t.Context(), v.StatusURL, "/evidence", &proofs) == nil })
		shown += len(proofs)
	}
	if shown != stored || stored == 0 {
		n.t.Errorf("%d proofs of equivocation are stored, and %d hold", stored, shown)
	}
}

// checkInterruptedRestoration requires that the folder opens, and that the restoration is given up.
func checkInterruptedRestoration(t *testing.T, folder string, genesis *ledger.Genesis) {
	marks := len(matches(folder, "tentative*"))
	disk, err := store.Open(folder, store.Options{})
	check(t, err)
	_, _, err = disk.Load(ledger.NewRoster(genesis), keys.BLS)
	check(t, errors.Join(err, disk.Close()))
	if left := matches(folder, "tentative*"); marks != 2 || len(left) > 0 {
		t.Errorf("of %d marks, %v are left", marks, left)
	}
}

// checkIndex requires that a history keeps its index, which it would otherwise make again.
func checkIndex(t *testing.T, folder string, genesis *ledger.Genesis) {
	var warnings strings.Builder
	runs := matches(folder, "index", "*.part")
	events, err := history.Open(folder, history.Options{Genesis: genesis, Logger: slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))})
	check(t, err)
	check(t, events.Close())
	if now := matches(folder, "index", "*.part"); len(runs) == 0 || fmt.Sprint(now) != fmt.Sprint(runs) || warnings.Len() > 0 {
		t.Errorf("the index was %v, and is %v: %s", runs, now, &warnings)
	}
}
