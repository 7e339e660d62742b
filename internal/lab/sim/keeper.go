package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This is what package node and package store do for coded history.

// shelf is the part of a disk that has coded history. Its writes are durable at once.
type shelf struct {
	volumes       map[uint64]*shares.Volume
	shares        map[uint64]shares.Share
	extras        map[uint64][]shares.Share
	safe, widened uint64
	dropped       map[uint64]bool // heights, until they are fetched again
}

func newShelf() *shelf {
	return &shelf{volumes: map[uint64]*shares.Volume{}, shares: map[uint64]shares.Share{}, extras: map[uint64][]shares.Share{}, dropped: map[uint64]bool{}}
}

func (s *shelf) Volumes() (count uint64) {
	for number := range s.volumes {
		count = max(count, number+1)
	}
	return count
}

func (s *shelf) Volume(number uint64) (*shares.Volume, error) { return held(s.volumes, number) }
func (s *shelf) Share(v *shares.Volume) (shares.Share, error) { return held(s.shares, v.Number) }
func (s *shelf) Safe() uint64                                 { return s.safe }
func (s *shelf) SetSafe(height uint64) error                  { s.safe = height; return nil }
func (s *shelf) Extras(volume uint64) ([]shares.Share, error) { return held(s.extras, volume) }
func (s *shelf) DeleteExtras(volume uint64) error             { delete(s.extras, volume); return nil }
func (s *shelf) Widened() uint64                              { return s.widened }
func (s *shelf) SetWidened(height uint64) error               { s.widened = height; return nil }

func (s *shelf) OldestExtras() (uint64, bool) {
	if len(s.extras) == 0 {
		return 0, false
	}
	return slices.Min(slices.Collect(maps.Keys(s.extras))), true
}

// keepersDisk shows the referee what is put and dropped.
type keepersDisk struct {
	*disk
	m *machine
}

func (d keepersDisk) PutVolume(v *shares.Volume, share shares.Share) error {
	d.volumes[v.Number], d.shares[v.Number] = v, share
	d.m.w.coding.sawPut(d.m, v, share)
	return nil
}

func (d keepersDisk) PutExtras(volume uint64, extras []shares.Share) error {
	d.extras[volume] = extras
	d.m.w.coding.sawExtras(d.m, volume)
	return nil
}

func (d keepersDisk) SetAside(v *shares.Volume) error {
	delete(d.volumes, v.Number)
	delete(d.shares, v.Number)
	return nil
}

func (d keepersDisk) Drop(span catchup.Span) error {
	d.m.w.coding.sawDrop(d.m, span)
	maps.DeleteFunc(d.blocks, func(height uint64, _ *proof.Block) bool {
		d.dropped[height] = span.First <= height && height <= span.Last
		return d.dropped[height]
	})
	return nil
}

// keeping is a process's part of coded history.
type keeping struct {
	keeper  *shares.Keeper // nil unless the world codes its history
	library *shares.Library
	workAt  time.Time
	readers map[*shares.Gathering]func()
	feeding bool // a follower waits for shards
}

func (m *machine) view() shares.View {
	head := m.w.referee.log[m.height]
	view := shares.View{Height: m.height, Books: head.Books}
	if head.Block != nil {
		view.Time = head.Block.Header.Time
	}
	if m.up() {
		view.Current, view.Neighbours = m.core.Status().Current, m.process.neighbours
	}
	return view
}

// replicaConfig starts the keeper, if there is to be one.
func (m *machine) replicaConfig() catchup.Config {
	if m.w.coding == nil {
		m.options.Config = m.config
		return m.options
	}
	config := shares.Config{Self: m.id, Identity: m.config.Identity, Timing: m.config.Timing, LeastVouched: 1}
	config.Retention = catchup.Retention{Keep: m.w.coding.keep, Whole: m == m.w.coding.whole}
	m.w.fill(config.Seed[:])
	disk := keepersDisk{m.disk, m}
	m.keeper, m.library = shares.New(m.now(), config, disk, m.view()), &shares.Library{Code: m.w.coding.Code, Disk: disk}
	m.readers = map[*shares.Gathering]func(){}
	return catchup.Config{Config: m.config, Retention: config.Retention, Coded: m.keeper.Status}
}

// stepKeeper returns the earlier of its own deadline and the replica's.
func (m *machine) stepKeeper(deadline time.Time) time.Time {
	if m.keeper == nil {
		return deadline
	}
	now := m.now()
	m.keeper.See(now, m.view())
	stalled := m.w.coding.stalled[m]
	if !stalled && !now.Before(m.workAt) {
		m.keeper.Work(now)
	}
	effects := m.keeper.Step(now)
	for _, e := range effects.Send {
		m.send(e)
	}
	for _, e := range effects.Events {
		m.w.note(m.host, e.Kind, e.Detail)
	}
	for _, g := range effects.Gathered {
		m.readers[g]()
		delete(m.readers, g)
		m.process.stir()
	}
	if m.workAt = effects.Work; stalled {
		m.workAt = now.Add(beat)
	}
	for _, at := range []time.Time{effects.Step, m.workAt} {
		if deadline.IsZero() || at.Before(deadline) {
			deadline = at
		}
	}
	return deadline
}

// hearAsKeeper reports whether a message was about coded history.
func (m *machine) hearAsKeeper(from wire.Peer, message wire.Message) bool {
	if m.keeper == nil || from.Role != wire.Validator {
		return false
	} else if request, ok := message.(*wire.GetShard); ok {
		m.send(wire.Envelope{To: from, Message: m.library.Code.Serve(m.library.Disk, request)})
		return true
	} else if shares.Takes(message) {
		m.keeper.Receive(m.now(), ledger.ValidatorID(from.ID), message)
	}
	return shares.Takes(message)
}

// gathered is a disk with some blocks that have been read from shares.
type gathered struct {
	*disk
	more map[uint64]*proof.Block
}

func (d gathered) Block(height uint64) (*proof.Block, error) {
	if b := d.more[height]; b != nil {
		return b, nil
	}
	return d.disk.Block(height)
}

// withBlocks calls use once it has read what it can of a span. That is at once, unless shards must be gathered.
func (m *machine) withBlocks(span catchup.Span, use func(gathered)) {
	d := gathered{disk: m.disk}
	if m.keeper == nil {
		use(d)
		return
	}
	d.more = map[uint64]*proof.Block{}
	var read func(uint64, *shares.Gathering)
	read = func(height uint64, g *shares.Gathering) {
		for ; height <= min(span.Last, m.height); height, g = height+1, nil {
			if m.disk.blocks[height] != nil {
				continue
			}
			b, needed, err := m.library.Block(height, g)
			if err != nil {
				break
			} else if needed != nil {
				m.gather(needed, func() { read(height, needed) }, func() { use(d) })
				return
			}
			if !bytes.Equal(canon.Encode(canon.Func(b.CodeCanonical)), canon.Encode(canon.Func(m.w.referee.log[height].Block.CodeCanonical))) {
				m.w.fail("%s read another block %d from shares", m.name, height)
			}
			d.more[height] = b
			m.w.result.Events["block read from shares"]++
		}
		use(d)
	}
	read(span.First, nil)
}

func (m *machine) gather(g *shares.Gathering, succeed, fail func()) {
	m.keeper.Gather(g)
	m.process.stir()
	m.readers[g] = func() {
		done, err := g.Decode()
		for ; !done; done, err = g.Decode() {
		}
		if err != nil {
			fail()
		} else {
			succeed()
		}
	}
}

// blocksOf returns the blocks that a request may have read from shares.
func (m *machine) blocksOf(from wire.Peer, message wire.Message) catchup.Span {
	switch request := message.(type) {
	case *wire.GetBlocks:
		if from.Role != wire.Validator || catchup.Backfills(request) {
			return catchup.Span{First: request.From, Last: request.From + uint64(min(request.Count, wire.MaxBlocks)) - 1}
		}
	case *wire.GetUpdates:
		return catchup.Span{First: request.From, Last: request.From + uint64(min(request.Count, wire.MaxBlocks)) - 1}
	}
	return catchup.Span{First: 1}
}
