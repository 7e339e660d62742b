package shares

import (
	"cmp"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Only a descriptor names the one before it. So a repair asks for them in stretches, or it would wait for a round trip at each volume.

// maxStretch is how many an answer has at most. It ends sooner once it has maxDescriptor bytes.
const maxStretch = 32

func isDescriptor(index int) bool { return index == wire.Descriptor || index == wire.Descriptors }

// stretch is consecutive descriptors, from the newest down.
type stretch []*Volume

// Code implements canon.Value.
func (s *stretch) Code(c *canon.Codec) { canon.List(c, (*[]*Volume)(s), maxStretch, canon.Required) }

// readStretch returns as many as can be read, from one on.
func readStretch(shelf Shelf, v *Volume) stretch {
	s := stretch{v}
	for size := len(canon.Encode(v)); len(s) < maxStretch && size < maxDescriptor && v.Number > 0; {
		below, err := shelf.Volume(v.Number - 1)
		if err != nil || below.Hash() != v.Previous {
			break
		}
		v, s, size = below, append(s, below), size+len(canon.Encode(below))
	}
	return s
}

// decodeStretch returns nil unless an answer is a chain that leads down from a hash.
func decodeStretch(index int, data []byte, want canon.Hash) (s stretch) {
	var into canon.Value = &s
	if index == wire.Descriptor {
		s = stretch{new(Volume)}
		into = s[0]
	}
	if len(data) > 2*maxDescriptor+maxStretch || canon.Decode(data, into) != nil {
		return nil
	}
	for _, v := range s {
		if v.Hash() != want {
			return nil
		}
		want = v.Previous
	}
	return s
}

// descriptorGathering gets a descriptor. Programs of protocol 5 give none below it.
func (e *env) descriptorGathering(number uint64, hash canon.Hash) *Gathering {
	index := wire.Descriptors
	if e.view.Books.Roster.Protocol < ledger.Protocol6 {
		index = wire.Descriptor
	}
	return &Gathering{number: number, descriptor: hash, wanted: []int{index}, shards: map[int][]byte{}}
}

// described returns what a descriptorGathering has brought, which is at least one unless there is an error.
func (g *Gathering) described() (stretch, error) {
	if s := decodeStretch(g.wanted[0], g.shards[g.wanted[0]], g.descriptor); len(s) > 0 {
		return s, nil
	}
	return nil, cmp.Or(g.err, errTooFew)
}
