package anchors_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var errGone = errors.New("gone")

// serving gives two headers at a time, up to a height.
func serving(s *testnet.Sealer, last uint64) func(uint64) ([]proof.Header, error) {
	return func(from uint64) ([]proof.Header, error) {
		if from > last {
			return nil, errGone
		}
		return []proof.Header{s.Blocks[from-1].Header, s.Blocks[from].Header}, nil
	}
}

// twoLogs returns a trust that needs a list of headers, its log, and another.
func twoLogs(t *testing.T) (_ proof.Trust, truth, lie *testnet.Sealer) {
	n := testnet.New(testnet.Shape{Committees: 1})
	truth, lie = n.Sealer(), n.Sealer()
	lie.Writer(0)
	for range 10 {
		truth.Seal()
		lie.Seal()
	}
	fresh, _, _ := n.Validator(4)
	later, err := n.Roster.Preview(n.Scheme, &ledger.Amendment{Validators: []ledger.Change{{Validator: fresh}}})
	if err != nil {
		t.Fatal(err)
	}
	return proof.Trust{Roster: later, Since: truth.Blocks[8].Header.Mark()}, truth, lie
}

func TestADraftWhoseSyncFailedIsNotGoneOnWith(t *testing.T) {
	trust, truth, _ := twoLogs(t)
	list := anchors.HeadersBeside(filepath.Join(t.TempDir(), "genesis"))
	draft := string(list) + ".new"
	if err := syscall.Mkfifo(draft, 0o600); err != nil { // every sync of a pipe fails
		t.Fatal(err)
	}
	failure := list.Write(trust, serving(truth, 0))
	if _, err := os.Stat(draft); failure == nil || !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("after %v, the draft is still there", failure)
	}
	if err := list.Write(trust, serving(truth, 9)); err != nil || list.Lacks(trust) {
		t.Errorf("the repeat gives %v", err)
	}
}

func TestOnlyHeadersThatLeadToTheAnchorAreListed(t *testing.T) {
	trust, truth, lie := twoLogs(t)
	list := anchors.HeadersBeside(filepath.Join(t.TempDir(), "genesis"))
	for i, fetch := range []func(uint64) ([]proof.Header, error){serving(lie, 9), serving(lie, 4), serving(truth, 9), serving(truth, 4)} {
		if list.Write(trust, fetch) == nil || list.Has(&lie.Blocks[2].Header) || !list.Lacks(trust) {
			t.Fatalf("source %d, which is false, ends early or follows a false draft, gave a list", i)
		}
	}
	for range 2 {
		if err := list.Write(trust, serving(truth, 9)); err != nil || list.Lacks(trust) || !list.Has(&truth.Blocks[2].Header) || list.Has(&truth.Blocks[9].Header) {
			t.Fatalf("the true list is wrong: %v", err)
		}
		if err := os.WriteFile(string(list), make([]byte, 1000), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
