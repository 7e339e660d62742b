package shares

import (
	"bytes"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fleet is keepers without validators, in simulated time. One sealer gives them all its blocks.
type fleet struct {
	testing.TB
	*testnet.Sealer
	code    Code
	now     time.Time
	members []*member // by ID
	traffic *testnet.Traffic
	sent    map[string]int // messages, by name
	bytes   map[string]int

	leastVouched int // for members that start
	overheard    func(from, to *member, m wire.Message) (taken bool)
}

type member struct {
	*Keeper
	f       *fleet
	id      ledger.ValidatorID
	volumes map[uint64]*Volume
	shares  map[uint64]Share
	marked  uint64
	annex
	gone   catchup.Span // whole blocks
	lost   catchup.Span // likewise, and above those
	told   uint64       // the safe height, as of the last slice of work
	early  int          // drops beyond that
	down   bool
	pages  *ProfileDisk                    // if it keeps profiles
	fails  func(volume uint64) bool        // whether a read does
	tell   func(wire.Message) wire.Message // if it lies
	due    time.Time
	events map[string]int
}

func newFleet(t testing.TB, committees, size int) *fleet {
	return fleetOf(t, testnet.Shape{Committees: committees, Size: size, EpochRounds: 10, Protocol: ledger.LatestProtocol})
}

func fleetOf(t testing.TB, shape testnet.Shape) *fleet {
	f := &fleet{TB: t, now: testnet.Start, sent: map[string]int{}, bytes: map[string]int{}}
	shape.Regions, shape.Edit = 4, func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }
	f.Sealer = testnet.New(shape).Sealer()
	f.code, _ = CodeOf(f.Network.Genesis)
	f.traffic = f.Traffic(1)
	for _, id := range f.Network.Roster.Fleet {
		f.members = append(f.members, &member{f: f, id: id, volumes: map[uint64]*Volume{}, shares: map[uint64]Share{}})
		f.members[id].start(catchup.Retention{Keep: time.Millisecond})
	}
	return f
}

func (m *member) start(retention catchup.Retention) {
	config := Config{Self: m.id, Identity: m.f.Network.Identities[m.id], Timing: validator.DefaultTiming(ledger.DefaultRound), Retention: retention}
	config.LeastVouched = m.f.leastVouched
	config.Seed = canon.Sum("seed", config.Identity[:], []byte(m.f.now.String()))
	m.Keeper, m.events, m.down = New(m.f.now, config, m.store(), m.sees()), map[string]int{}, false
}

func (m *member) store() Disk {
	if m.pages != nil {
		return *m.pages
	}
	return m
}

// wipe leaves it as if it had just restored a checkpoint.
func (m *member) wipe() {
	m.gone = catchup.Span{First: 1, Last: m.Status().Safe}
	m.volumes, m.shares, m.marked, m.annex = map[uint64]*Volume{}, map[uint64]Share{}, 0, annex{refuses: m.refuses}
	m.start(m.Retention)
}

func (m *member) sees() View {
	head, n := m.f.State.Head().Header, len(m.f.Network.Identities)
	view := View{Height: head.Height, Time: head.Time, Books: m.f.State.Books(), Current: true}
	for id, size := 0, int(m.f.Network.Genesis.Params.CommitteeSize); id < n; id++ {
		if (id/size == int(m.id)/size) != (id%size == int(m.id)%size) {
			view.Neighbours = append(view.Neighbours, ledger.ValidatorID(id))
		}
	}
	return view
}

func (m *member) Block(height uint64) (*proof.Block, error) {
	if height <= m.gone.Last || m.lost.First <= height && height <= m.lost.Last {
		return nil, catchup.ErrGone
	}
	return m.f.Block(height)
}

func (m *member) Holes() []catchup.Span {
	if m.lost.Last > 0 && m.lost.First <= m.gone.Last+1 {
		return []catchup.Span{{First: 1, Last: max(m.gone.Last, m.lost.Last)}}
	}
	return slices.DeleteFunc([]catchup.Span{m.gone, m.lost}, func(hole catchup.Span) bool { return hole.Last == 0 })
}

func (m *member) Checkpoints() []catchup.Span {
	return []catchup.Span{{First: m.f.State.Height(), Last: m.f.State.Height()}}
}

func (m *member) Volumes() (count uint64) {
	for number := range m.volumes {
		count = max(count, number+1)
	}
	return count
}

func (m *member) Volume(number uint64) (*Volume, error) {
	if m.fails != nil && m.fails(number) {
		return nil, syscall.EIO
	} else if m.volumes[number] == nil {
		return nil, catchup.ErrGone
	}
	return m.volumes[number], nil
}

func (m *member) Share(v *Volume) (Share, error) {
	share, ok := m.shares[v.Number]
	if m.fails != nil && m.fails(v.Number) {
		return Share{}, syscall.EIO
	} else if !ok {
		return Share{}, catchup.ErrGone
	}
	return share, nil
}

func (m *member) SetAside(v *Volume) error {
	delete(m.volumes, v.Number)
	delete(m.shares, v.Number)
	return nil
}

func (m *member) PutVolume(v *Volume, share Share) error {
	m.volumes[v.Number], m.shares[v.Number] = v, share
	return nil
}

type annex struct {
	extras  map[uint64][]Share
	widened uint64
	refuses bool // to store any
}

func (a *annex) Extras(volume uint64) ([]Share, error) {
	if a.extras[volume] == nil {
		return nil, catchup.ErrGone
	}
	return a.extras[volume], nil
}

func (a *annex) PutExtras(volume uint64, extras []Share) error {
	if a.refuses {
		return syscall.ENOSPC
	} else if a.extras == nil {
		a.extras = map[uint64][]Share{}
	}
	a.extras[volume] = extras
	return nil
}

func (a *annex) OldestExtras() (uint64, bool) {
	if len(a.extras) == 0 {
		return 0, false
	}
	return slices.Min(slices.Collect(maps.Keys(a.extras))), true
}

func (a *annex) DeleteExtras(volume uint64) error { delete(a.extras, volume); return nil }
func (a *annex) Widened() uint64                  { return a.widened }
func (a *annex) SetWidened(height uint64) error   { a.widened = height; return nil }

func (m *member) Safe() uint64                { return m.marked }
func (m *member) SetSafe(height uint64) error { m.marked = height; return nil }

func (m *member) Drop(span catchup.Span) error {
	if span.Last > m.told {
		m.early++
	}
	if span.First <= m.gone.Last+1 {
		m.gone = catchup.Span{First: 1, Last: max(m.gone.Last, span.Last)}
	}
	return nil
}

// run seals a block in every round. A message takes 50 ms.
func (f *fleet) run(length time.Duration) {
	for end := f.now.Add(length); f.now.Before(end); f.now = f.now.Add(ledger.DefaultRound) {
		if f.now.Sub(time.Unix(0, f.State.Head().Header.Time)) >= f.Network.Genesis.Params.Round {
			f.Seal(f.traffic.Mixed(1, 8)...)
		}
		f.exchange()
	}
}

func (f *fleet) exchange() {
	var deliveries []func()
	for _, m := range f.members {
		if m.down {
			continue
		}
		m.See(f.now, m.sees())
		for more := true; more; more = !m.due.After(f.now) {
			if !m.due.After(f.now) {
				m.Work(f.now)
			}
			effects := m.Step(f.now)
			m.due, m.told = effects.Work, m.Status().Safe
			for _, e := range effects.Events {
				m.events[e.Kind]++
			}
			for _, e := range effects.Send {
				deliveries = append(deliveries, func() { f.deliver(m, f.members[e.To.ID], e.Message) })
			}
		}
	}
	for _, deliver := range deliveries {
		deliver()
	}
}

func (f *fleet) deliver(from, to *member, m wire.Message) {
	if from.tell != nil {
		m = from.tell(m)
	}
	if m == nil || to.down || f.overheard != nil && f.overheard(from, to, m) {
		return
	}
	f.sent[wire.Name(m)]++
	f.bytes[wire.Name(m)] += len(wire.Append(nil, m))
	if request, ok := m.(*wire.GetShard); ok {
		f.deliver(to, from, f.code.Serve(to.store(), request))
	} else {
		to.Receive(f.now, from.id, m)
	}
}

// read returns a block as a member serves it from shares, or nil.
func (f *fleet) read(m *member, find func(*Gathering) (*proof.Block, *Gathering, error)) *proof.Block {
	b, g, _ := find(nil)
	if g == nil {
		return b
	}
	for m.Gather(g); !g.ended; f.now = f.now.Add(ledger.DefaultRound) {
		f.exchange()
	}
	done, err := g.Decode()
	for ; !done; done, err = g.Decode() {
	}
	if err == nil {
		b, _, _ = find(g)
	}
	return b
}

// readsAll reports whether a member gives every block up to a height, by that and by its last position. None may be false.
func (f *fleet) readsAll(m *member, last uint64) bool {
	library := &Library{Code: f.code, Disk: m}
	for _, want := range f.Blocks[:last] {
		got := f.read(m, func(g *Gathering) (*proof.Block, *Gathering, error) { return library.Block(want.Header.Height, g) })
		if got != nil && want.Before() < want.Header.Position {
			got = f.read(m, func(g *Gathering) (*proof.Block, *Gathering, error) { return library.BlockAt(want.Header.Position, g) })
		}
		if got == nil {
			return false
		} else if !bytes.Equal(canon.Encode(got), canon.Encode(want)) {
			f.Fatalf("block %d came back otherwise", want.Header.Height)
		}
	}
	return true
}

// byShard lists the members in the order of their shards of volume 0, so that the first few are twins.
func (f *fleet) byShard() []*member {
	return slices.SortedStableFunc(slices.Values(f.members), func(a, b *member) int { return a.indexOf(0) - b.indexOf(0) })
}

func (m *member) holdsAll(before map[uint64]Share) bool {
	now := maps.Clone(m.shares)
	maps.DeleteFunc(now, func(number uint64, _ Share) bool { return before[number].Data == nil })
	return maps.EqualFunc(now, before, func(a, b Share) bool { return a.Index == b.Index && bytes.Equal(a.Data, b.Data) })
}

func falseShards(m wire.Message) wire.Message {
	if shard, ok := m.(*wire.Shard); ok {
		return &wire.Shard{Request: shard.Request, Data: make([]byte, len(shard.Data)+1)}
	}
	return m
}

func noShards(m wire.Message) wire.Message {
	if _, ok := m.(*wire.Shard); ok {
		return nil
	}
	return m
}
