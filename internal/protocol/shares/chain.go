package shares

import (
	"github.com/tidewater-ledger/tidewater/canon"
)

// maxRecent is how many of the last volumes a keeper can compare claims with.
const maxRecent = 4096

// chain is the end of the chain of volumes that a keeper goes by.
type chain struct {
	origin uint64    // the first height that is ever coded; zero until known
	last   *Volume   // nil until there is one
	untied bool      // last is from the disk, and has yet to be compared with the log
	recent []summary // consecutive, and ending with last
}

type summary struct {
	number, last uint64
	time         int64
	hash         canon.Hash
}

func summarize(v *Volume) summary { return summary{v.Number, v.Last, v.Time, v.Hash()} }

func (c *chain) count() uint64 {
	if c.last == nil {
		return 0
	}
	return c.last.Number + 1
}

// recalled returns the last of so many volumes, if it is recent.
func (c *chain) recalled(volumes uint64) *summary {
	if volumes > c.count() || c.count()-volumes >= uint64(len(c.recent)) {
		return nil
	}
	return &c.recent[volumes-1-c.recent[0].number]
}

// frontier returns the first height that is in no volume on this disk. It is 1 while the origin is unknown.
func (c *chain) frontier() uint64 {
	if c.last != nil {
		return c.last.Last + 1
	}
	return max(c.origin, 1)
}

// extend adds the volume that follows the last.
func (c *chain) extend(v *Volume) {
	c.last, c.recent = v, append(c.recent[max(0, len(c.recent)+1-maxRecent):], summarize(v))
}
