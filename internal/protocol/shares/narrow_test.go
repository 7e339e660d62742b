package shares

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// narrowLink brings one keeper its shards. The senders share it equally, and each sends its answers in order.
type narrowLink struct {
	pace     int                        // bytes a second
	slow     map[ledger.ValidatorID]int // those who send at most so many
	queues   map[ledger.ValidatorID][]*wire.Shard
	sent     map[ledger.ValidatorID]int // of the first in each queue
	arrived  map[ledger.ValidatorID]uint64
	shard    []byte
	requests int
}

const largeShard = 2 << 20

func newNarrowLink(megabits int) *narrowLink {
	return &narrowLink{
		pace: megabits * 1e6 / 8, slow: map[ledger.ValidatorID]int{}, queues: map[ledger.ValidatorID][]*wire.Shard{},
		sent: map[ledger.ValidatorID]int{}, arrived: map[ledger.ValidatorID]uint64{}, shard: make([]byte, largeShard),
	}
}

// gather fetches a shard of each of some volumes, all at once, and returns how long that took.
func (l *narrowLink) gather(f *fleet, volumes uint64) time.Duration {
	const tick = 10 * time.Millisecond
	m, began := f.members[0], f.now
	m.Arrived, m.view.Current = func(id ledger.ValidatorID) uint64 { return l.arrived[id] }, false
	var all []*Gathering
	for number := range volumes {
		v := &Volume{Number: number, Size: uint32(f.code.Needed * largeShard)}
		for range f.code.Shards {
			v.Hashes = append(v.Hashes, HashShard(l.shard))
		}
		all = append(all, f.code.gathering(v, (m.indexOf(number)+1)%f.code.Shards))
		m.Gather(all[number])
	}
	for ; len(m.gatherings) > 0; f.now = f.now.Add(tick) {
		for _, e := range m.Step(f.now).Send {
			to := ledger.ValidatorID(e.To.ID)
			l.queues[to] = append(l.queues[to], &wire.Shard{Request: e.Message.(*wire.GetShard).Request, Data: l.shard})
			l.requests++
		}
		m.Work(f.now)
		l.carry(m, tick)
	}
	if slices.ContainsFunc(all, func(g *Gathering) bool { return g.err != nil }) {
		f.Errorf("a gathering has failed, after %d requests", l.requests)
	}
	return f.now.Sub(began)
}

func (l *narrowLink) carry(to *member, length time.Duration) {
	senders := len(l.queues)
	for from, queue := range l.queues {
		pace := l.pace / senders
		if most, slow := l.slow[from]; slow {
			pace = min(pace, most)
		}
		bytes := pace / int(time.Second/length)
		l.arrived[from] += uint64(bytes)
		if l.sent[from] += bytes; l.sent[from] < largeShard {
			continue
		}
		to.Receive(to.f.now, from, queue[0])
		if l.sent[from], l.queues[from] = 0, queue[1:]; len(queue) == 1 {
			delete(l.queues, from)
		}
	}
}

func TestANarrowLinkBringsEachShardOnce(t *testing.T) {
	const volumes = 8
	for _, megabits := range []int{4, 20, 100} {
		l := newNarrowLink(megabits)
		if took, least := l.gather(newFleet(t, 4, 4), volumes), atPace(volumes*largeShard, l.pace); l.requests != volumes || took > least*5/4 {
			t.Errorf("at %d Mbit/s, %d shards took %d requests and %v, where the link needs %v", megabits, volumes, l.requests, took, least)
		}
	}
}

func TestSourcesThatTrickleArePassedOver(t *testing.T) {
	for _, pace := range []int{0, 1 << 10, minPace / 2} {
		l := newNarrowLink(100)
		for _, id := range []ledger.ValidatorID{1, 2, 3, 4, 8} { // neighbours, who are asked first
			l.slow[id] = pace
		}
		f := newFleet(t, 4, 4)
		each := 2 * (4*f.members[0].Timing.Seal + atPace(largeShard, 4<<20)) // half the pace earns half of the time that it takes
		if took := l.gather(f, 8); took > 5*each {
			t.Errorf("with five that send %d bytes a second, it took %v", pace, took)
		}
	}
}

func TestALibraryKeepsFewBytesAndNoneForLong(t *testing.T) {
	f := newFleet(t, 4, 4)
	l, data := &Library{Code: f.code, Disk: f.members[0]}, make([]byte, f.code.volumeBytes())
	for i := range 8 {
		v := &Volume{}
		v.Hashes = append(v.Hashes, HashShard(data[:i+1]), HashShard(data[:i+100]))
		g := f.code.gathering(v, 0)
		g.shards[0] = data
		l.take(g)
	}
	if len(l.shards) != cachedVolumes {
		t.Errorf("it keeps %d shards that are each as large as a volume", len(l.shards))
	}
	f.members[0].start(catchup.Retention{})
	f.run(settling)
	f.read(f.members[0], func(g *Gathering) (*proof.Block, *Gathering, error) { return l.Block(1, g) })
	if l.Age(); len(l.runs) == 0 {
		t.Error("it forgets what has just been used")
	}
	if l.Age(); len(l.runs)+len(l.shards) > 0 {
		t.Error("it keeps what nobody uses")
	}
}
