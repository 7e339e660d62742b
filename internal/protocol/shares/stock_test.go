package shares

import (
	"bytes"
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// stocked is a fleet that holds a long chain of volumes, which all have the same shards. It runs event by event, so it can be large.
// Round trips are 1 ms within a region and 30 ms between two, links carry 250 Mbit/s, and processors and disks are free.
type stocked struct {
	*fleet
	volumes []*Volume
	shards  [][]byte
	shelves []*stockShelf // by ID
	events  agenda
	heard   func(from, to *member, m wire.Message) // if not nil
	crowd   *crowd                                 // if not nil, processors are not free
}

// stockShelf remembers only which volumes it lacks. It fails the test if it is given a false one.
type stockShelf struct {
	*stocked
	m           *member
	lacks       []bool // nil unless it has been wiped
	alarm, free time.Time
	received    int // shards, true or not
}

func (f *fleet) stock(volumes, shardSize int) *stocked {
	s := &stocked{fleet: f, shards: make([][]byte, f.code.Shards)}
	e, bench := encoding{volume: &Volume{Origin: 1}, data: make([]byte, f.code.Needed*shardSize)}, workbench{Code: f.code}
	e.volume.Size = uint32(len(e.data))
	rand.NewChaCha8([32]byte{}).Read(e.data)
	for done := false; !done; {
		done, _ = e.step(&bench)
		for i := range s.shards {
			s.shards[i] = append(s.shards[i], bench.pieces[i]...)
		}
	}
	for number := range uint64(volumes) {
		v := *e.volume
		if v.Number, v.Last, v.Runs = number, number+1, []Run{{First: number + 1}}; number > 0 {
			v.Previous = s.volumes[number-1].Hash()
		}
		s.volumes = append(s.volumes, &v)
	}
	for _, m := range f.members {
		s.shelves = append(s.shelves, &stockShelf{stocked: s, m: m})
		m.pages = &ProfileDisk{Shelf: s.shelves[m.id], Pages: uint64(volumes), Whole: func(uint64) (*wire.Page, error) { return nil, catchup.ErrGone }}
		m.start(m.Retention)
		m.heldFrom, m.pass.next = 1, f.now.Add(24*time.Hour)
	}
	return s
}

func (h *stockShelf) Volumes() uint64        { return uint64(len(h.volumes)) }
func (h *stockShelf) SetAside(*Volume) error { return catchup.ErrUnread }

func (h *stockShelf) Volume(number uint64) (*Volume, error) {
	if number >= h.Volumes() || h.lacks != nil && h.lacks[number] {
		return nil, catchup.ErrGone
	}
	return h.volumes[number], nil
}

func (h *stockShelf) Share(v *Volume) (Share, error) {
	if _, err := h.Volume(v.Number); err != nil {
		return Share{}, err
	}
	index := h.m.indexOf(v.Number)
	return Share{uint16(index), h.shards[index]}, nil
}

func (h *stockShelf) PutVolume(v *Volume, share Share) error {
	if len(share.Data) == 0 {
		return nil
	} else if index := h.m.indexOf(v.Number); int(share.Index) != index || !bytes.Equal(share.Data, h.shards[index]) || v.Hash() != h.volumes[v.Number].Hash() {
		h.Fatalf("validator %d stores a false share of volume %d", h.m.id, v.Number)
	}
	h.lacks[v.Number] = false
	return nil
}

// empty leaves a member as if it had lost its disk, and had then adopted the fleet's last descriptor.
func (s *stocked) empty(m *member) {
	s.shelves[m.id].lacks = slices.Repeat([]bool{true}, len(s.volumes))
	m.resume(s.volumes[len(s.volumes)-1])
}

// repair runs until some members have all their shares, and returns how long the last took and how many shards the honest received.
func (s *stocked) repair(members []*member, limit time.Duration) (took time.Duration, received int) {
	s.Helper()
	began := s.now
	for i, m := range members {
		s.at(began.Add(4*time.Second*time.Duration(i)/time.Duration(len(members))), func() { s.step(m) })
	}
	for _, m := range members {
		for m.Status().Unchecked > 0 {
			if s.next(); s.now.Sub(began) > limit {
				s.Fatalf("after %v, validator %d has %+v and the events %v", limit, m.id, m.Status(), m.events)
			}
		}
		if slices.Contains(s.shelves[m.id].lacks, true) {
			s.Fatalf("validator %d is complete without all its shares", m.id)
		}
	}
	for _, h := range s.shelves {
		if h.m.tell == nil {
			received += h.received
		}
	}
	return s.now.Sub(began), received
}

func (s *stocked) next() {
	e := heap.Pop(&s.events).(happening)
	s.now = e.at
	e.do()
}

func (s *stocked) step(m *member) {
	var effects Effects
	for more := true; more; more = !m.due.After(s.now) {
		works := !m.due.After(s.now)
		if works {
			m.Work(s.now)
		}
		effects = m.Step(s.now)
		effects.Work = s.crowd.nextSlice(m, works, effects.Work)
		m.due = effects.Work
		for _, e := range effects.Events {
			m.events[e.Kind]++
		}
		for _, e := range effects.Send {
			if leaves := s.crowd.leaves(m, e.Message, s.now); leaves.After(s.now) {
				s.at(leaves, func() { s.send(m, s.members[e.To.ID], e.Message) })
			} else {
				s.send(m, s.members[e.To.ID], e.Message)
			}
		}
	}
	h, next := s.shelves[m.id], slices.MinFunc([]time.Time{effects.Step, effects.Work}, time.Time.Compare)
	if !h.alarm.After(s.now) || next.Before(h.alarm) {
		h.alarm = next
		s.at(next, func() {
			if h.alarm.Equal(next) {
				s.step(m)
			}
		})
	}
}

func (s *stocked) send(from, to *member, m wire.Message) {
	if from.tell != nil {
		m = from.tell(m)
	}
	if _, gossip := m.(*wire.GetClaims); gossip || m == nil {
		return
	} else if s.heard != nil {
		s.heard(from, to, m)
	}
	when, h := s.now.Add(s.delay(from.id, to.id)), s.shelves[to.id]
	if shard, ok := m.(*wire.Shard); ok {
		const link = 250_000_000 / 8
		when = slices.MaxFunc([]time.Time{when, h.free}, time.Time.Compare).Add(atPace(len(shard.Data), link))
		if h.free = when; len(shard.Data) == len(s.shards[0]) {
			h.received++
		}
	}
	s.at(when, func() {
		if request, ok := m.(*wire.GetShard); ok {
			s.crowd.serve(to, func() { s.send(to, from, s.code.Serve(to.store(), request)) })
			return
		}
		to.Receive(s.now, from.id, m)
		s.step(to)
	})
}

func (s *stocked) delay(a, b ledger.ValidatorID) time.Duration {
	if all := s.Network.Roster.Validators; all[a].Region == all[b].Region {
		return time.Millisecond / 2
	}
	return 15 * time.Millisecond
}

func (s *stocked) at(when time.Time, do func()) { heap.Push(&s.events, happening{when, do}) }

type happening struct {
	at time.Time
	do func()
}

type agenda []happening

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(happening)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
