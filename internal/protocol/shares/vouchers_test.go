package shares

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestLiarsInThePanelsFirstSeatsSettleNothing(t *testing.T) {
	for n := MinSeats; n <= ledger.MaxValidators; n++ {
		held := &tally{coders: make([]ledger.ValidatorID, n), panel: panelOf(n)}
		held.begin(nil, canon.Hash{})
		liars := ledger.Faults(n)
		for seat := range uint16(liars) {
			held.add(wire.Voucher{Seat: seat})
		}
		if held.settled() {
			t.Fatalf("among %d, the vouchers of %d are enough", n, liars)
		}
		if held.add(wire.Voucher{Seat: uint16(n - 1)}); !held.settled() || held.panel.seats <= liars+1 {
			t.Fatalf("among %d, %+v cannot do without one of its members", n, held.panel)
		}
	}
}

// The liars have the panel's first seats, and say nothing. The others that the lot seats must be enough without them.
func TestTheWidePanelOutlastsSilence(t *testing.T) {
	var fleet []ledger.ValidatorID
	for n := 1; n <= ledger.MaxValidators; n++ {
		if fleet = append(fleet, ledger.ValidatorID(n-1)); n < MinSeats {
			continue
		}
		held := &tally{coders: Coders(canon.Hash{}, fleet), panel: panelOf(n)}
		held.begin(nil, canon.Hash{})
		for seat := ledger.Faults(n); seat < len(held.coders); seat++ {
			held.add(wire.Voucher{Seat: uint16(seat)})
		}
		if !held.settled() {
			t.Fatalf("among %d, the %d seats are too few while the liars are silent", n, len(held.coders))
		}
	}
}

func TestALotSeatsAllAlikeAndNobodyTwice(t *testing.T) {
	const draws, seats = 4000, 10
	fleet, seated := make([]ledger.ValidatorID, 40), make([]int, 40)
	for i := range fleet {
		fleet[i] = ledger.ValidatorID(i)
	}
	for i := range draws {
		drawn := draw(canon.Hash{byte(i), byte(i >> 8)}, fleet, seats)
		if slices.Sort(drawn); len(slices.Compact(drawn)) != seats {
			t.Fatalf("draw %d seats %v", i, drawn)
		}
		for _, id := range drawn {
			seated[id]++
		}
	}
	if mean := draws * seats / len(fleet); slices.Min(seated) < mean*85/100 || slices.Max(seated) > mean*115/100 {
		t.Errorf("they were seated %v times", seated)
	}
}

func TestOneShardComesOutAsWhenAllAreCoded(t *testing.T) {
	for _, seats := range []int{16, 28, 120, 256, 260, 960} {
		bench, data := workbench{Code: codeFor(seats)}, make([]byte, 100_001)
		rand.NewChaCha8([32]byte{}).Read(data)
		all := encoding{volume: &Volume{Size: uint32(len(data))}, data: data}
		for done, _ := all.step(&bench); !done; done, _ = all.step(&bench) {
		}
		for index := range uint16(bench.Shards) {
			one := encoding{volume: all.volume, data: bytes.Clone(data), share: Share{Index: index}}
			for done, _ := one.stepOwn(&bench); !done; done, _ = one.stepOwn(&bench) {
			}
			if !all.volume.names(one.share) {
				t.Fatalf("shard %d of %+v differs", index, bench.Code)
			}
		}
	}
}

// vouchingFleet has beats of 8 s, with a volume in each. A message takes 50 ms, so vouchers have time for about twenty turns.
func vouchingFleet(t *testing.T, committees, size int, protocol ledger.Protocol) *fleet {
	t.Parallel()
	f := fleetOf(t, testnet.Shape{Committees: committees, Size: size, EpochRounds: 40, Protocol: protocol})
	f.leastVouched = 1
	for _, m := range f.members {
		m.start(m.Retention)
	}
	return f
}

// checkVolumes fails unless some members have all but the last volume, as coding alone gives them. It counts them by who worked out their hashes.
func (f *fleet) checkVolumes(members []*member) (alone, byOthers uint64) {
	f.Helper()
	witness := &member{f: f, volumes: map[uint64]*Volume{}, shares: map[uint64]Share{}}
	witness.start(members[0].Retention)
	witness.LeastVouched = math.MaxInt
	for i := range 10_000 {
		witness.Work(f.now.Add(time.Duration(i) * ledger.DefaultRound))
	}
	for _, m := range members {
		if len(m.volumes) < max(3, len(witness.volumes)-1) {
			f.Fatalf("validator %d has %d of %d volumes, and the events %v", m.id, len(m.volumes), len(witness.volumes), m.events)
		}
		for number, v := range m.volumes {
			if v.Hash() != witness.volumes[number].Hash() || !m.holds(v) {
				f.Fatalf("validator %d has a false volume %d", m.id, number)
			}
		}
		alone, byOthers = alone+m.Status().CodedAlone, byOthers+m.Status().CodedByOthers
	}
	return alone, byOthers
}

func TestOnlyThePanelCodesAVolume(t *testing.T) {
	f := vouchingFleet(t, 4, 7, ledger.LatestProtocol)
	f.run(44 * time.Second)
	panel := panelOf(len(f.members))
	if alone, byOthers := f.checkVolumes(f.members); alone*uint64(len(f.members)) != (alone+byOthers)*uint64(panel.seats) {
		t.Errorf("of %d volumes, %d were coded alone, where %d of %d validators should", alone+byOthers, alone, panel.seats, len(f.members))
	}
	if m := f.members[0]; m.gone.Last == 0 || !f.readsAll(m, m.gone.Last) {
		t.Errorf("it has dropped or can read too little: %+v", m.Status())
	}
}

// The beats are of a minute, as in production. The first volume after a region's death waits in vain, and then all code at once.
func TestVouchersReachAllInTime(t *testing.T) {
	t.Parallel()
	f := fleetOf(t, testnet.Shape{Committees: *committees, Size: 30, EpochRounds: 300, Protocol: ledger.LatestProtocol})
	f.leastVouched = 1
	for _, m := range f.members {
		m.start(m.Retention)
	}
	f.overheard = func(_, _ *member, m wire.Message) bool { _, claims := m.(*wire.GetClaims); return claims }
	alive := slices.Clone(f.members)
	nextVolume := func() (waited time.Duration, alone int) {
		clear(f.sent)
		clear(f.bytes)
		count := alive[0].count()
		for _, m := range alive {
			alone -= int(m.codedAlone)
		}
		for _, m := range alive {
			for m.count() == count {
				f.run(time.Millisecond)
			}
			alone += int(m.codedAlone)
		}
		waited, n := f.now.Sub(time.Unix(0, alive[0].last.Time)), len(alive)
		t.Logf("%d of %d coded alone, and the last had it after %v. Each asked %d times, and got %d bytes", alone, n, waited, f.sent["GetVouchers"]/n, f.bytes["Vouchers"]/n)
		return waited, alone
	}
	panel := panelOf(len(f.members))
	if waited, alone := nextVolume(); alone != panel.seats || waited > 12*time.Second {
		t.Error("that is too many, or too late")
	}
	alive = slices.DeleteFunc(alive, func(m *member) bool { m.down = m.place < len(f.members)/4; return m.down })
	if waited, _ := nextVolume(); waited > 20*time.Second {
		t.Error("that is too late for the next claims")
	}
	if waited, alone := nextVolume(); alone > len(alive)*4/5 || waited > 12*time.Second {
		t.Error("that is too many, or too late")
	}
}

// Programs that speak only protocol 5 could not decode the question.
func TestNobodyAsksForVouchersUnderProtocol5(t *testing.T) {
	f := vouchingFleet(t, 4, 4, ledger.Protocol5)
	f.run(28 * time.Second)
	if _, byOthers := f.checkVolumes(f.members); byOthers > 0 || f.sent["GetVouchers"] > 0 {
		t.Errorf("%d volumes were coded by others, after %d questions", byOthers, f.sent["GetVouchers"])
	}
}

// A lie makes the tally that liars give for a volume, from the true one.
type lie func(f *fleet, liars []*member, t *tally) wire.Tally

// misnamed changes the hash of one shard, and has those liars sign who have a seat.
func misnamed(_ *fleet, liars []*member, t *tally) wire.Tally {
	lie := wire.Tally{Lot: t.lot, Hashes: slices.Clone(t.hashes)}
	lie.Hashes[len(lie.Hashes)-1][0]++
	lie.Digest = wire.DigestOf(lie.Hashes)
	for _, liar := range liars {
		if seat := slices.Index(t.coders, liar.id); seat >= 0 {
			lie.Vouchers = append(lie.Vouchers, wire.Voucher{Seat: uint16(seat), Signature: liar.Identity.Sign(wire.Vouched(t.lot, lie.Digest))})
		}
	}
	return lie
}

// tellLies has the liars answer every question with a lie. They know the true hashes as soon as anybody does.
func (f *fleet) tellLies(liars []*member, lie lie) {
	f.overheard = func(from, to *member, m wire.Message) bool {
		question, ok := m.(*wire.GetVouchers)
		if !ok || !slices.Contains(liars, to) {
			return false
		}
		answer := &wire.Vouchers{Request: question.Request}
		for _, w := range question.Wanted {
			if i := slices.IndexFunc(f.members, func(m *member) bool { t := m.find(w.Lot); return t != nil && t.coded }); i >= 0 {
				answer.Tallies = append(answer.Tallies, lie(f, liars, f.members[i].find(w.Lot)))
			}
		}
		from.Receive(f.now, to.id, answer)
		return true
	}
}

func TestLyingCodersAreNotBelieved(t *testing.T) {
	for name, lie := range map[string]lie{
		"all the liars vouch": misnamed,
		"they say nothing":    func(*fleet, []*member, *tally) wire.Tally { return wire.Tally{} },
		"each vouches many times": func(f *fleet, liars []*member, t *tally) wire.Tally {
			lie := misnamed(f, liars, t)
			lie.Vouchers = slices.Repeat(lie.Vouchers, 20)
			return lie
		},
		"they take every seat, and some that there are not": func(f *fleet, liars []*member, t *tally) wire.Tally {
			lie := misnamed(f, liars, t)
			for seat := range uint16(2 * len(t.coders)) {
				lie.Vouchers = append(lie.Vouchers, wire.Voucher{Seat: seat, Signature: lie.Vouchers[0].Signature})
			}
			return lie
		},
		"true vouchers come with false hashes": func(f *fleet, liars []*member, t *tally) wire.Tally {
			return wire.Tally{Lot: t.lot, Digest: t.digest, Hashes: misnamed(f, liars, t).Hashes, Vouchers: t.vouchers}
		},
		"true vouchers come with a false digest": func(f *fleet, liars []*member, t *tally) wire.Tally {
			lie := misnamed(f, liars, t)
			lie.Vouchers = append(lie.Vouchers, t.vouchers...)
			return lie
		},
		"too few hashes": func(_ *fleet, _ []*member, t *tally) wire.Tally {
			return wire.Tally{Lot: t.lot, Digest: wire.DigestOf(t.hashes[:1]), Hashes: t.hashes[:1], Vouchers: t.vouchers}
		},
		"no hashes": func(_ *fleet, _ []*member, t *tally) wire.Tally { return wire.Tally{Lot: t.lot, Vouchers: t.vouchers} },
	} {
		t.Run(name, func(t *testing.T) {
			f := vouchingFleet(t, 4, 4, ledger.LatestProtocol)
			liars := ledger.Faults(len(f.members))
			f.tellLies(f.members[:liars], lie)
			f.run(36 * time.Second)
			f.checkVolumes(f.members[liars:])
		})
	}
}

// Even a whole panel cannot make a validator store a share that its descriptor does not name.
func TestHashesThatMisnameItsOwnShardAreNeverTaken(t *testing.T) {
	f := vouchingFleet(t, 4, 4, ledger.LatestProtocol)
	victim, others := f.members[0], f.members[1:]
	f.tellLies(others, func(_ *fleet, _ []*member, t *tally) wire.Tally {
		return f.vouchedByAll(t, make([]canon.Hash, len(t.hashes)))
	})
	f.run(36 * time.Second)
	if _, byOthers := f.checkVolumes([]*member{victim}); byOthers > 0 {
		t.Errorf("it took %d volumes from others", byOthers)
	}
}

func TestOneLyingCoderMakesNobodyCode(t *testing.T) {
	f := vouchingFleet(t, 4, 7, ledger.LatestProtocol)
	f.tellLies(f.members[:1], misnamed)
	f.run(44 * time.Second)
	panel := panelOf(len(f.members))
	if alone, _ := f.checkVolumes(f.members[1:]); int(alone) > panel.seats*len(f.members[1].volumes) {
		t.Errorf("%d volumes were coded alone %d times", len(f.members[1].volumes), alone)
	}
}

func TestRivalHashesAreCheckedOnlyIfTheyHaveMoreVouchers(t *testing.T) {
	own := canon.Hash{1}
	held := &tally{coders: make([]ledger.ValidatorID, 16), own: own}
	held.panel = panelOf(16)
	held.begin([]canon.Hash{own, {2}}, canon.Hash{2})
	held.add(wire.Voucher{Seat: 0})
	held.add(wire.Voucher{Seat: 1})
	rival := wire.Tally{Hashes: []canon.Hash{own, {3}}}
	rival.Digest = wire.DigestOf(rival.Hashes)
	for seat, want := range []int{0, 0, 3} {
		if rival.Vouchers = append(rival.Vouchers, wire.Voucher{Seat: uint16(seat)}); len(held.news(rival, 2)) != want {
			t.Errorf("against two vouchers, it would check %d of %d", len(held.news(rival, 2)), seat+1)
		}
	}
}

// The shards of liars are named by hashes that only the panel has worked out.
func TestARepairSucceedsWhenEveryTwinLies(t *testing.T) {
	f := vouchingFleet(t, 4, 7, ledger.LatestProtocol)
	twinsOf0 := f.byShard()[len(f.members)-twins:] // they hold the shard that they misname
	lost, liars := twinsOf0[0], twinsOf0[1:]
	f.tellLies(liars, misnamed)
	f.run(44 * time.Second)
	for _, liar := range liars {
		liar.tell = falseShards
	}
	had := lost.shares
	lost.wipe()
	if f.run(24 * time.Second); lost.gone.Last == 0 || !lost.holdsAll(had) || lost.Status().Unchecked > 0 {
		t.Errorf("it has %+v, and the events %v", lost.Status(), lost.events)
	}
}

func TestAVoucherOfAFormerFleetCountsForNothing(t *testing.T) {
	f := vouchingFleet(t, 4, 4, ledger.LatestProtocol)
	var m *member
	for m == nil {
		f.run(time.Millisecond)
		if i := slices.IndexFunc(f.members, func(m *member) bool {
			return len(m.drafts) > 0 && !m.drafts[0].alone && len(m.drafts[0].tally.vouchers) > 0
		}); i >= 0 {
			m = f.members[i]
		}
	}
	m.fleet = canon.Hash{} // as if the roster in force had just changed a validator
	m.seeRoster(m.view.Books.Roster)
	if f.run(2 * time.Second); m.Status().CodedAlone != 1 || m.Status().CodedByOthers != 0 {
		t.Errorf("it has %+v", m.Status())
	}
}

func TestAskingForVouchersAgainAndAgainBringsFew(t *testing.T) {
	f := vouchingFleet(t, 4, 4, ledger.LatestProtocol)
	f.run(12 * time.Second)
	m, given := f.members[0], 0
	whole := m.tallies[0]
	for range 100 {
		m.Receive(f.now, 1, &wire.GetVouchers{Wanted: slices.Repeat([]wire.WantedVouchers{{Lot: whole.lot}}, wire.MaxTallies)})
	}
	for _, e := range m.Step(f.now).Send {
		if answer, ok := e.Message.(*wire.Vouchers); ok {
			given += len(answer.Tallies)
		}
	}
	if given == 0 || given > 4 {
		t.Errorf("it gave the tally %d times", given)
	}
}

func TestVouchersThatWereNotAskedForAreNotChecked(t *testing.T) {
	f := vouchingFleet(t, 4, 4, ledger.LatestProtocol)
	m := f.members[0]
	for len(m.questions) == 0 {
		f.run(time.Millisecond)
	}
	q, answer := m.questions[0], []wire.Tally{{}}
	m.hearsay = nil
	m.Receive(f.now, q.to+1, &wire.Vouchers{Request: q.request, Tallies: answer})
	m.Receive(f.now, q.to, &wire.Vouchers{Request: q.request + 1, Tallies: answer})
	m.Receive(f.now, q.to, &wire.Vouchers{Request: q.request, Tallies: answer})
	m.Receive(f.now, q.to, &wire.Vouchers{Request: q.request, Tallies: answer})
	if len(m.hearsay) != 1 {
		t.Errorf("it would check %d answers to one question", len(m.hearsay))
	}
}
