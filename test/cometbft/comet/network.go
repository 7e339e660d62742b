// Package comet runs Tidewater's ledger on CometBFT: the same bundles, signature checks and execution,
// with each validator a process that has its own sockets and files.
package comet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

const chainID = "ledger"

// Network is all that validators and clients need to know. Its keys are derived, and not secret.
type Network struct {
	Processors, Accounts int
	Apart                bool // each processor checks every commit itself, and keeps an index of its keys
	Tuning               Tuning
	Founded              time.Time
	// Peers and Doors have, for each validator, the addresses for other validators and for clients.
	Peers, Doors []string

	children []*exec.Cmd
}

func (n *Network) ledger() *testnet.Network {
	return testnet.New(testnet.Shape{Processors: n.Processors, Accounts: uint32(n.Accounts / n.Processors), OpeningBalance: 100_000})
}

func key(use string, validator int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, use, validator))
}

func (n *Network) genesis() *types.GenesisDoc {
	g := &types.GenesisDoc{ChainID: chainID, GenesisTime: n.Founded, InitialHeight: 1, ConsensusParams: types.DefaultConsensusParams()}
	if !n.Tuning.Stock {
		g.ConsensusParams.Block.MaxBytes = n.Tuning.BlockMiB << 20
	}
	for i := range n.Peers {
		public := key("vote", i).PubKey()
		g.Validators = append(g.Validators, types.GenesisValidator{Address: public.Address(), PubKey: public, Power: 1})
	}
	return g
}

// Start runs this program once for each validator, with the arguments "validator", dir and its number.
// Call Stop even if it fails.
func (n *Network) Start(dir string, validators int) error {
	addresses, err := devnet.ClaimPorts(devnet.Dir(dir), 2*validators)
	if err != nil {
		return err
	}
	n.Peers, n.Doors, n.Founded = addresses[:validators], addresses[validators:], time.Now().UTC()
	description, err := json.Marshal(n)
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, "network.json"), description, 0o644)); err != nil {
		return err
	}
	for i := range validators {
		child := exec.Command(program, "validator", dir, fmt.Sprint(i))
		child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", n.Tuning.Threads), fmt.Sprint("GOGC=", n.Tuning.GC))
		child.Stderr, child.SysProcAttr = os.Stderr, devnet.DieWithParent()
		if err := child.Start(); err != nil {
			return err
		}
		n.children = append(n.children, child)
	}
	return nil
}

// Stop kills the validators.
func (n *Network) Stop() {
	for _, child := range n.children {
		_ = child.Process.Kill() // it may have ended by itself
	}
	for _, child := range n.children {
		_ = child.Wait()
	}
}
