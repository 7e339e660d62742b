package shares

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const settling = 8 * time.Second // four beats

// Of 28, it takes 25: nine for the code, nine liars and a quarter.
func TestNothingIsDroppedWithoutRoomToLoseARegion(t *testing.T) {
	f := newFleet(t, 4, 7)
	for _, m := range f.members[:4] {
		m.down = true
	}
	f.refuseExtras()
	f.run(3 * settling)
	for _, m := range f.members[4:] {
		if m.gone.Last > 0 || m.Status().Safe > 0 || m.events["too_few_shares"] == 0 {
			t.Fatalf("with 24 claims, validator %d has %+v and events %v", m.id, m.Status(), m.events)
		}
	}
	f.members[0].down = false
	f.run(settling)
	for _, m := range f.members[4:] {
		if m.gone.Last == 0 {
			t.Fatalf("with 25 claims, validator %d has %+v", m.id, m.Status())
		}
	}
}

func TestOldClaimsAndHearsayDeleteNothing(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.refuseExtras()
	patient := f.members[15]
	patient.start(catchup.Retention{Keep: 2 * settling})
	f.run(settling)
	f.members[0].down, f.members[1].down, f.members[2].down = true, true, true
	f.run(3 * settling)
	if patient.Status().Safe == 0 || patient.gone.Last > 0 {
		t.Fatalf("it has %+v, while only 13 of 16 claim their shares", patient.Status())
	}
	f.members[0].down = false
	f.run(settling)
	if kept := f.now.Sub(time.Unix(0, f.Blocks[patient.gone.Last].Header.Time)); patient.gone.Last == 0 || kept < 2*settling-time.Second/4 {
		t.Errorf("it has %+v, and has kept %v", patient.Status(), kept)
	}
}

func TestLiarsCannotClaimForOthersOrMakeABlockSafe(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.refuseExtras()
	f.members[13].down, f.members[14].down, f.members[15].down = true, true, true
	for _, liar := range f.members[:5] {
		liar.tell = func(m wire.Message) wire.Message {
			answer, ok := m.(*wire.Claims)
			if !ok {
				return m
			}
			lie := &wire.Claims{Request: answer.Request}
			for _, id := range []ledger.ValidatorID{0, 1, 2, 3, 4, 4, 9999, 14, 15} {
				c := answer.Claims[0]
				c.Validator, c.Safe = id, 1<<40
				c.Signature = f.Network.Identities[min(id, 4)].Sign(c.Message(liar.fleet))
				lie.Claims = append(lie.Claims, c)
			}
			return lie
		}
	}
	f.run(2 * settling)
	for _, m := range f.members[5:13] {
		if m.Safe() > 0 || m.gone.Last > 0 || m.events["false_source"] == 0 {
			t.Fatalf("validator %d has %+v and events %v", m.id, m.Status(), m.events)
		}
	}
}

func TestLeaversCountNoLongerOnceTheirRemovalIsPending(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.run(settling)
	m := f.members[15]
	claims := slices.Collect(maps.Values(m.claims))
	for leavers, want := range []bool{true, true, true, false} {
		var a ledger.Amendment
		for i := range leavers {
			leaver := f.Network.Roster.Validators[i]
			leaver.Removed = true
			joiner, _, _ := f.Network.Validator(16 + i)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(i), Validator: leaver}, ledger.Change{ID: ledger.ValidatorID(16 + i), Validator: joiner})
		}
		view, books := m.sees(), *f.State.Books()
		books.Pending, _ = books.Roster.Preview(f.Network.Scheme, &a)
		view.Books = &books
		if m.See(f.now, view); m.roomy(0)(claims) != want {
			t.Errorf("with %d leavers, the claims of all %d are roomy: %v", leavers, len(claims), !want)
		}
	}
}

// The liars and the lost are twins of one another, which is the worst that they can be.
func TestHistoryOutlivesAllLiarsAndAQuarter(t *testing.T) {
	for name, lie := range map[string]func(wire.Message) wire.Message{"false": falseShards, "silent": noShards} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, 7)
			order := f.byShard()
			for _, m := range order[:3] {
				m.down = true
			}
			f.run(settling)
			last, before := order[27].gone.Last, map[*member]map[uint64]Share{}
			for _, m := range order[3:12] {
				m.tell = lie
			}
			for _, m := range order[12:19] {
				before[m] = m.shares
				m.wipe()
			}
			if last == 0 || !f.readsAll(order[27], last) {
				t.Fatalf("the first %d blocks cannot be read", last)
			}
			f.run(3 * settling)
			for m, shares := range before {
				if m.Status().Unchecked > 0 || !m.holdsAll(shares) || !f.readsAll(m, last) {
					t.Errorf("validator %d is not repaired: %+v", m.id, m.Status())
				}
			}
		})
	}
}

func TestARepairFetchesOneShare(t *testing.T) {
	f := newFleet(t, 4, 7)
	f.run(3 * settling)
	m, size := f.members[0], 0
	before := m.shares
	for _, share := range before {
		size += len(share.Data)
	}
	m.wipe()
	if !m.Status().Unsettled {
		t.Error("it would fetch the whole log before it has asked")
	}
	f.run(settling)
	if s := m.Status(); !m.holdsAll(before) || s.Unsettled || s.Unchecked > 0 || s.RepairBytes > uint64(size+size/4) || s.Safe < m.gone.Last {
		t.Errorf("its share is %d bytes, and it has %+v", size, s)
	}
}

func TestTheScrubMendsRotAndAFalseChain(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.run(2 * settling)
	rotten, astray := f.members[0], f.members[1]
	sound, straight := maps.Clone(rotten.shares), maps.Clone(astray.shares)
	rotten.shares[1] = Share{sound[1].Index, make([]byte, len(sound[1].Data))}
	rotten.shares[2] = astray.shares[2]
	delete(rotten.volumes, 3)
	wrong := *astray.last
	wrong.Time++
	astray.volumes[wrong.Number] = &wrong
	astray.start(astray.Retention)
	f.run(2 * settling)
	if !rotten.holdsAll(sound) || rotten.volumes[3] == nil || rotten.Status().Unchecked > 0 {
		t.Errorf("rot is not mended: %+v", rotten.Status())
	}
	if !astray.holdsAll(straight) || astray.events["volume_differs"] == 0 || astray.volumes[wrong.Number].Hash() != rotten.volumes[wrong.Number].Hash() {
		t.Errorf("the false chain stays: %+v, events %v", astray.Status(), astray.events)
	}
}

func TestOneWholeCopyMakesUpForAnyLossOfShares(t *testing.T) {
	for _, whole := range []bool{false, true} {
		f := newFleet(t, 4, 4)
		f.members[0].start(catchup.Retention{Whole: whole, Keep: time.Millisecond})
		f.run(2 * settling)
		before := maps.Clone(f.members[1].shares)
		for _, m := range f.members {
			m.shares[0] = Share{}
		}
		f.run(2 * settling)
		m := f.members[1]
		if m.holdsAll(before) != whole || f.readsAll(m, m.gone.Last) != whole || (m.Status().Unchecked == 0) != whole {
			t.Errorf("with a whole copy: %v; it has %+v", whole, m.Status())
		}
	}
}

// Volumes have many runs and stripes. Over 256 validators use Leopard's transform.
func TestLargeVolumesAreDecodedFromParity(t *testing.T) {
	for _, size := range []int{4, 52} {
		f := newFleet(t, 5, size)
		for range 12 {
			f.Seal(f.traffic.Mixed(48, 2000)...)
		}
		first := f.members[0]
		for _, m := range f.members[1:] {
			m.down = true
		}
		for range 100 {
			f.now = f.now.Add(ledger.DefaultRound)
			f.exchange()
		}
		v := first.volumes[0]
		if v == nil || int(v.Size) < minVolumeBytes || len(v.Runs) < 4 {
			t.Fatalf("the first volume is too small: %.200v", v)
		}
		parity := f.code.gathering(v)
		for i := range f.code.Shards {
			if i >= f.code.Needed {
				parity.wanted = append(parity.wanted, i)
			} else {
				parity.shards[i], _ = f.code.cut(first, v, i)
			}
		}
		for done, _ := parity.Decode(); !done; done, _ = parity.Decode() {
		}
		for _, m := range f.members {
			if m.gone, m.down, m.due = (catchup.Span{First: 1, Last: v.Last}), false, f.now.Add(time.Hour); m.indexOf(0) >= f.code.Needed {
				m.PutVolume(v, Share{uint16(m.indexOf(0)), parity.shards[m.indexOf(0)]})
			}
			m.tell = func(m wire.Message) wire.Message {
				if _, gossip := m.(*wire.GetClaims); gossip {
					return nil
				}
				return m
			}
		}
		if first.due = f.now; !f.readsAll(first, v.Last) {
			t.Errorf("among %d validators, the volume cannot be read", len(f.members))
		}
	}
}

var committees = flag.Int("committees", 2, "of 30 validators, in the tests of gossip")

func TestEachClaimIsReceivedAboutOnce(t *testing.T) {
	f := newFleet(t, *committees, 30)
	const beats, period = 2, time.Minute
	for _, m := range f.members {
		m.period, m.phase = period, m.phase*(period/m.period)
		m.claims, m.beat = map[ledger.ValidatorID]*wire.Claim{}, 0
	}
	pass := func(length time.Duration) {
		for end := f.now.Add(length); f.now.Before(end); f.now = f.now.Add(time.Second / 2) {
			f.State.Head().Header.Time = f.now.UnixNano()
			f.exchange()
		}
	}
	pass(period)
	clear(f.sent)
	clear(f.bytes)
	pass(beats * period)
	n := len(f.members)
	t.Logf("each of %d validators, in a beat: %d questions and %d answers, of %d and %d bytes in all", n,
		f.sent["GetClaims"]/n/beats, f.sent["Claims"]/n/beats, f.bytes["GetClaims"]/n/beats, f.bytes["Claims"]/n/beats)
	if f.sent["GetClaims"] > 25*n*beats || f.bytes["Claims"] > 160*n*n*beats {
		t.Error("that is too much")
	}
	for _, m := range f.members {
		if len(m.claims) < n {
			t.Fatalf("validator %d has %d fresh claims", m.id, len(m.claims))
		}
	}
}

func BenchmarkEncode960(b *testing.B) {
	bench := workbench{Code: Code{Shards: 240, Needed: 81}}
	data := make([]byte, bench.Needed*shardBytes)
	rand.NewChaCha8([32]byte{}).Read(data)
	bench.prepare()
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		e := encoding{volume: &Volume{Size: uint32(len(data))}, data: data}
		for done, _ := e.step(&bench); !done; done, _ = e.step(&bench) {
		}
	}
}

func TestABlockIsReportedSafeBeforeItIsDropped(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.run(settling)
	for _, m := range f.members {
		if m.gone.Last == 0 || m.early > 0 {
			t.Errorf("validator %d has dropped %d blocks, and %d times some that it would have fetched again", m.id, m.gone.Last, m.early)
		}
	}
}
