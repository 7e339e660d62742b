package messages

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Before protocol 5, a gateway may have hashed a transaction's identifiers with the space around them, and claimed no other key. A copy
// with other space has other keys, and no search can try all space. But the old entry's memo has the identifiers. So a transaction whose
// keys are free is also looked for, by its likeness, among all that the processor had sent by then. What lies beyond a horizon is read from
// the log. Nothing that a message says of its own age counts, since a file that is exported again has a new date.

// oldPayments is that index. A gateway builds it when it first needs it, and it never changes afterwards.
type oldPayments struct {
	turn chan struct{} // holds a value while someone reads or builds the rest

	// The search for the last position before protocol 5 is over once low meets high.
	begun     bool
	low, high uint64
	read      uint64 // how far the history is indexed
	all       []oldPayment
	whole     bool
	// forgotten, if not nil, reads those that the history's horizon hides.
	forgotten *client.Rereading
	gone      bool // validators have pruned some of those, so any transaction may be a copy
	coarse    bool // some memo could not be read
	file      string
}

type oldPayment struct {
	likeness iso20022.Likeness
	position uint64
}

// withoutOldCopies returns some transactions, but for those that turn out to need nothing logged: copies of what an older release may have paid.
func (x *exchange) withoutOldCopies(ctx context.Context, protocol ledger.Protocol, indexes []int) ([]int, error) {
	if x.Genesis.Protocol >= ledger.Protocol5 || protocol < ledger.Protocol5 {
		return indexes, nil
	}
	doubted := slices.DeleteFunc(slices.Clone(indexes), func(i int) bool {
		t := &x.transactions[i]
		return !t.Derived && t.Claim == ledger.Key{} || t.Entry.Amount == 0
	})
	if err := x.lookUp(ctx, doubted, nil); err != nil {
		return nil, err
	}
	if doubted = slices.DeleteFunc(doubted, func(i int) bool { return x.facts[i].isInLog() }); len(doubted) > 0 {
		if err := x.indexOldPayments(ctx); err != nil {
			return nil, err
		}
	}
	for _, i := range doubted {
		x.facts[i].oldCopy = x.old.judge(&x.transactions[i])
	}
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool {
		return decide(&x.transactions[i], &x.facts[i]).action == nothing
	}), nil
}

// judge returns the status of a transaction that may be a copy, or nil. The index must be whole.
func (o *oldPayments) judge(t *iso20022.Transaction) *iso20022.Status {
	likenesses, advice := t.TxIDLikenesses(), "a new TxId and a UETR."
	if likenesses == nil {
		advice = "a UETR, or a new EndToEndId and any TxId or RtrId."
	}
	if t.Derived {
		likenesses = append(likenesses, t.Likenesses()...)
	}
	for _, likeness := range likenesses {
		if at, found := slices.BinarySearchFunc(o.all, oldPayment{likeness: likeness}, byLikeness); found {
			return new(iso20022.Undecided(fmt.Sprintf("This is not submitted, since an older release may have logged it at position %d.", o.all[at].position),
				"Send it with the space that its identifiers had then, to get that status.", "If it is another payment, give only this one "+advice))
		}
	}
	if returnsNew := t.Entry.Returns > o.low && t.Entry.Returns != unknownEnd; o.gone && t.Claim == (ledger.Key{}) && !returnsNew {
		return new(iso20022.Undecided("This is not submitted, since an older release may have logged it in blocks that validators have pruned.",
			"Send it to a gateway that has no horizon. If you know that it is a new payment, give it a UETR."))
	}
	return nil
}

func byLikeness(a, b oldPayment) int { return cmp.Compare(a.likeness, b.likeness) }

// indexOldPayments keeps what it has done when ctx ends, so the next message gets further.
func (s *Service) indexOldPayments(ctx context.Context) error {
	o := &s.old
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if o.whole = o.whole || !o.begun && s.loadOldPayments(); o.whole {
		return nil
	}
	last, err := s.lastOldPosition(ctx)
	if err == nil {
		err = cmp.Or(s.History.Await(ctx, last), s.Client.AwaitMemoKeys(ctx, last))
	}
	for err == nil && o.read < last {
		err = cmp.Or(s.indexPage(ctx, last), ctx.Err())
	}
	if err == nil && o.forgotten != nil {
		if err = o.forgotten.Finish(ctx, s.indexOldEntry); errors.Is(err, client.ErrGone) {
			o.gone, err = true, nil
		}
	}
	if o.whole = err == nil; o.whole {
		slices.SortFunc(o.all, byLikeness)
		s.saveOldPayments()
	}
	return err
}

// lastOldPosition counts a block that no validator keeps as old, which can only make the index larger.
func (s *Service) lastOldPosition(ctx context.Context) (uint64, error) {
	o := &s.old
	if !o.begun {
		o.begun, o.high = true, s.Client.Progress().Position
	}
	for o.low < o.high {
		middle := o.high - (o.high-o.low)/2
		switch protocol, err := s.Client.ProtocolAt(ctx, middle); {
		case errors.Is(err, client.ErrNotFound): // a restart order has left it out, and those need protocol 6
			o.high = middle - 1
		case err != nil && !errors.Is(err, client.ErrGone):
			return 0, err
		case protocol < ledger.Protocol5:
			o.low = middle
		default:
			o.high = middle - 1
		}
	}
	return o.low, nil
}

func (s *Service) indexPage(ctx context.Context, last uint64) error {
	const pageEvents = 4096
	o := &s.old
	events, through, err := s.History.Events(o.read, pageEvents)
	if errors.As(err, new(*history.BeyondHorizon)) {
		o.all, o.read = nil, min(s.History.Floor(), last)
		o.forgotten = s.Client.Reread(o.read)
		return nil
	} else if err != nil {
		return err
	}
	for i := range events {
		s.indexOldEntry(&events[i])
	}
	o.read = through
	return nil
}

func (s *Service) indexOldEntry(e *ledger.Logged) {
	o := &s.old
	if e.Position > o.low || e.Processor != s.Processor || e.Kind != ledger.Transfer || !e.Outcome.Succeeded() || e.IsNotice() {
		return
	}
	if details, read := s.decrypt(&e.Entry, e.Position, s.Processor, e.To.Processor); read {
		o.all = append(o.all, oldPayment{iso20022.LoggedLikeness(&e.Entry, &details), e.Position})
		if id, padded := iso20022.PaddedTxID(&details); padded {
			o.all = append(o.all, oldPayment{id, e.Position})
		}
	} else if s.mayHoldDetails(*e) {
		o.all, o.coarse = append(o.all, oldPayment{iso20022.LoggedLikeness(&e.Entry, nil), e.Position}), true
	}
}

// oldPaymentBytes is what one takes in the index's file, after a checksum. The file only saves reading the log again.
const oldPaymentBytes = 8 + 8

func (s *Service) withChecksum(records []byte) []byte {
	sum := canon.Sum("old payments", s.Network[:], binary.BigEndian.AppendUint16(nil, uint16(s.Processor)), records)
	return append(sum[:], records...)
}

// saveOldPayments keeps an index that the next start would need the log for, which may be pruned by then, unless that might give a better one.
func (s *Service) saveOldPayments() {
	o := &s.old
	if s.Horizon == 0 && o.forgotten == nil || o.gone || o.coarse {
		return
	}
	var records []byte
	for _, p := range o.all {
		records = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(records, uint64(p.likeness)), p.position)
	}
	if err := durable.WriteFile(o.file, s.withChecksum(records), 0o600); err != nil {
		s.Logger.Warn("the index of older releases' payments cannot be saved, so the next start reads the log again", "error", err)
	}
}

// loadOldPayments reports whether the file is sound.
func (s *Service) loadOldPayments() bool {
	file, _ := os.ReadFile(s.old.file)
	records := file[min(len(file), len(canon.Hash{})):]
	if !bytes.Equal(file, s.withChecksum(records)) {
		return false
	}
	for r := range slices.Chunk(records, oldPaymentBytes) {
		s.old.all = append(s.old.all, oldPayment{iso20022.Likeness(binary.BigEndian.Uint64(r)), binary.BigEndian.Uint64(r[8:])})
	}
	return true
}
