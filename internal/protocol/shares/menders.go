package shares

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Decoding one shard takes a whole volume, and then gives any other for nearly nothing. When many disks are lost together, dozens of
// validators would decode the same volume. So all who find no twin ask that volume's menders, in one order, and the first sound one
// decodes it for them all. The descriptor names every shard, so a mender is trusted no more than a twin.

const (
	// After so many menders have failed it, a validator decodes for itself. Under a code that needs fewer than leastMended shards, it always does.
	menders, leastMended = 12, 8
	// A mender has maxMendingBytes of volumes in memory, or maxMendings that are larger. It keeps each for mendingLife after its last
	// use, since validators that have lost their disks together come to one volume minutes apart.
	maxMendingBytes, maxMendings, mendingLife = 80 << 20, 6, 5 * time.Minute
	// One that was used within mendingHold does not make way for another, which goes to the next mender instead. Otherwise a mender
	// that is first for a few volumes too many would fetch each again for nearly every asker, while others had room.
	mendingHold = time.Minute
	// In bytes of volumes a second, it takes on mendPace in all and a quarter of that for one asker. Either may be mendBurst ahead.
	mendPace, mendBurst = 4 << 20, 30 * time.Second
	// maxErrands is how many of one asker's requests may wait.
	maxErrands = 8
)

// mendersOf lists a volume's menders in order. Programs of protocol 5 could not decode the request.
func (e *env) mendersOf(volume uint64) []ledger.ValidatorID {
	if e.code.Needed < leastMended || e.view.Books.Roster.Protocol < ledger.Protocol6 {
		return nil
	}
	return draw(canon.Sum("menders", binary.BigEndian.AppendUint64(nil, e.series|volume)), e.places, menders)
}

// mendersConfirm is false before protocol 7, whose programs could not decode a wire.Mending.
func (e *env) mendersConfirm() bool { return e.view.Books.Roster.Protocol >= ledger.Protocol7 }

// mender decodes volumes for others. It may always decline, since they can do that themselves.
type mender struct {
	*env
	gatherer *gatherer
	errands  []errand // that have not been looked at
	waiting  map[ledger.ValidatorID]int
	mendings []*mending
	bench    workbench

	repaired time.Time // its own last share

	paidUntil time.Time
	paidBy    map[ledger.ValidatorID]time.Time
}

type errand struct {
	wire.GetShard
	from ledger.ValidatorID
}

// mending is a volume that is decoded for others.
type mending struct {
	*Gathering
	errands []errand
	making  *encoding            // the shard of the first of those, once begun
	served  []ledger.ValidatorID // each gets one shard
	used    time.Time
}

func newMender(e *env, g *gatherer) mender {
	return mender{env: e, gatherer: g, bench: workbench{Code: e.code}, waiting: map[ledger.ValidatorID]int{}, paidBy: map[ledger.ValidatorID]time.Time{}}
}

func (m *mender) receiveErrand(now time.Time, from ledger.ValidatorID, ask *wire.GetMended) {
	if ask.Volume&ofProfiles != m.series {
		return
	}
	if m.waiting[from]++; m.waiting[from] > maxErrands {
		m.reply(errand{ask.GetShard, from}, nil)
		return
	}
	m.errands = append(m.errands, errand{ask.GetShard, from})
	m.workAt(now)
	if m.mendersConfirm() {
		m.send(from, &wire.Mending{Request: ask.Request})
	}
}

func (m *mender) reply(e errand, data []byte) {
	if m.waiting[e.from]--; m.waiting[e.from] == 0 {
		delete(m.waiting, e.from)
	}
	if data == nil {
		m.mendCounts.Declined++
	} else {
		m.mendCounts.Given++
	}
	m.send(e.from, &wire.Shard{Request: e.Request, Data: data})
}

// admit looks at one errand. It takes only a validator's request for its own share, and only once. One that has lately been under
// repair still declines, since the menders after it have decoded those volumes.
func (m *mender) admit(now time.Time, complete bool) bool {
	if len(m.errands) == 0 {
		return false
	}
	e := m.errands[0]
	m.errands = m.errands[1:]
	var work *mending
	complete = complete && (m.repaired.IsZero() || now.Sub(m.repaired) > mendingLife)
	if number, place := e.Volume&^ofProfiles, slices.Index(m.places, e.from); complete && m.active() && place >= 0 &&
		m.code.dealtTo(number, place) == int(e.Index) && slices.Contains(m.mendersOf(number), m.Self) {
		work = m.mendingOf(now, number, e.from)
	}
	if work == nil || slices.Contains(work.served, e.from) {
		m.reply(e, nil)
	} else {
		work.errands, work.served, work.used = append(work.errands, e), append(work.served, e.from), now
	}
	return true
}

// mendingOf begins one, if it must and the quotas allow it.
func (m *mender) mendingOf(now time.Time, number uint64, asker ledger.ValidatorID) *mending {
	if i := slices.IndexFunc(m.mendings, func(work *mending) bool { return work.number == number }); i >= 0 {
		return m.mendings[i]
	}
	maps.DeleteFunc(m.paidBy, func(_ ledger.ValidatorID, until time.Time) bool { return until.Before(now) })
	paid := m.paidBy[asker]
	if limit := now.Add(mendBurst); m.paidUntil.After(limit) || paid.After(limit) {
		return nil
	}
	// The fewer menders come after this one, the sooner it makes way. So a fleet that is full everywhere still mends.
	after := menders - 1 - slices.Index(m.mendersOf(number), m.Self)
	v, err := m.disk.Volume(number)
	if err != nil || !m.makeRoom(v, now.Add(-mendingHold*time.Duration(after)/(menders-1))) {
		return nil
	}
	spend(&m.paidUntil, now, int(v.Size), mendPace)
	spend(&paid, now, int(v.Size), mendPace/4)
	work := &mending{Gathering: m.code.gathering(v, m.code.plain()...)}
	m.paidBy[asker], m.mendings, work.purpose = paid, append(m.mendings, work), forMending
	m.mendCounts.Volumes++
	m.gatherer.Gather(work.Gathering)
	return work
}

// makeRoom forgets the volumes that have been idle for longest, and at least since some time, until another fits. It reports whether it does.
func (m *mender) makeRoom(v *Volume, idleSince time.Time) bool {
	for {
		idle, held := -1, max(int(v.Size), m.code.volumeBytes())
		for i, work := range m.mendings {
			if held += max(int(work.volume.Size), m.code.volumeBytes()); len(work.errands) == 0 && !work.used.After(idleSince) && (idle < 0 || work.used.Before(m.mendings[idle].used)) {
				idle = i
			}
		}
		if fits := len(m.mendings) < maxMendings || held <= maxMendingBytes; fits || idle < 0 {
			return fits
		}
		m.mendings = slices.Delete(m.mendings, idle, idle+1)
	}
}

// mend decodes a stripe for others, or works out a part of one's shard.
func (m *mender) mend(now time.Time) bool {
	m.mendings = slices.DeleteFunc(m.mendings, func(work *mending) bool { return len(work.errands) == 0 && now.Sub(work.used) > mendingLife })
	i := slices.IndexFunc(m.mendings, func(work *mending) bool { return work.ended && len(work.errands) > 0 })
	if i < 0 {
		return false
	}
	if work := m.mendings[i]; work.step(m) != nil {
		for _, e := range work.errands {
			m.reply(e, nil)
		}
		m.mendings = slices.Delete(m.mendings, i, i+1)
	}
	return true
}

func (work *mending) step(m *mender) error {
	if done, err := work.decodeOn(&m.bench); !done || err != nil {
		return err
	}
	if work.making == nil {
		maps.DeleteFunc(work.shards, func(index int, _ []byte) bool { return index >= m.code.Needed })
		work.making = &encoding{volume: work.volume, share: Share{Index: work.errands[0].Index}}
	}
	done, err := work.making.stepFrom(&m.bench, func(index int) []byte { return work.shards[index] })
	if done {
		m.reply(work.errands[0], work.making.share.Data)
		work.errands, work.making = work.errands[1:], nil
	}
	return err
}
