package anchors_test

import (
	"errors"
	"os"
	"path/filepath"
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

func TestOnlyHeadersThatLeadToTheAnchorAreListed(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1})
	truth, lie := n.Sealer(), n.Sealer()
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
	trust, list := proof.Trust{Roster: later, Since: truth.Blocks[8].Header.Mark()}, anchors.HeadersBeside(filepath.Join(t.TempDir(), "genesis"))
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
