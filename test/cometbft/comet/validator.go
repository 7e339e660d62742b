package comet

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// request is what a client sends. A binary stream takes the place of CometBFT's JSON-RPC, which would
// only add to its costs.
type request struct {
	Tx     []byte
	Follow bool // asks for the news of every further block
}

// news is a committed block without its payloads.
type news struct {
	Header, Commit []byte // protobuf
	Hashes         [][]byte
	Results        []ledger.Result
}

type validator struct {
	*node.Node
	mu        sync.Mutex
	followers []*gob.Encoder
}

// RunValidator runs validator i of the network in dir, until the process is killed.
func RunValidator(ctx context.Context, dir string, i int) error {
	var n Network
	description, err := os.ReadFile(filepath.Join(dir, "network.json"))
	if err = errors.Join(err, json.Unmarshal(description, &n)); err != nil {
		return err
	}
	v, a := new(validator), newApp(n.ledger().Roster)
	a.executed = v.publish
	if v.Node, err = n.newNode(ctx, filepath.Join(dir, fmt.Sprint(i)), i, a); err != nil {
		return err
	}
	if err := v.Start(); err != nil {
		return err
	}
	door, err := net.Listen("tcp", n.Doors[i])
	if err != nil {
		return err
	}
	go v.connect(&n, i)
	for {
		conn, err := door.Accept()
		if err != nil {
			return err
		}
		go v.serve(conn)
	}
}

func (n *Network) newNode(ctx context.Context, home string, i int, a *app) (*node.Node, error) {
	config.EnsureRoot(home)
	c := config.DefaultConfig().SetRoot(home)
	c.RPC.ListenAddress, c.P2P.ListenAddress = "", "tcp://"+n.Peers[i]
	c.P2P.PexReactor, c.P2P.AllowDuplicateIP, c.P2P.AddrBookStrict = false, true, false
	n.Tuning.apply(c)
	signer := privval.NewFilePV(key("vote", i), c.PrivValidatorKeyFile(), c.PrivValidatorStateFile())
	signer.Save()
	genesis := func() (node.ChecksummedGenesisDoc, error) {
		return node.ChecksummedGenesisDoc{GenesisDoc: n.genesis(), Sha256Checksum: make([]byte, 32)}, nil
	}
	return node.NewNode(ctx, c, signer, &p2p.NodeKey{PrivKey: key("node", i)}, proxy.NewConsensusSyncLocalClientCreator(a),
		genesis, config.DefaultDBProvider, node.DefaultMetricsProvider(c.Instrumentation), log.NewNopLogger())
}

// connect dials this validator's peers as soon as they listen. CometBFT's own dialling would add seconds
// of random waits to every run.
func (v *validator) connect(n *Network, i int) {
	for j, address := range n.Peers {
		if !n.Tuning.dials(i, j, len(n.Peers)) {
			continue
		}
		peer, err := p2p.NewNetAddressString(p2p.IDAddressString(p2p.PubKeyToID(key("node", j).PubKey()), address))
		if err == nil {
			err = patiently(func() error { return v.Switch().DialPeerWithAddress(peer) })
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "validator %d cannot reach %d: %v\n", i, j, err)
		}
	}
}

func (v *validator) serve(conn net.Conn) {
	defer conn.Close()
	for in := gob.NewDecoder(conn); ; {
		var r request
		if in.Decode(&r) != nil {
			return
		}
		if r.Follow {
			v.mu.Lock()
			v.followers = append(v.followers, gob.NewEncoder(conn))
			v.mu.Unlock()
		} else {
			_, _ = v.Mempool().CheckTx(r.Tx, "") // it may be committed already
		}
	}
}

// publish tells followers of a block at the earliest moment: when it is saved and executed, and before
// CometBFT has saved its own state.
func (v *validator) publish(height int64, txs [][]byte, results []ledger.Result) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.followers) == 0 {
		return
	}
	out := news{Results: results}
	for _, tx := range txs {
		out.Hashes = append(out.Hashes, types.Tx(tx).Hash())
	}
	commit := v.BlockStore().LoadSeenCommit(height)
	if commit == nil {
		return
	}
	// What fails to be encoded or sent is missed by the client, which counts its transfers as unanswered.
	out.Header, _ = v.BlockStore().LoadBlockMeta(height).Header.ToProto().Marshal()
	out.Commit, _ = commit.ToProto().Marshal()
	for _, follower := range v.followers {
		_ = follower.Encode(&out)
	}
}
