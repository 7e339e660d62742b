package shares

import (
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// A library keeps so many volumes' worth of shards, and so many decoded runs, up to one volume's worth.
	// A large block makes both larger, so what the latest reading needed stays whatever its size.
	cachedVolumes, cachedRuns = 3, 8
	// readAhead is how many bytes are gathered at once for one who reads run after run.
	readAhead = 2 << 20
)

// Library reads blocks from shards, and keeps those that it has lately used. It is safe for concurrent use.
type Library struct {
	Code Code
	Disk Disk
	// Roster, unless it is nil, returns the one in force.
	Roster func() *ledger.Roster

	mu     sync.Mutex
	shards []cachedShard // least lately added first
	runs   []cachedRun
	used   bool // since the last call of Age
}

// Age forgets everything, unless the library has been used since the last call.
func (l *Library) Age() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.used {
		l.shards, l.runs = nil, nil
	}
	l.used = false
}

// latest returns a copy of as many of the last items as fit in some bytes, but no fewer than least.
func latest[T any](items []T, least, bytes int, size func(T) int) []T {
	first := len(items)
	for ; first > 0; first-- {
		if bytes -= size(items[first-1]); bytes < 0 && len(items)-first >= least {
			break
		}
	}
	return slices.Clone(items[first:])
}

type cachedShard struct {
	hash canon.Hash
	data []byte
}

type cachedRun struct {
	volume *Volume
	blocks []*proof.Block
	size   int
}

// Block returns a block, or else a gathering that it needs. Once that has been through Keeper.Gather and Decode, call
// Block again with it.
func (l *Library) Block(height uint64, gathered *Gathering) (*proof.Block, *Gathering, error) {
	return l.find(gathered, func(h, _ uint64) bool { return h >= height })
}

// BlockAt is Block for the one that has a position.
func (l *Library) BlockAt(position uint64, gathered *Gathering) (*proof.Block, *Gathering, error) {
	return l.find(gathered, func(_, p uint64) bool { return p >= position })
}

// find returns the first block that reaches far enough, going by its height and its last position.
func (l *Library) find(gathered *Gathering, reaches func(height, position uint64) bool) (*proof.Block, *Gathering, error) {
	within := func(blocks []*proof.Block) *proof.Block {
		i := sort.Search(len(blocks), func(i int) bool { return reaches(blocks[i].Header.Height, blocks[i].Header.Position) })
		if i == len(blocks) || reaches(blocks[i].Header.Height-1, blocks[i].Before()) {
			return nil
		}
		return blocks[i]
	}
	shards, runs := l.take(gathered)
	var v *Volume
	for _, r := range runs {
		if b := within(r.blocks); b != nil {
			return b, nil, nil
		} else if reaches(r.volume.Last, r.volume.Position) && !reaches(r.volume.First()-1, r.volume.Runs[0].Before) {
			v = r.volume
		}
	}
	if v == nil {
		var short *Volume
		if short, v = search(l.Disk, func(v *Volume) bool { return reaches(v.Last, v.Position) }); v == nil {
			return nil, nil, absence(l.Disk.Volumes() == 0 || short != nil && short.Number+1 == l.Disk.Volumes())
		}
	}
	run := sort.Search(len(v.Runs), func(i int) bool { return reaches(v.Runs[i].First-1, v.Runs[i].Before) }) - 1
	if run < 0 {
		return nil, nil, absence(v.Number == 0)
	}
	ahead := 0
	if slices.ContainsFunc(runs, func(r cachedRun) bool { return r.blocks[len(r.blocks)-1].Header.Height+1 == v.Runs[run].First }) {
		ahead = readAhead
	}
	data, needed := l.assemble(shards, v, run, ahead)
	if needed != nil {
		return nil, needed, nil
	}
	decode := canon.DecodeTrusted
	if l.Roster != nil && v.First() <= orderedAt(l.Roster()) { // it may be a bridge's
		decode = canon.Decode
	}
	blocks, err := v.unpack(run, data, decode)
	if err != nil {
		return nil, nil, err
	} else if within(blocks) == nil {
		return nil, nil, catchup.ErrGone
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	runs = append(slices.Clone(l.runs[max(0, len(l.runs)+1-cachedRuns):]), cachedRun{v, blocks, len(data)})
	l.runs = latest(runs, 1, l.Code.volumeBytes(), func(r cachedRun) int { return r.size })
	return within(blocks), nil, nil
}

// absence is the error for a block that no volume was found to have. Within the chain, a descriptor is unreadable or being repaired.
func absence(outsideChain bool) error {
	if outsideChain {
		return catchup.ErrGone
	}
	return catchup.ErrUnread
}

// take adds a gathering's plain shards, and returns what the library has with them. Those lists never change.
func (l *Library) take(g *Gathering) ([]cachedShard, []cachedRun) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used = true; g == nil {
		return l.shards, l.runs
	}
	all := slices.Clone(l.shards)
	for i, hash := range g.volume.Hashes[:l.Code.Needed] {
		if data := g.shards[i]; data != nil {
			all = append(slices.DeleteFunc(all, func(s cachedShard) bool { return s.hash == hash }), cachedShard{hash, data})
		}
	}
	l.shards = latest(all, min(len(g.shards), l.Code.Needed), cachedVolumes*l.Code.volumeBytes(), func(s cachedShard) int { return len(s.data) })
	return all, l.runs
}

// assemble returns a run's bytes, or a gathering of the shards that it lacks for those and for some bytes ahead.
func (l *Library) assemble(shards []cachedShard, v *Volume, run, ahead int) ([]byte, *Gathering) {
	size, from, to := l.Code.shardSize(v), int(v.Runs[run].Offset), int(v.end(run).Offset)
	g := l.Code.gathering(v)
	for i := from / size; i*size < min(to+ahead, int(v.Size)); i++ {
		if at := slices.IndexFunc(shards, func(s cachedShard) bool { return s.hash == v.Hashes[i] }); at >= 0 {
			g.shards[i] = shards[at].data
		} else {
			g.wanted = append(g.wanted, i)
		}
	}
	if g.purpose = forReading; len(g.wanted) > 0 && g.wanted[0]*size < to {
		return nil, g
	}
	data := make([]byte, 0, to-from)
	for i := from / size; i*size < to; i++ {
		data = append(data, g.shards[i][max(from-i*size, 0):min(to-i*size, size)]...)
	}
	return data, nil
}
