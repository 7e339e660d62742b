package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// BatchOverhead bounds what a batch's encoding holds besides its bundles.
const BatchOverhead = 80 + ledger.MaxNonces*len(ledger.Nonce{})

// Fragment is one seat's part of an encoded batch. The leader sends it to that seat, which shows the data to the others.
type Fragment struct {
	Data []byte
	// Only the leader's message has the fields below, and a signature on its proposal.
	Whole  uint32       // the length of the encoded batch
	Hashes []canon.Hash // of every seat's data
}

// Code implements canon.Value.
func (s *Fragment) Code(c *canon.Codec) {
	canon.Bytes(c, &s.Data, ledger.WideScale*ledger.MaxBatchBytes)
	canon.U32(c, &s.Whole)
	canon.Values(c, &s.Hashes, ledger.MaxCommitteeSize)
}

// HashFragment returns what Fragment.Hashes holds for some data.
func HashFragment(data []byte) canon.Hash { return canon.Sum("fragment", data) }
