package comet

import (
	"bytes"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheAppChecksAndExecutes(t *testing.T) {
	secrets := (&Network{Processors: 2, Accounts: 10}).ledger()
	a, w := newApp(secrets.Roster), secrets.Writer(0, 1)
	genuine := w.Bundle(testnet.Transfer(1, "0:1", "1:2", 5))
	forged := *genuine
	forged.Signature[0]++
	txs := [][]byte{canon.Encode(w.Swap), canon.Encode(&forged), []byte("rubbish"), canon.Encode(genuine), canon.Encode(genuine)}
	for i, want := range []uint32{0, codeRefused, codeRefused, 0} {
		if response, err := a.CheckTx(t.Context(), &abci.CheckTxRequest{Tx: txs[i]}); err != nil || response.Code != want {
			t.Errorf("checking transaction %d: %v, %v", i, response, err)
		}
	}
	var results []ledger.Result
	a.executed = func(_ int64, _ [][]byte, r []ledger.Result) { results = r }
	if _, err := a.FinalizeBlock(t.Context(), &abci.FinalizeBlockRequest{Txs: txs}); err != nil {
		t.Fatal(err)
	}
	for i, want := range []ledger.Skip{ledger.NotSkipped, ledger.Forged, ledger.Stale, ledger.NotSkipped, ledger.Repeated} {
		if results[i].Skip != want {
			t.Errorf("transaction %d was %v, not %v", i, results[i].Skip, want)
		}
	}
	if paid := a.state.Balances[ledger.ProcessorID(1).Book()][2]; paid != 100_005 {
		t.Errorf("the payee has %d", paid)
	}
}

func TestTheClientBelievesOnlyAQuorum(t *testing.T) {
	n, c := &Network{Peers: make([]string, 4), Tuning: Tuning{Stock: true}}, new(Client)
	c.schedule(n.genesis().Validators)
	hashes := [][]byte{tmhash.Sum([]byte("a bundle"))}
	header := types.Header{
		ChainID: chainID, Height: 1, DataHash: merkle.HashFromByteSlices(hashes), ValidatorsHash: c.validators.Hash(),
		ProposerAddress: c.validators.GetProposer().Address,
	}
	header.Version.Block = 11
	signedBy := func(signers int) []byte {
		commit := &types.Commit{Height: 1, BlockID: types.BlockID{Hash: header.Hash()}}
		commit.Signatures = []types.CommitSig{types.NewCommitSigAbsent(), types.NewCommitSigAbsent(), types.NewCommitSigAbsent(), types.NewCommitSigAbsent()}
		for i := range signers {
			seat, v := c.validators.GetByAddress(key("vote", i).PubKey().Address())
			commit.Signatures[seat] = types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: v.Address, Timestamp: time.Now()}
			commit.Signatures[seat].Signature, _ = key("vote", i).Sign(commit.VoteSignBytes(chainID, seat))
		}
		encoded, _ := commit.ToProto().Marshal()
		return encoded
	}
	results := make([]ledger.Result, 1)
	if err := c.verify(header.ToProto(), &news{Commit: signedBy(3), Hashes: hashes, Results: results}); err != nil {
		t.Errorf("true news: %v", err)
	}
	if c.verify(header.ToProto(), &news{Commit: signedBy(2), Hashes: hashes, Results: results}) == nil {
		t.Error("two of four were enough")
	}
	if c.verify(header.ToProto(), &news{Commit: signedBy(3), Hashes: [][]byte{bytes.Repeat([]byte{1}, 32)}, Results: results}) == nil {
		t.Error("another transaction was believed")
	}
}
