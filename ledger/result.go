package ledger

import "github.com/tidewater-ledger/tidewater/canon"

// Skip says why an ordered bundle got no positions.
type Skip uint8

// The reasons. Their numbers are part of the log's format.
const (
	NotSkipped Skip = iota
	Forged          // badly signed, or not by the processor's writer
	Stale           // of another generation than the current one, or a swap that lost
	Repeated        // its identity is in the log already
	Early           // its number is beyond the window
)

func (s Skip) String() string {
	return nameOf([]string{"logged", "forged", "stale", "repeated", "early"}, uint8(s))
}

// Result is what became of one ordered bundle. If it was skipped, the other fields are zero.
type Result struct {
	Skip  Skip   `json:"-"`
	First uint64 `json:"first"` // the position of its first entry
	// Accounts is how many accounts the processor had before it. The accounts that the bundle opens
	// take the indexes from there on.
	Accounts uint32 `json:"accounts"`
	// Rejections lists the entries whose outcome is not Posted, by ascending index.
	Rejections []Rejection `json:"rejections,omitempty"`
}

// Rejection is the outcome of an entry that changed nothing.
type Rejection struct {
	Index   uint16  `json:"index"`
	Outcome Outcome `json:"outcome"`
}

// Code implements canon.Value.
func (r *Result) Code(c *canon.Codec) {
	if canon.U8(c, &r.Skip); r.Skip != NotSkipped {
		return
	}
	canon.U64(c, &r.First)
	canon.U32(c, &r.Accounts)
	canon.List(c, &r.Rejections, MaxEntries, func(c *canon.Codec, rejection *Rejection) {
		canon.U16(c, &rejection.Index)
		canon.U8(c, &rejection.Outcome)
	})
}

// Leaf commits to a bundle's keys, contents, positions and outcomes.
func (r *Result) Leaf(label *Label) canon.Hash {
	digest := label.Digest()
	return canon.Sum("result", digest[:], canon.Encode(r))
}

// Logged is an entry with its place in history.
type Logged struct {
	Entry
	Position uint64
	Outcome  Outcome
	Opened   uint32 // the new account's index, if the entry is a posted Open
	Bytes    []byte // the entry's encoding
}

// Each calls visit for every entry of a bundle that was logged with result r. The value is reused.
func (r *Result) Each(b *Bundle, visit func(*Logged)) {
	if r.Skip != NotSkipped {
		return
	}
	var l Logged
	rejections, opened := r.Rejections, r.Accounts
	for i, rest := uint16(0), b.Payload; ; i++ {
		n := l.Read(b.ID.Processor, rest)
		if n == 0 {
			return
		}
		l.Position, l.Outcome, l.Opened = r.First+uint64(i), Posted, 0
		l.Bytes, rest = rest[:n], rest[n:]
		if len(rejections) > 0 && rejections[0].Index == i {
			l.Outcome, rejections = rejections[0].Outcome, rejections[1:]
		} else if l.Kind == Open {
			l.Opened, opened = opened, opened+1
		}
		visit(&l)
	}
}

// Changes calls change for each balance that the entry changed. Adding the amounts redoes the entry,
// and subtracting them undoes it, in any order.
func (l *Logged) Changes(change func(account Account, amount int64)) {
	if l.Outcome != Posted || !l.Kind.Moves() {
		return
	}
	if l.Kind != Issue {
		change(l.From, -l.Amount)
	}
	if l.Kind != Redeem {
		change(l.To, l.Amount)
	}
}

// Credits reports whether the entry belongs in its payee's Tip.Credits.
func (l *Logged) Credits() bool {
	return l.Outcome == Posted && l.Kind.Moves() && l.To.Processor != l.From.Processor
}
