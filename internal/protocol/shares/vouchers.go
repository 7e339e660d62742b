package shares

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// A volume of less than leastVouched, or than voucherWorth for each voucher, is coded in less time than its vouchers are checked.
	leastVouched, voucherWorth = 2 << 20, 32 << 10
	// A volume is vouched for until it is lateBeats old, and its tally is kept for a beat longer.
	lateBeats = 2
	// pullsInBeat is how often vouchers are asked for, while any are lacking. Among 960, one reaches all in about a dozen turns.
	pullsInBeat = 160
	// So many tallies are kept, and so many questions may be unanswered.
	maxKeptTallies, maxQuestions = 1024, 8
	// vouchersPerSlice is how many are checked at a time.
	vouchersPerSlice = 48
)

// vouching spares most validators the coding of a whole volume. A lot draws
// those who work out the hashes of all its shards and sign them. Each other validator works out only its own shard, and asks
// neighbours for those vouchers. Nothing depends on their coming: a validator that has waited in vain codes the volume itself.
type vouching struct {
	*env
	tallies []*tally // oldest first
	turnout turnout

	nextAsk   time.Time
	questions []question // the last few, which may be answered
	hearsay   []hearsay  // that has yet to be checked
}

type question struct {
	request uint64
	to      ledger.ValidatorID
}

type hearsay struct {
	wire.Tally
	from ledger.ValidatorID
}

// tally is the vouchers for one volume. All are verified, and for the same hashes.
type tally struct {
	lot    canon.Hash
	coders []ledger.ValidatorID // by seat
	panel  panel
	ended  int64 // the time of the volume's last block
	opened time.Time
	until  time.Time // it is asked for
	seats  int       // that code it at once, as this validator reckons

	reviewed bool // the turnout has all its vouchers

	index int        // of this validator's shard
	own   canon.Hash // of that, or zero while it is being worked out
	coded bool       // the hashes are this validator's own work

	hashes   []canon.Hash
	digest   canon.Hash
	has      []byte // a bit for each seat
	vouchers []wire.Voucher
	given    map[ledger.ValidatorID]int // vouchers and hashes, to each asker
}

func hasSeat(bits []byte, seat uint16) bool {
	return int(seat/8) < len(bits) && bits[seat/8]>>(seat%8)&1 != 0
}

func (t *tally) begin(hashes []canon.Hash, digest canon.Hash) {
	t.hashes, t.digest, t.has, t.vouchers = hashes, digest, make([]byte, ceil(len(t.coders), 8)), nil
}

func (t *tally) add(v wire.Voucher) {
	if !hasSeat(t.has, v.Seat) {
		t.has[v.Seat/8] |= 1 << (v.Seat % 8)
		t.vouchers = append(t.vouchers, v)
	}
}

// settled reports whether an honest validator must have vouched for the hashes.
func (t *tally) settled() bool { return len(t.vouchers) >= t.panel.needed }

// open begins the tally of a packed volume, given a hash of its last block and that block's votes. It returns nil if every
// validator is to code the volume.
func (o *vouching) open(now time.Time, v *Volume, end canon.Hash) *tally {
	panel := panelOf(len(o.places))
	if o.view.Books.Roster.Protocol < ledger.Protocol6 || int(v.Size) < cmp.Or(o.LeastVouched, max(leastVouched, panel.needed*voucherWorth)) ||
		time.Duration(o.view.Time-v.Time) > lateBeats*o.period {
		return nil
	}
	t := &tally{
		lot: canon.Sum("coders", o.fleet[:], end[:], canon.Encode(v)), ended: v.Time, opened: now, until: now.Add(o.period / 4),
		panel: panel, index: o.indexOf(v.Number), given: map[ledger.ValidatorID]int{},
	}
	o.turnout.review(now, o.tallies)
	t.coders = Coders(t.lot, o.places)
	t.seats = o.turnout.seats(t)
	o.tallies = slices.DeleteFunc(o.tallies[max(0, len(o.tallies)+1-maxKeptTallies):], func(old *tally) bool {
		return old.lot == t.lot || now.Sub(old.opened) > (lateBeats+1)*o.period
	})
	o.tallies = append(o.tallies, t)
	return t
}

// forget is for a new fleet, under which no earlier voucher counts.
func (o *vouching) forget() {
	for _, t := range o.tallies {
		t.begin(nil, canon.Hash{})
		t.until = time.Time{}
	}
	o.tallies, o.questions, o.hearsay, o.turnout = nil, nil, nil, turnout{}
}

// drawn reports whether it is this validator's turn to code a volume.
func (o *vouching) drawn(t *tally) bool { return slices.Contains(t.coders[:t.seats], o.Self) }

// awaitRest is for a log that falters. Panels then rest too, and do not fall short by that.
func (o *vouching) awaitRest(now time.Time) {
	for _, t := range slices.Backward(o.tallies) {
		if !o.mayWait(t.ended) {
			return
		}
		o.allowTime(now, t)
	}
}

// allowTime leaves enough for a panel to code a volume, and for its vouchers to spread.
func (o *vouching) allowTime(now time.Time, t *tally) {
	if least := now.Add(o.period / 6); !t.until.IsZero() && t.until.Before(least) {
		t.until = least
	}
}

// vouch takes the hashes that this validator has worked out itself, and signs them if it has a seat.
func (o *vouching) vouch(t *tally, hashes []canon.Hash) {
	if digest := wire.DigestOf(hashes); digest != t.digest {
		t.begin(hashes, digest)
	}
	t.own, t.coded = hashes[t.index], true
	if seat := slices.Index(t.coders, o.Self); seat >= 0 {
		t.add(wire.Voucher{Seat: uint16(seat), Signature: o.Identity.Sign(wire.Vouched(t.lot, t.digest))})
	}
}

func (o *vouching) find(lot canon.Hash) *tally {
	for _, t := range slices.Backward(o.tallies) {
		if t.lot == lot {
			return t
		}
	}
	return nil
}

// askForVouchers asks one neighbour at a time. Coders ask too, so that they have more to pass on than their own.
func (o *vouching) askForVouchers(now time.Time) {
	var wanted []wire.WantedVouchers
	for _, t := range o.tallies {
		if now.Before(t.until) && !t.own.IsZero() && !t.settled() && len(wanted) < wire.MaxTallies {
			if now.Before(o.nextAsk) {
				o.wake(o.nextAsk)
				return
			}
			wanted = append(wanted, wire.WantedVouchers{Lot: t.lot, Digest: t.digest, Has: slices.Clone(t.has)})
		}
	}
	if len(wanted) == 0 || len(o.hearsay) > 0 || len(o.view.Neighbours) == 0 {
		return
	}
	o.nextAsk = now.Add(o.about(max(o.period/pullsInBeat, o.Timing.Seal/8)))
	q := question{o.random.Uint64(), o.view.Neighbours[o.random.IntN(len(o.view.Neighbours))]}
	o.questions = append(o.questions[max(0, len(o.questions)+1-maxQuestions):], q)
	o.send(q.to, &wire.GetVouchers{Request: q.request, Wanted: wanted})
	o.wake(o.nextAsk)
}

// giveVouchers gives one validator a volume's whole tally about twice, which is more than an honest one asks for.
func (o *vouching) giveVouchers(to ledger.ValidatorID, m *wire.GetVouchers) {
	answer := &wire.Vouchers{Request: m.Request}
	for _, w := range m.Wanted {
		t := o.find(w.Lot)
		if t == nil || t.given[to] >= 2*(len(t.coders)+len(t.hashes)) {
			continue
		}
		given := wire.Tally{Lot: t.lot, Digest: t.digest, Hashes: t.hashes, Vouchers: slices.Clone(t.vouchers)}
		if w.Digest == t.digest {
			given.Hashes, given.Vouchers = nil, slices.DeleteFunc(given.Vouchers, func(v wire.Voucher) bool { return hasSeat(w.Has, v.Seat) })
		}
		if len(given.Vouchers) > 0 {
			answer.Tallies, t.given[to] = append(answer.Tallies, given), t.given[to]+len(given.Hashes)+len(given.Vouchers)
		}
	}
	if len(answer.Tallies) > 0 {
		o.send(to, answer)
	}
}

func (o *vouching) receiveVouchers(now time.Time, from ledger.ValidatorID, m *wire.Vouchers) {
	if i := slices.Index(o.questions, question{m.Request, from}); i >= 0 {
		o.questions = slices.Delete(o.questions, i, i+1)
		for _, t := range m.Tallies {
			o.hearsay = append(o.hearsay, hearsay{t, from})
		}
		o.workAt(now)
	}
}

// checkVouchers checks a few, and drops all that their sender gave if one is false.
func (o *vouching) checkVouchers(time.Time) bool {
	if len(o.hearsay) == 0 {
		return false
	}
	h := &o.hearsay[0]
	t := o.find(h.Lot)
	news := t.news(h.Tally, o.code.Shards)
	if len(news) == 0 {
		o.hearsay = o.hearsay[1:]
		return true
	}
	all, message := make([]keys.Signed, len(news)), wire.Vouched(t.lot, h.Digest)
	for i, v := range news {
		all[i] = keys.Signed{Key: o.view.Books.Roster.Validators[t.coders[v.Seat]].Identity, Message: message, Signature: v.Signature}
	}
	if liar := h.from; slices.Contains(keys.VerifyEach(all), false) {
		o.note("false_source", "validator %d: a voucher that its coder did not sign", liar)
		o.hearsay = slices.DeleteFunc(o.hearsay, func(h hearsay) bool { return h.from == liar })
		return true
	}
	if h.Digest != t.digest {
		t.begin(h.Hashes, h.Digest)
	}
	for _, v := range news {
		t.add(v)
	}
	return true
}

// news returns the next vouchers that are worth checking. Those for other hashes replace a tally's own if they are more, so that
// a few lying coders hold up nobody. Hashes that misname this validator's own shard are never taken, whoever has signed them.
func (t *tally) news(given wire.Tally, shards int) []wire.Voucher {
	if t == nil || t.own.IsZero() || t.settled() {
		return nil
	}
	seen, least := tally{has: slices.Clone(t.has)}, 0
	if given.Digest != t.digest || t.hashes == nil {
		if t.coded || len(given.Hashes) != shards || given.Hashes[t.index] != t.own || wire.DigestOf(given.Hashes) != given.Digest {
			return nil
		}
		seen.has, least = make([]byte, ceil(len(t.coders), 8)), len(t.vouchers)+1
	}
	for _, v := range given.Vouchers {
		if int(v.Seat) < len(t.coders) && len(seen.vouchers) < max(least, vouchersPerSlice) {
			seen.add(v)
		}
	}
	if len(seen.vouchers) < least {
		return nil
	}
	return seen.vouchers
}
