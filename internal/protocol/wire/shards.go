package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BatchOverhead bounds what a batch's encoding holds besides its bundles.
const BatchOverhead = 64 + ledger.MaxNonces*len(ledger.Nonce{})

// Shard is one seat's part of an encoded batch. The leader sends it to that seat, which shows the data to the others.
type Shard struct {
	Data []byte
	// Only the leader's message has the fields below, and a signature on its proposal.
	Whole  uint32       // the length of the encoded batch
	Hashes []canon.Hash // of every seat's data
}

// Code implements canon.Value.
func (s *Shard) Code(c *canon.Codec) {
	canon.Bytes(c, &s.Data, ledger.MaxBatchBytes)
	canon.U32(c, &s.Whole)
	canon.Values(c, &s.Hashes, ledger.MaxCommitteeSize)
}

// HashShard returns what Shard.Hashes holds for some data.
func HashShard(data []byte) canon.Hash { return canon.Sum("shard", data) }

// Cut returns, for each seat, the proposal with that seat's shard in place of its batch.
func (m *Proposal) Cut(seats int) ([]*Proposal, error) {
	whole := canon.Append(make([]byte, 0, m.Batch.Size()+BatchOverhead), m.Batch)
	shards, err := erasure.Cut(whole, seats)
	if err != nil {
		return nil, err
	}
	parts, hashes := make([]*Proposal, seats), make([]canon.Hash, seats)
	for seat, data := range shards {
		hashes[seat] = HashShard(data)
		shard := &Shard{Data: data, Whole: uint32(len(whole)), Hashes: hashes}
		parts[seat] = &Proposal{Statement: m.Statement, Signature: m.Signature, Shard: shard}
	}
	return parts, nil
}

// Rebuild returns the proposal of which m is a part, from its shards by seat. Those that are missing are nil.
// Nothing but the form of the batch is checked.
func (m *Proposal) Rebuild(shards [][]byte) (*Proposal, error) {
	whole, err := erasure.Rebuild(shards, int(m.Shard.Whole))
	if err != nil {
		return nil, err
	}
	rebuilt := &Proposal{Statement: m.Statement, Signature: m.Signature, Batch: new(ledger.Batch)}
	if err := canon.Decode(whole, rebuilt.Batch); err != nil {
		return nil, err
	}
	return rebuilt, nil
}
