package hashtree_test

import (
	"maps"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// logOf returns 70 blocks, the tree that they name, and the lowest height that it has.
func logOf(founded ledger.Protocol) (blocks []*proof.Block, tree hashtree.Nodes, lowest uint64) {
	s := testnet.New(testnet.Shape{Protocol: founded, EpochRounds: 12}).Sealer()
	if s.Begin(); founded == ledger.Protocol3 {
		s.Switch(ledger.Protocol4)
	}
	for s.State.Height() < 70 {
		s.Seal()
	}
	tree, lowest = hashtree.Nodes{}, 1
	for _, b := range s.Blocks {
		if b.Header.Version == ledger.Protocol3 {
			lowest = b.Header.Height
		} else {
			maps.Copy(tree, hashtree.Named(b))
		}
	}
	return s.Blocks, tree, lowest
}

func TestTheTreeProvesEveryEarlierHeaderAndNoOther(t *testing.T) {
	for _, founded := range []ledger.Protocol{ledger.Protocol3, ledger.LatestProtocol} {
		blocks, tree, lowest := logOf(founded)
		for _, later := range blocks[lowest:] {
			for _, b := range blocks {
				height, hash := b.Header.Height, b.Header.Hash()
				found, proved := hashtree.Find(hashtree.Roots(later), hashtree.Leaf(height), tree.Children)
				if proved != (lowest <= height && height <= later.Header.Height) || proved && found != hash {
					t.Fatalf("under block %d, header %d is found: %v", later.Header.Height, height, proved)
				}
				found, proved = tree.Ancestor(height, &later.Header)
				if proved != (lowest <= height && height < later.Header.Height) || proved && found != hash {
					t.Fatalf("under header %d, header %d has a path: %v", later.Header.Height, height, proved)
				}
			}
		}
	}
}

func TestAPathWithAnyWrongNodeProvesNothing(t *testing.T) {
	blocks, tree, _ := logOf(ledger.LatestProtocol)
	later := &blocks[len(blocks)-1].Header
	for height := range later.Height {
		for _, wrong := range hashtree.Path(height, later.Height) {
			path := hashtree.Nodes{}
			for _, n := range hashtree.Path(height, later.Height) {
				path[n] = tree[n]
			}
			if _, proved := path.Ancestor(height, later); !proved {
				t.Fatalf("the path of header %d is not enough", height)
			}
			path[wrong] = later.Hash()
			if _, proved := path.Ancestor(height, later); proved {
				t.Fatalf("header %d is proved with a wrong node %d", height, wrong)
			}
		}
	}
}

func TestAMalformedBlockNamesNothing(t *testing.T) {
	blocks, _, _ := logOf(ledger.LatestProtocol)
	short := *blocks[63]
	if short.Ancestry = short.Ancestry[:1]; len(hashtree.Named(&short)) > 0 {
		t.Error("a block with too short an ancestry names hashes")
	}
}
