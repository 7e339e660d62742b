package chain

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Digested is a block on which all of Replay's work that needs no state has been done.
type Digested struct {
	block   *proof.Block
	digests *ledger.Digests
}

// Digest takes a block that has passed Check, and the tips of the one before. Those need not be verified.
func Digest(b *proof.Block, before []ledger.Tip) *Digested {
	d := ledger.NewDigests(b.Header.Version, before)
	for s := range b.Slots {
		for i, bundle := range b.Slots[s].Bundles() {
			d.Add(bundle, &b.Slots[s].Results[i])
		}
	}
	d.End(b.Lapses, b.Header.Position, b.Tips)
	return &Digested{b, d}
}

// ReplayDigested gives what Replay would. The header commits to the results, lapses and tips that were digested, so if execution
// gives that header, the digests are its own.
func (s *State) ReplayDigested(d *Digested) (Committed, error) {
	s.undo()
	if len(d.block.Order) == 0 { // an order changes the books that were digested
		s.accounts.UseDigests(d.digests)
	}
	defer s.accounts.UseDigests(nil)
	done, err := s.replayChecked(d.block)
	if err != nil {
		s.undo() // the open block's hashes may be false
	}
	return done, err
}

// UseCores has checkpoints' chunks copied and hashed through each, which must call do for every number below n, and may do so side by side.
func (s *State) UseCores(each func(n int, do func(int))) { s.each = each }

// fillChunks gives the scan's last chunks their data, out of these balances.
func (s *State) fillChunks(chunks []Chunk, balances [][]int64) {
	chunks = chunks[len(chunks)-len(balances):]
	if s.each == nil {
		for i := range chunks {
			chunks[i].Data = EncodeBalances(balances[i])
			s.scan.unhashed = append(s.scan.unhashed, chunks[i].Data)
		}
		return
	}
	infos, holds := s.scan.manifest.Chunks, s.scan.unhashed
	infos, s.scan.unhashed = infos[len(infos)-len(holds)-len(chunks):], nil
	s.each(len(infos), func(i int) {
		if at := i - len(holds); at < 0 {
			infos[i].Hash = ChunkHash(holds[i])
		} else {
			chunks[at].Data = EncodeBalances(balances[at])
			infos[i].Hash = ChunkHash(chunks[at].Data)
		}
	})
}
