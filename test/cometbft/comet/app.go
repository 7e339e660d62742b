package comet

import (
	"bytes"
	"context"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const codeRefused = 1

// app is the ledger as an ABCI application. A transaction is one bundle. Like Tidewater it keeps the
// balances in memory; unlike it, it writes no checkpoints, and would restart by replaying every block.
type app struct {
	abci.BaseApplication
	network canon.Hash
	state   *ledger.State
	// executed is told of each block, which CometBFT has saved by then.
	executed func(height int64, txs [][]byte, results []ledger.Result)

	// pooled has the bundles in the mempool, so that no validator hashes or verifies one twice.
	mu     sync.Mutex
	pooled map[ledger.BundleID]checked
	books  *ledger.Books
}

type checked struct {
	tx     []byte
	bundle *ledger.Bundle
}

func newApp(roster *ledger.Roster) *app {
	state := ledger.NewState(roster, keys.BLS)
	return &app{network: roster.Network, state: state, books: state.Sealed, pooled: map[ledger.BundleID]checked{}}
}

func (a *app) CheckTx(_ context.Context, request *abci.CheckTxRequest) (*abci.CheckTxResponse, error) {
	bundle := new(ledger.Bundle)
	if canon.Decode(request.Tx, bundle) != nil || bundle.Payload == nil || !bundle.Authentic(a.network) {
		return &abci.CheckTxResponse{Code: codeRefused}, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.books.Spent(bundle.ID) {
		return &abci.CheckTxResponse{Code: codeRefused}, nil
	}
	a.pooled[bundle.ID] = checked{request.Tx, bundle}
	return &abci.CheckTxResponse{}, nil
}

// decode returns a transaction's bundle. A malformed one becomes a bundle of no generation, which is skipped.
func (a *app) decode(tx []byte) *ledger.Bundle {
	var id ledger.BundleID
	if size := len(canon.Encode(&id)); len(tx) >= size && canon.Decode(tx[:size], &id) == nil {
		a.mu.Lock()
		known := a.pooled[id]
		delete(a.pooled, id)
		a.mu.Unlock()
		if bytes.Equal(known.tx, tx) {
			return known.bundle
		}
	}
	bundle := new(ledger.Bundle)
	if canon.Decode(tx, bundle) != nil || bundle.Payload == nil {
		return new(ledger.Bundle)
	}
	return bundle
}

func (a *app) FinalizeBlock(_ context.Context, block *abci.FinalizeBlockRequest) (*abci.FinalizeBlockResponse, error) {
	bundles := make([]*ledger.Bundle, len(block.Txs))
	for i, tx := range block.Txs {
		bundles[i] = a.decode(tx)
	}
	ledger.CheckSignatures(a.network, bundles)

	a.state.Begin(block.Time.UnixNano())
	results, response := make([]ledger.Result, len(bundles)), new(abci.FinalizeBlockResponse)
	for i, bundle := range bundles {
		var err error
		if results[i], err = a.state.Apply(bundle); err != nil {
			return nil, err
		}
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{Data: canon.Encode(&results[i])})
	}
	var leaves []canon.Hash
	books, _ := a.state.Finish()
	for _, tip := range books.Tips() {
		leaves = append(leaves, canon.SumOf("tip", &tip))
	}
	root := canon.NewTree(leaves).Root()
	response.AppHash = root[:]
	a.executed(block.Height, block.Txs, results)
	return response, nil
}

func (a *app) Commit(context.Context, *abci.CommitRequest) (*abci.CommitResponse, error) {
	a.state.Commit()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.books = a.state.Sealed
	return &abci.CommitResponse{}, nil
}
