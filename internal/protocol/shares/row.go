package shares

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

// The code is linear, so one parity shard is a weighted sum of the plain ones. That takes one pass over a volume.

// rowBytes is about how much of a volume is added up at a time.
const rowBytes = 4 << 20

// Leopard keeps 32 symbols in 64 bytes: their low halves, and then their high ones.
func symbolAt(i int) int { return i/32*64 + i%32 }

// weights returns the weight of each plain shard in a parity shard. They are what the encoder makes of unit vectors.
func (w *workbench) weights(index int) ([]uint16, error) {
	if w.units == nil {
		if err := w.prepare(); err != nil {
			return nil, err
		}
		units := reedsolomon.AllocAligned(w.Shards, 64*ceil(w.Needed, 32))
		for i := range w.Needed {
			units[i][symbolAt(i)] = 1
		}
		if err := w.rs.Encode(units); err != nil {
			return nil, err
		}
		w.units = units
	}
	weights := make([]uint16, w.Needed)
	for i := range weights {
		weights[i] = uint16(w.units[index][symbolAt(i)]) | uint16(w.units[index][symbolAt(i)+32])<<8
	}
	return weights, nil
}

// stepOwn works out a part of the one shard, and no hashes.
func (e *encoding) stepOwn(w *workbench) (done bool, err error) {
	size := w.shardSize(e.volume)
	e.data = append(e.data, make([]byte, w.Needed*size-len(e.data))...)
	return e.stepFrom(w, func(index int) []byte { return e.data[index*size:][:size] })
}

// stepFrom is stepOwn for one who has the plain shards.
func (e *encoding) stepFrom(w *workbench, plain func(index int) []byte) (done bool, err error) {
	size, index := w.shardSize(e.volume), int(e.share.Index)
	if index < w.Needed {
		e.share.Data = slices.Clone(plain(index))
		return true, nil
	}
	weights, err := w.weights(index)
	if err != nil {
		return false, err
	} else if e.summed == 0 {
		e.share.Data = make([]byte, size)
	}
	for end := min(w.Needed, e.summed+ceil(rowBytes, size)); e.summed < end; e.summed++ {
		if w.Shards > maxMatrix {
			reedsolomon.LowLevel{}.GF16MulSliceXor(weights[e.summed], plain(e.summed), e.share.Data)
		} else {
			reedsolomon.LowLevel{}.GalMulSliceXor(byte(weights[e.summed]), plain(e.summed), e.share.Data)
		}
	}
	return e.summed == w.Needed, nil
}
