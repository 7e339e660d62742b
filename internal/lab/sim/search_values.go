package sim

import (
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the values that a field can be given. Each suits a type, or a word of the protocol's vocabulary, and none
// knows of any message. They are the extremes, and the values at the edge of what receivers accept.

// value is a way to set a field.
type value struct {
	name  string
	suits func(*field) bool
	// weight is its share among those that suit a field.
	weight int
	set    func(*author, reflect.Value)
}

func ofKind(kinds ...reflect.Kind) func(*field) bool {
	return func(f *field) bool { return slices.Contains(kinds, f.typ.Kind()) }
}

func ofType[T any](f *field) bool { return f.typ == reflect.TypeFor[T]() }

func isNumber(f *field) bool { return f.typ.Kind() >= reflect.Int && f.typ.Kind() <= reflect.Uint64 }

func called(names ...string) func(*field) bool {
	return func(f *field) bool { return isNumber(f) && slices.Contains(names, f.name) }
}

func isBytes(f *field) bool {
	return f.typ.Kind() == reflect.String || f.typ.Kind() == reflect.Slice && f.typ.Elem().Kind() == reflect.Uint8
}

func isList(f *field) bool { return f.typ.Kind() == reflect.Slice && !isBytes(f) }

var (
	isRound  = called("Round", "Sequence", "Base")
	isView   = called("View")
	isHeight = called("Height", "From")
	isTime   = called("Time")
)

// mayBeSeats is true of a wide number that is not known to be anything else.
func mayBeSeats(f *field) bool {
	return ofType[uint64](f) && !isRound(f) && !isHeight(f) && !called("Term", "Epoch", "Request", "Position", "Number")(f)
}

// number makes a value of a function of the old one. It wraps round to the field's width.
func number(name string, suits func(*field) bool, weight int, change func(a *author, old uint64) uint64) value {
	return value{name, suits, weight, func(a *author, v reflect.Value) {
		if v.CanInt() {
			v.SetInt(int64(change(a, uint64(v.Int()))))
		} else {
			v.SetUint(change(a, v.Uint()))
		}
	}}
}

func constant(name string, suits func(*field) bool, weight int, n int64) value {
	return number(name, suits, weight, func(*author, uint64) uint64 { return uint64(n) })
}

func step(name string, suits func(*field) bool, weight int, by int64) value {
	return number(name, suits, weight, func(_ *author, old uint64) uint64 { return old + uint64(by) })
}

func given[T any](name string, weight int, make func(*author) T) value {
	return value{name, ofType[T], weight, func(a *author, v reflect.Value) { v.Set(reflect.ValueOf(make(a))) }}
}

func rearranged(name string, weight int, indexes func(n int) []int) value {
	return value{name, isList, weight, func(_ *author, v reflect.Value) {
		list := reflect.Zero(v.Type())
		if v.Len() > 0 {
			for _, i := range indexes(v.Len()) {
				list = reflect.Append(list, v.Index(i))
			}
		}
		v.Set(list)
	}}
}

func upTo(n int) (indexes []int) {
	for i := range n {
		indexes = append(indexes, i)
	}
	return indexes
}

func newElements(name string, n int) value {
	return value{name, func(f *field) bool { return isList(f) && f.typ.Elem() != bundleType }, 2, func(a *author, v reflect.Value) {
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			a.fill(v.Index(i), "", 1)
		}
	}}
}

func randomBytes(name string, n int) value {
	return value{name, isBytes, 2, func(a *author, v reflect.Value) {
		data := make([]byte, n)
		a.w.fill(data[:min(n, 1024)])
		v.Set(reflect.ValueOf(data).Convert(v.Type()))
	}}
}

func setZero(_ *author, v reflect.Value) { v.SetZero() }

var values []value

func init() { values = slices.Concat(numbers(), shapes(), bundleValues()) }

func numbers() []value {
	all := []value{
		constant("zero", isNumber, 1, 0), constant("all ones", isNumber, 1, -1),
		constant("the largest signed", ofKind(reflect.Int64, reflect.Uint64), 1, math.MaxInt64),
		constant("the sign bit", ofKind(reflect.Int64, reflect.Uint64), 1, math.MinInt64),
		constant("one", isNumber, 1, 1), constant("256", called("Count"), 6, 256),
		constant("two", ofKind(reflect.Uint8), 3, 2), constant("three", ofKind(reflect.Uint8), 3, 3),
		constant("four", ofKind(reflect.Uint8), 3, 4),
		step("one more", isNumber, 2, 1), step("one less", isNumber, 2, -1), step("two more", isNumber, 1, 2),
		step("a thousand more", isNumber, 1, 1000),
		number("counting up", isNumber, 2, func(a *author, old uint64) uint64 { return old + a.serial }),

		number("each open slot", isRound, 12, func(a *author, _ uint64) uint64 { return a.openSlot(a.serial) }),
		number("the last open slot", isRound, 4, func(a *author, _ uint64) uint64 { return a.lastSlot() }),
		number("the last that seals have opened", isRound, 6, func(a *author, _ uint64) uint64 { return min(a.at.Gate(a.at.Round), a.plan.LastRound) }),
		number("the slot after those", isRound, 2, func(a *author, _ uint64) uint64 { return a.slotAfter(a.lastSlot()) }),
		number("the last sealed round", isRound, 3, func(a *author, _ uint64) uint64 { return a.at.Round }),
		number("just after the last sealed", isRound, 3, func(a *author, _ uint64) uint64 { return a.at.Round + 1 }),
		number("no round", isRound, 4, func(*author, uint64) uint64 { return 0 }),

		step("the next", isView, 8, 1),
		number("its next turn", isView, 6, func(a *author, _ uint64) uint64 { return a.turn(0) }),
		number("its far turns", isView, 10, func(a *author, _ uint64) uint64 { return a.turn(1000 + a.serial/a.openSlots()%4) }),

		number("a turn of the seal", ofType[ledger.ValidatorID], 6, func(a *author, _ uint64) uint64 {
			return uint64(a.w.referee.sealLeader(a.w.referee.height()+1, uint32(a.serial%8)))
		}),
		number("each committee", called("Committee"), 6, func(a *author, _ uint64) uint64 { return a.serial % uint64(a.w.shape.Committees) }),
		number("the liars' seats", mayBeSeats, 10, func(a *author, _ uint64) uint64 { return a.lyingSeats() }),
		number("the honest seats", mayBeSeats, 3, func(a *author, _ uint64) uint64 { return ^a.lyingSeats() }),
		number("just after the last header", isTime, 4, func(a *author, _ uint64) uint64 { return uint64(a.sealedTime() + 1) }),
	}
	timed := func(f *field) bool { return isTime(f) || ofType[time.Duration](f) }
	for _, by := range []time.Duration{60 * ms, 500 * ms, 1400 * ms, 1400 * ms, 3 * time.Second, time.Hour} {
		all = append(all, step(by.String()+" later", timed, 3, int64(by)), step(by.String()+" sooner", timed, 3, -int64(by)))
	}
	return all
}

func shapes() []value {
	return []value{
		{"the opposite", ofKind(reflect.Bool), 1, func(_ *author, v reflect.Value) { v.SetBool(!v.Bool()) }},
		{"by turns", ofKind(reflect.Bool), 1, func(a *author, v reflect.Value) { v.SetBool(a.serial%2 == 0) }},
		{"zeros", ofKind(reflect.Array), 1, setZero},
		{"random", ofKind(reflect.Array), 2, func(a *author, v reflect.Value) { a.w.fill(v.Bytes()) }},
		{"always the same", ofKind(reflect.Array), 2, func(_ *author, v reflect.Value) { v.SetZero(); v.Bytes()[0] = 7 }},
		given("the largest batch's", 6, func(a *author) canon.Hash { return a.largestBatch() }),
		given("the height's first prepare certificate", 4, func(a *author) *proof.Certificate { return a.w.conspire().oldestLock(a.instance) }),
		{"absent", ofKind(reflect.Pointer), 1, setZero},
		{"made up", ofKind(reflect.Pointer), 1, func(a *author, v reflect.Value) { a.fill(v, "", 1) }},
		{"no bytes", isBytes, 2, setZero}, randomBytes("16 bytes", 16), randomBytes("a kilobyte", 1024), randomBytes("200 kilobytes", 200<<10),
		{"none", isList, 3, setZero},
		rearranged("only the first", 1, func(int) []int { return []int{0} }),
		rearranged("all but the first", 1, func(n int) []int { return upTo(n)[1:] }),
		rearranged("all but the last", 1, func(n int) []int { return upTo(n - 1) }),
		rearranged("the first and the last swapped", 1, func(n int) []int { i := upTo(n); i[0], i[n-1] = n-1, 0; return i }),
		rearranged("each twice", 1, func(n int) []int { return slices.Repeat(upTo(n), 2) }),
		rearranged("the first 64 times", 1, func(int) []int { return make([]int, 64) }),
		newElements("one made up", 1), newElements("64 made up", 64),
		given("every open slot, with a batch that nobody has", 8, func(a *author) proof.Closings { return a.closeAll(proof.Ordered) }),
		given("every open slot, fenced", 4, func(a *author) proof.Closings { return a.closeAll(proof.Fenced) }),
	}
}

func valueNamed(name string, f *field) *value {
	if i := slices.IndexFunc(values, func(v value) bool { return v.name == name && v.suits(f) }); i >= 0 {
		return &values[i]
	}
	return nil
}

// fill makes something up that suits the present, as an honest sender's would. Lists stay empty, and so do all but the
// first of a message's optional parts.
func (a *author) fill(v reflect.Value, name string, pointers int) {
	switch v.Kind() {
	case reflect.Struct:
		for _, f := range ownFields(v.Type()) {
			if f.Type.Kind() == reflect.Pointer {
				if pointers--; pointers < 0 {
					continue
				}
			}
			a.fill(v.FieldByIndex(f.Index), f.Name, 0)
		}
	case reflect.Pointer:
		if head := a.w.referee.head().Block; head != nil && v.Type() == reflect.TypeFor[*proof.Sealed]() {
			v.Set(reflect.ValueOf(&head.Sealed))
		} else if v.Type() != bundleType {
			v.Set(reflect.New(v.Type().Elem()))
			a.fill(v.Elem(), name, 1)
		}
	case reflect.Array:
		if v.Type() == reflect.TypeFor[ledger.Nonce]() {
			a.w.fill(v.Bytes())
		} else if v.Type() == reflect.TypeFor[canon.Hash]() {
			v.Set(reflect.ValueOf(a.presentHash(name)))
		}
	case reflect.Bool:
		v.SetBool(name == "On" || name == "Current")
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(a.presentNumber(name, v.Type()))
	case reflect.Int64:
		if name == "Time" {
			v.SetInt(max(dawn.Add(a.w.now).UnixNano(), a.sealedTime()+1))
		}
	}
}

func (a *author) presentNumber(name string, t reflect.Type) uint64 {
	if t == reflect.TypeFor[ledger.ValidatorID]() {
		return uint64(a.peer().ID)
	}
	if t == protocolType && name == "Protocol" { // an amendment's, which switches nothing
		return 0
	} else if t == protocolType {
		return uint64(a.w.founding.Protocol)
	}
	switch name {
	case "Committee":
		return uint64(a.instance.Committee)
	case "Term":
		return a.instance.Term
	case "Epoch":
		return a.plan.Epoch
	case "Height":
		return a.w.referee.height() + 1
	case "From":
		return a.w.referee.height()
	case "View":
		if a.Kind == "Call" {
			return a.turn(0)
		} else if a.phase() == proof.Complaint {
			return a.nextView()
		}
		return uint64(a.view())
	case "Phase":
		return uint64(max(a.phase(), proof.Prepare))
	case "Sequence", "Round":
		return a.presentSequence(name)
	case "Count", "State":
		return 1
	}
	return 0
}

func (a *author) presentSequence(name string) uint64 {
	switch {
	case name == "Sequence" && a.phase() >= proof.Complaint:
		return 0
	case name == "Sequence" && a.instance.Committee == proof.Fleet:
		return a.instance.Term
	case a.instance.Committee == proof.Fleet && !a.Processor:
		return max(a.dueRound(), a.at.Round)
	}
	return a.slotAfter(a.dueRound() + 1)
}

func (a *author) presentHash(name string) canon.Hash {
	switch head := a.w.referee.head().Block; {
	case name == "Previous" && head != nil:
		return head.Header.Hash()
	case name == "Digest" && a.phase() < proof.Complaint:
		return a.digests[a.instance]
	}
	return canon.Hash{}
}

func (a *author) sealedTime() int64 {
	if head := a.w.referee.head().Block; head != nil {
		return head.Header.Time
	}
	return 0
}

func (a *author) dueRound() uint64 { return a.closableAt(dawn.Add(a.w.now)) }

// closableAt returns the last round that a header of some time may close.
func (a *author) closableAt(t time.Time) uint64 {
	return min(a.at.RoundAt(*a.w.params(), t), a.at.Gate(a.at.Round), a.at.Plan.LastRound)
}

// slotAfter returns the next round in which the instance has a slot. The fleet has one in all.
func (a *author) slotAfter(round uint64) uint64 {
	if round = max(round, a.plan.FirstRound-1); int(a.instance.Committee) >= a.w.shape.Committees {
		return round + 1
	}
	return a.w.params().NextSlot(int(a.instance.Committee), round)
}

func (a *author) stride() uint64 { return a.slotAfter(a.slotAfter(0)) - a.slotAfter(0) }

func (a *author) openSlots() uint64 {
	first, last := a.slotAfter(a.at.Round), min(a.at.Horizon(*a.w.params()), a.plan.LastRound)
	return (max(last, first)-first)/a.stride() + 1
}

// openSlot counts round the open slots in such a way that a number keeps its slot for as long as that is open.
func (a *author) openSlot(n uint64) uint64 {
	first, count := a.slotAfter(a.at.Round), a.openSlots()
	return first + (n%count+count-first/a.stride()%count)%count*a.stride()
}

func (a *author) lastSlot() uint64 { return a.slotAfter(a.at.Round) + (a.openSlots()-1)*a.stride() }

// view is the one that the liar's core is in.
func (a *author) view() uint32 {
	if a.by == nil || a.plan != a.at.Plan {
		return 0
	}
	status := a.by.core.Status()
	if a.instance.Committee == proof.Fleet {
		return status.SealView
	}
	return status.CommitteeView
}

// phase returns that of the statements which the move makes up.
func (a *author) phase() proof.Phase {
	if a.Kind == "Call" {
		return proof.Complaint
	}
	return proof.Phase(a.Phase)
}

// nextView returns the view after the present one. A complaint of the seal's leader asks for a whole turn.
func (a *author) nextView() uint64 {
	if a.instance.Committee == proof.Fleet && a.phase() == proof.Complaint {
		return uint64(proof.Turn(a.view())) + proof.SealViews
	}
	return uint64(a.view()) + 1
}

// turn returns the first view after the present one that the liar would lead, or one so many of its turns later.
func (a *author) turn(later uint64) uint64 {
	cycle := uint64(a.w.shape.Size)
	if a.instance.Committee == proof.Fleet {
		cycle = proof.SealViews * uint64(len(a.plan.Succession))
	}
	first := a.nextView()
	for view := first; view < first+cycle; view++ {
		if a.by != nil && a.w.leaderOf(a.instance, uint32(view)) == a.by {
			return view + later*cycle
		}
	}
	return first + later*cycle
}

// leaderOf returns who leads a view, or nil if the instance has not begun.
func (w *world) leaderOf(instance proof.Instance, view uint32) *machine {
	switch plan, _ := w.referee.planOf(instance.Term); {
	case w.referee.groupOf(instance).Members == nil:
		return nil
	case instance.Committee == proof.Fleet:
		return w.byID[w.referee.log[instance.Term-1].Epoch.Plan.SealLeader(view)]
	default:
		return w.byID[plan.Committees[instance.Committee].Leader(view)]
	}
}

func (a *author) lyingSeats() (seats uint64) {
	for seat, id := range a.w.referee.groupOf(a.instance).Members {
		if a.w.byID[id].faulty {
			seats |= 1 << seat
		}
	}
	return seats
}

// closeAll closes every slot that a header could, if it were dated as late as voters allow.
func (a *author) closeAll(state proof.SlotState) (closings proof.Closings) {
	params := a.w.params()
	last := a.closableAt(dawn.Add(a.w.now + 1400*ms))
	for round := a.at.Round + 1; round <= last; round++ {
		for lane := range int(params.Wave) {
			closing := proof.Closing{Round: round, Committee: uint16(params.CommitteeAt(round, lane)), State: state}
			a.w.fill(closing.Digest[:8])
			closings = append(closings, closing)
		}
	}
	return closings
}
