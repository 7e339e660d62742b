//go:build long

package gateway_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func copyKey(t *testing.T, from, to string) {
	text, err := os.ReadFile(from)
	must(t, err)
	must(t, os.WriteFile(to, text, 0o600))
}

// keysIn returns the keys in the files that match a pattern.
func keysIn(pattern string) (found []keys.Public) {
	files, _ := filepath.Glob(pattern)
	for _, file := range files {
		if key, err := config.LoadKey(file); err == nil {
			found = append(found, key.Public())
		}
	}
	return found
}

func rotateAt(t *testing.T, g *devnet.Gateway, key uint64) (r api.Result) {
	must(t, callerOf(g).Post(t.Context(), "/v1/rotations?wait=2m", api.Rotation{Key: ledger.KeyOf(key)}, &r))
	return r
}

// A gateway dies between saving its next key and having it logged. The processor rotates at its standby, and then does
// as the guide says: it copies the key file to the first gateway, and restarts that.
func TestAnAbandonedRotationLeavesALaterKeyAlone(t *testing.T) {
	t.Parallel()
	n := start(t)
	first, file, standbyFile := &n.Gateways[0], n.Dir.ProcessorKey(0), filepath.Join(t.TempDir(), "standby.key")
	copyKey(t, file, standbyFile)
	standby := n.another(t, first, "--standby", "--key-file", standbyFile)
	awaitPath(t, callerOf(standby), "/readyz")

	// The first gateway's entry may be logged before the kill. That rotation is then finished, and another is tried.
	for {
		awaitPath(t, callerOf(first), "/readyz")
		wait := n.Go("rotate-key", "--wait=1s")
		for end := time.Now().Add(10 * time.Second); len(keysIn(file+".next-*")) == 0 && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		n.Kill(&first.Process)
		paid := e2e.Run(t, "transfer", "0:1", "1:1", "1", "--wait=10s", "--url", standby.URL, "--token", standby.Token)
		wait()
		if paid.Code == 0 {
			break
		}
		n.Restart(&first.Process)
		e2e.Eventually(t, "the rotation to end", func() bool { return len(keysIn(file+".next-*")) == 0 })
		copyKey(t, file, standbyFile)
		n.Restart(&standby.Process)
		awaitPath(t, callerOf(standby), "/readyz")
	}

	later := *rotateAt(t, standby, 1000).PublicKey
	copyKey(t, standbyFile, file)
	n.Restart(&first.Process)
	e2e.Eventually(t, "the abandoned rotation to end", func() bool { return len(keysIn(file+".next-*")) == 0 })
	if keysIn(file)[0] != later {
		t.Fatal("the restarted gateway has rotated again, unasked: the backup is void")
	}
	pay(t, callerOf(standby), transfer(1001, "0:1", "1:1", 1))
}

// The operator has put another key in the key file, say for an amendment, and has no copy of it.
func TestARotationDestroysNoKeyButTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	n := start(t)
	g, file, staged := &n.Gateways[0], n.Dir.ProcessorKey(0), config.NewKey(config.Processor)
	awaitPath(t, callerOf(g), "/readyz")
	must(t, os.Remove(file))
	must(t, staged.Write(file))
	rotateAt(t, g, 1)
	last := *rotateAt(t, g, 2).PublicKey
	if got := keysIn(file + "*"); !slices.Equal(got, []keys.Public{last, staged.Public()}) {
		t.Errorf("the folder has the keys %x, and not the last and the operator's", got)
	}
}

// Two gateways share a key file, and a caller that fails over gives both the same rotation.
func TestGatewaysThatShareAKeyFileKeepTheLoggedKey(t *testing.T) {
	t.Parallel()
	n := start(t)
	file := n.Dir.ProcessorKey(0)
	both := []*devnet.Gateway{&n.Gateways[0], n.another(t, &n.Gateways[0], "--standby")}
	for _, g := range both {
		awaitPath(t, callerOf(g), "/readyz")
	}
	// The test holds the lock at first, so that both come to it before either has made a key.
	lock := flock.New(file + ".lock")
	must(t, lock.Lock())
	var calls sync.WaitGroup
	for _, g := range both {
		calls.Go(func() { // one of them may be cut off by the other's rotation, and get no result
			_ = callerOf(g).Post(t.Context(), "/v1/rotations?wait=5s", api.Rotation{Key: ledger.KeyOf(1)}, new(api.Result))
		})
	}
	time.Sleep(2 * time.Second)
	if !slices.Equal(keysIn(file+"*"), []keys.Public{n.Genesis.Processors[0].Key}) {
		t.Error("a gateway has changed the files while another held their lock")
	}
	must(t, lock.Unlock())
	calls.Wait()
	n.Kill(&both[0].Process, &both[1].Process)
	n.Restart(&both[0].Process)
	awaitPath(t, callerOf(both[0]), "/readyz")
	r := rotateAt(t, both[0], 1)
	if !r.Posted() || !slices.Equal(keysIn(file+"*"), []keys.Public{*r.PublicKey}) {
		t.Errorf("the rotation gave %+v, and the files hold %x", r, keysIn(file+"*"))
	}
}

func TestARotationReplacesTheFileThatALinkNames(t *testing.T) {
	t.Parallel()
	n := start(t)
	file, link := n.Dir.ProcessorKey(0), filepath.Join(t.TempDir(), "link.key")
	must(t, os.Symlink(file, link))
	n.Kill(&n.Gateways[0].Process)
	g := n.another(t, &n.Gateways[0], "--key-file", link)
	awaitPath(t, callerOf(g), "/readyz")
	next := *rotateAt(t, g, 1).PublicKey
	if target, _ := os.Readlink(link); target != file || !slices.Equal(keysIn(file+"*"), []keys.Public{next}) {
		t.Errorf("the link names %q, and its target holds %x, but the log has %x", target, keysIn(file+"*"), next)
	}
}

// Once the next key is saved, any start of the gateway finishes the rotation. A refusal would say that nothing will come of it.
func TestABusyGatewayDoesNotRefuseARotationThatItHasBegun(t *testing.T) {
	t.Parallel()
	n := start(t)
	file := n.Dir.ProcessorKey(0)
	n.Kill(&n.Gateways[0].Process)
	g := n.another(t, &n.Gateways[0], "--max-pending=1")
	c := callerOf(g)
	awaitPath(t, c, "/readyz")

	busy, rest := context.WithCancel(t.Context())
	var load sync.WaitGroup
	var used atomic.Uint64
	for range 4 {
		load.Go(func() {
			for ; busy.Err() == nil; time.Sleep(time.Millisecond) {
				one := []api.Transfer{transfer(1000+used.Add(1), "0:1", "1:1", 1)}
				_ = c.Post(busy, "/v1/transfers?wait=1ms", api.Transfers{Transfers: one}, new(api.Results)) // most are refused
			}
		})
	}
	err := c.Post(t.Context(), "/v1/rotations?wait=5s", api.Rotation{Key: ledger.KeyOf(1)}, new(api.Result))
	rest()
	load.Wait()
	if left := keysIn(file + ".next-*"); err != nil && len(left) > 0 {
		t.Fatalf("the rotation was refused, but the next start would carry it out: %v", err)
	}
	if err == nil {
		e2e.Eventually(t, "the rotation to end by itself", func() bool { return len(keysIn(file+".next-*")) == 0 })
	}
	if r := rotateAt(t, g, 1); !r.Posted() || !slices.Equal(keysIn(file+"*"), []keys.Public{*r.PublicKey}) {
		t.Errorf("the rotation gave %+v, and the files hold %x", r, keysIn(file+"*"))
	}
}

// The operator copies the key file from the gateway that he believes has rotated, over all the others.
func TestRotateKeyNeverTurnsToAStandby(t *testing.T) {
	t.Parallel()
	n := start(t)
	first, standbyFile := &n.Gateways[0], filepath.Join(t.TempDir(), "standby.key")
	copyKey(t, n.Dir.ProcessorKey(0), standbyFile)
	standby := n.another(t, first, "--standby", "--key-file", standbyFile)
	awaitPath(t, callerOf(standby), "/readyz")
	command := []string{"rotate-key", "--wait=2m", "--url", first.URL + "," + standby.URL, "--token", first.Token}

	n.Kill(&first.Process)
	if r := e2e.Run(t, command...); r.Code == 0 || !slices.Equal(keysIn(standbyFile+"*"), []keys.Public{n.Genesis.Processors[0].Key}) {
		t.Fatalf("with the first gateway down, the command gave %+v, and the standby has the keys %x", r, keysIn(standbyFile+"*"))
	}
	n.Restart(&first.Process)
	awaitPath(t, callerOf(first), "/readyz")
	if r := e2e.Run(t, command...).Must(t); !strings.Contains(r.Stdout, first.URL) {
		t.Errorf("the command does not say whose key file to copy: %s", r.Stdout)
	}
}

// signsOnce is a next key that signs its rotation, and then grants no generation.
type signsOnce struct {
	keys.Signer
	used atomic.Bool
}

func (s *signsOnce) SignMessage(message []byte) (keys.Signature, error) {
	if s.used.Swap(true) {
		return keys.Signature{}, errors.New("the key is out of reach")
	}
	return s.Signer.SignMessage(message)
}

// MemoKeys leaves the one signature for the rotation.
func (s *signsOnce) MemoKeys() ([]*keys.MemoPrivate, error) { return keys.MemoKeysOf(s.Signer) }

// Whoever began the rotation is gone after it is logged, and before the old key's generation has ended. A standby is
// given the next key, and the same call.
func TestARepeatedRotationEndsTheOldKeysGeneration(t *testing.T) {
	t.Parallel()
	n := start(t)
	n.Kill(&n.Gateways[0].Process)
	old, err := config.LoadKey(n.Dir.ProcessorKey(0))
	must(t, err)
	next, nextFile := config.NewKey(config.Processor), filepath.Join(t.TempDir(), "next.key")
	must(t, next.Write(nextFile))
	open := func(next keys.Signer) *client.Client {
		c, err := client.Open(client.Options{Genesis: n.Genesis, Key: old.Private(), NextKey: next})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	first, witness := open(nil), open(next.Private())
	must(t, first.Acquire(t.Context()))
	granted := first.Progress().Generation
	var rotating sync.WaitGroup
	rotating.Go(func() { _, _ = first.Rotate(t.Context(), ledger.KeyOf(1), &signsOnce{Signer: next.Private()}) })
	e2e.Eventually(t, "the rotation to be logged", func() bool { return witness.Progress().Key == next.Public() })
	first.Close()
	rotating.Wait()

	standby := n.another(t, &n.Gateways[0], "--standby", "--key-file", nextFile)
	awaitPath(t, callerOf(standby), "/readyz")
	generation := func() uint64 {
		_, err := witness.Lookup(t.Context(), ledger.KeyOf(2)) // of a key that is not logged, it waits for the present
		if !errors.Is(err, client.ErrNotFound) {
			t.Fatal(err)
		}
		return witness.Progress().Generation
	}
	if generation() != granted {
		t.Fatal("the generation has ended too early for this test")
	}
	if r := rotateAt(t, standby, 1); !r.Posted() || *r.PublicKey != next.Public() {
		t.Fatalf("the repeat gave %+v", r)
	}
	if generation() == granted {
		t.Errorf("the rotation has succeeded, and the log still takes bundles of generation %d, which the old key granted", granted)
	}
}

// A gateway has missed a later rotation, and still takes itself for the writer. Its key file must not be the one to copy.
func TestARepeatedRotationFailsAtAGatewayWhoseKeyIsDead(t *testing.T) {
	t.Parallel()
	n := start(t)
	first, standbyFile := &n.Gateways[0], filepath.Join(t.TempDir(), "standby.key")
	awaitPath(t, callerOf(first), "/readyz")
	rotateAt(t, first, 1)
	if r := rotateAt(t, first, 1); !r.Posted() {
		t.Fatalf("while its key is the log's, a repeat gave %+v", r)
	}
	copyKey(t, n.Dir.ProcessorKey(0), standbyFile)
	standby := n.another(t, first, "--standby", "--key-file", standbyFile)
	awaitPath(t, callerOf(standby), "/readyz")
	n.Pause(&first.Process)
	if r := rotateAt(t, standby, 2); !r.Posted() {
		t.Fatalf("the later rotation gave %+v", r)
	}
	for i := range n.Validators {
		n.Kill(&n.Validators[i].Process)
	}
	n.Continue(&first.Process)
	var r api.Result
	if err := callerOf(first).Post(t.Context(), "/v1/rotations?wait=2s", api.Rotation{Key: ledger.KeyOf(1)}, &r); err == nil && r.Status != api.Pending {
		t.Errorf("the repeat gave %+v", r)
	}
}

func TestARotationThatIsRepeatedFromMemoryMakesItsGatewayTheWriter(t *testing.T) {
	t.Parallel()
	n := start(t)
	first := &n.Gateways[0]
	awaitPath(t, callerOf(first), "/readyz")
	rotateAt(t, first, 1)
	standby := n.another(t, first, "--standby")
	awaitPath(t, callerOf(standby), "/readyz")
	pay(t, callerOf(standby), transfer(2, "0:1", "1:1", 1))
	if r := rotateAt(t, first, 1); !r.Posted() {
		t.Fatalf("the repeat gave %+v", r)
	}
	if h := read[api.Health](t, callerOf(first), "/v1/status"); h.State != "writing" {
		t.Errorf("after the repeat, the gateway's status is %+v", h)
	}
}

// A rotation is logged, and its key cannot take the key file's place. Until it has, that file must not be the one to copy.
func TestNoRotationSucceedsWhileTheKeyFileHasADeadKey(t *testing.T) {
	t.Parallel()
	n := start(t)
	g, file, aside := &n.Gateways[0], n.Dir.ProcessorKey(0), filepath.Join(t.TempDir(), "aside.key")
	awaitPath(t, callerOf(g), "/readyz")
	rotateAt(t, g, 1)
	copyKey(t, file, aside)
	must(t, errors.Join(os.Remove(file), os.Mkdir(file, 0o700)))
	refused(t, callerOf(g), "POST", "/v1/rotations?wait=2m", strings.NewReader(`{"key": "2"}`), api.Internal, "")
	must(t, os.Remove(file))
	copyKey(t, aside, file)
	if r := rotateAt(t, g, 1); r.Status != api.Pending {
		t.Errorf("the repeat of the earlier rotation gave %+v", r)
	}
	if r := rotateAt(t, g, 2); !r.Posted() || !slices.Equal(keysIn(file+"*"), []keys.Public{*r.PublicKey}) {
		t.Fatalf("the repeat of the unfinished rotation gave %+v, and the files hold %x", r, keysIn(file+"*"))
	}
	copyKey(t, aside, file)
	if r := rotateAt(t, g, 2); r.Status != api.Pending {
		t.Errorf("with an old backup in the key file, the repeat gave %+v", r)
	}
}

// A rotation has posted, another has followed it, and the first one's files are back. A refusal would say that it had not posted.
func TestAnOvertakenRotationIsPendingWhileItsReceiptCannotBeRead(t *testing.T) {
	t.Parallel()
	n := start(t)
	g, file, aside := &n.Gateways[0], n.Dir.ProcessorKey(0), filepath.Join(t.TempDir(), "aside.key")
	awaitPath(t, callerOf(g), "/readyz")
	first := rotateAt(t, g, 1)
	copyKey(t, file, aside)
	rotateAt(t, g, 2)
	must(t, durable.WriteJSON(file+".from-1", n.Genesis.Processors[0].Key, 0o600))
	copyKey(t, aside, file+".next-1")

	var all []*devnet.Process
	for i := range n.Validators {
		all = append(all, &n.Validators[i].Process)
	}
	n.Kill(all...)
	var r api.Result
	if err := callerOf(g).Post(t.Context(), "/v1/rotations?wait=3s", api.Rotation{Key: ledger.KeyOf(1)}, &r); err != nil || r.Status != api.Pending {
		t.Errorf("with no validator to ask, the repeat gave %+v, and %v", r, err)
	}
	e2e.Eventually(t, "the overtaken key to be put aside", func() bool { return len(keysIn(file+".unused-1")) == 1 })
	n.Restart(all...)
	if r := rotateAt(t, g, 1); !r.Posted() || r.Position != first.Position {
		t.Errorf("the repeat gave %+v, and the first call %+v", r, first)
	}
}
