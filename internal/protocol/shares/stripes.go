package shares

import (
	"bytes"
	"errors"
	"hash"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Coding and decoding go stripe by stripe, so that neither holds a thread for much over a millisecond.

// stripe returns how much of each shard is coded at a time.
func (c Code) stripe() int { return leafBytes * ceil(256<<10, leafBytes*c.Needed) }

// A shard's hash is that of its leaves' hashes. Those can be worked out side by side, which is over twice as quick.
const leafBytes, leafTag = 4 << 10, "shard leaf"

// hashLeaves adds the leaves of each piece to its sum. The pieces are equally long.
func hashLeaves(sums []hash.Hash, pieces ...[]byte) {
	leaves := canon.SumMany(func(m *canon.Many) {
		for _, piece := range pieces {
			for leaf := range slices.Chunk(piece, leafBytes) {
				m.Add(leafTag, leaf)
			}
		}
	})
	for i := range leaves {
		sums[i/(len(leaves)/len(pieces))].Write(leaves[i][:])
	}
}

// HashShard returns the hash by which a descriptor names a shard.
func HashShard(data []byte) canon.Hash {
	sum := canon.Stream(shardTag)
	hashLeaves([]hash.Hash{sum}, data)
	return canon.Hash(sum.Sum(nil))
}

// workbench has room for one stripe of every shard.
type workbench struct {
	Code
	rs           reedsolomon.Encoder
	room, pieces [][]byte
	units        [][]byte // see weights
}

func (w *workbench) prepare() (err error) {
	if w.rs == nil {
		w.room, w.pieces = reedsolomon.AllocAligned(w.Shards, w.stripe()), make([][]byte, w.Shards)
		w.rs, err = w.encoder()
	}
	return err
}

// encoding works out a volume's hashes, and one of its shards.
type encoding struct {
	volume *Volume
	data   []byte
	share  Share
	sums   []hash.Hash
	summed int // plain shards, in stepOwn
}

func (e *encoding) step(w *workbench) (done bool, err error) {
	if err := w.prepare(); err != nil {
		return false, err
	}
	size, at := w.shardSize(e.volume), len(e.share.Data)
	for i := range w.pieces {
		if w.pieces[i] = w.room[i][:min(w.stripe(), size-at)]; i < w.Needed {
			clear(w.pieces[i][copy(w.pieces[i], e.data[min(i*size+at, len(e.data)):]):])
		}
	}
	if err := w.rs.Encode(w.pieces); err != nil {
		return false, err
	}
	for len(e.sums) < w.Shards {
		e.sums = append(e.sums, canon.Stream(shardTag))
	}
	hashLeaves(e.sums, w.pieces...)
	if e.share.Data = append(slices.Grow(e.share.Data, size-at), w.pieces[e.share.Index]...); len(e.share.Data) < size {
		return false, nil
	}
	for _, sum := range e.sums {
		e.volume.Hashes = append(e.volume.Hashes, canon.Hash(sum.Sum(nil)))
	}
	return true, w.rehearse()
}

// rehearse decodes a sample of the stripe from parity alone. A flaw that all validators share would pass every other check.
func (w *workbench) rehearse() error {
	const sample = 64
	trial := make([][]byte, w.Shards)
	for i := w.Shards - w.Needed; i < w.Shards; i++ {
		trial[i] = w.pieces[i][:sample]
	}
	if err := w.rs.ReconstructData(trial); err != nil {
		return err
	}
	if !slices.EqualFunc(trial[:w.Needed], w.pieces[:w.Needed], func(a, b []byte) bool { return bytes.Equal(a, b[:sample]) }) {
		return errors.New("the parity does not give the data back")
	}
	return nil
}

// Decode does some of the work that a gathering has left, and reports whether it now has all that was wanted. The keeper
// has no more to do with a gathering that it has handed back, so any goroutine may call this.
func (g *Gathering) Decode() (done bool, err error) { return g.decodeOn(&g.bench) }

func (g *Gathering) decodeOn(w *workbench) (done bool, err error) {
	if g.err != nil || g.has(g.wanted) {
		return true, g.err
	}
	if err := w.prepare(); err != nil {
		return true, err
	}
	size, reconstruct := w.shardSize(g.volume), w.rs.ReconstructData
	if slices.Max(g.wanted) >= w.Needed {
		reconstruct = w.rs.Reconstruct
	}
	end := min(g.decoded+w.stripe(), size)
	for i := range w.pieces {
		if w.pieces[i] = w.room[i][:0]; g.shards[i] != nil {
			w.pieces[i] = g.shards[i][g.decoded:end]
		}
	}
	if err := reconstruct(w.pieces); err != nil {
		return true, err
	}
	for i, piece := range w.pieces {
		if g.shards[i] == nil && (i < w.Needed && g.purpose == forReading || slices.Contains(g.wanted, i)) {
			g.made[i] = append(slices.Grow(g.made[i], size-g.decoded), piece...)
		}
	}
	if g.decoded = end; end < size {
		return false, nil
	}
	for i, shard := range g.made {
		if HashShard(shard) != g.volume.Hashes[i] {
			return true, errors.New("the shards decode to others than the descriptor names")
		}
		g.shards[i] = shard
	}
	return true, nil
}
