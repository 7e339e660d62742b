package escrow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A caller can foresee a sign's key, and log a payment under it. A deposit that is made after that has no sign of its own, so the
// payment may stand for one. If the authority has lost that memo key, no release will ever tell. The log can: a deposit and its sign are
// submitted together, so only one that no sign follows can be that deposit, and only if no known wrapper accounts for it.

// takenSigns is what is known of signs' keys that callers have taken.
type takenSigns struct {
	empty  sync.Map                     // a set of those that stand for no deposit
	wanted atomic.Bool                  // that the log be read again
	lone   atomic.Pointer[[]ledger.Key] // the keys of the deposits that no sign follows, once it has been

	// Only readAgain uses these.
	reading  *client.Rereading
	deposits map[uint64]ledger.Key // by position
	signs    map[uint64]bool
}

// standsForNothing reports whether the entry under a sign's key is known to be a caller's, with no deposit behind it.
func (s *Service) standsForNothing(ctx context.Context, sign client.Result) bool {
	if _, known := s.taken.empty.Load(sign.Key); known {
		return true
	}
	if logged, err := s.Client.EntryAt(ctx, sign.Position); err != nil || logged.Kind == ledger.Attest {
		return false
	}
	lone := s.taken.lone.Load()
	if lone == nil {
		s.taken.wanted.Store(true)
		return false
	}
	var wrappers []keys.Wrapper
	for _, authority := range distinct(s.Client.MemoKeys(ledger.Authority)) {
		some, _, _ := s.wrappersWith(ctx, authority) // without them, fewer are accounted for
		wrappers = append(wrappers, some...)
	}
	left := slices.Clone(*lone)
	for _, public := range distinct(s.Client.MemoKeys(s.Processor)) {
		if len(left) > 0 {
			named := depositKeys(public, wrappers)
			left = slices.DeleteFunc(left, func(key ledger.Key) bool { return slices.Contains(named, key) })
		}
	}
	if len(left) == 0 {
		s.taken.empty.Store(sign.Key, true)
	}
	return len(left) == 0
}

// readAgain finds the deposits that no sign follows, if they are wanted. It begins only once the gateway's key is the
// processor's, when no lost key can log any more. After an error, the next call goes on.
func (s *Service) readAgain(ctx context.Context) error {
	t := &s.taken
	if !t.wanted.Load() || t.lone.Load() != nil || s.IsLearning() || s.Memos.CheckKey() != nil {
		return nil
	}
	if t.reading == nil {
		s.Logger.Warn("a caller has taken the key of a deposit's sign, so the processor's entries are read again to look for that deposit")
		t.reading, t.deposits, t.signs = s.Client.Reread(s.Client.Progress().Position), map[uint64]ledger.Key{}, map[uint64]bool{}
	}
	err := t.reading.Finish(ctx, func(l *ledger.Logged) {
		switch {
		case l.Kind != ledger.Attest || l.Reference == "":
		case l.Reference == signReference:
			t.signs[l.Position] = true
		default:
			t.deposits[l.Position] = l.Key
		}
	})
	if err != nil {
		return err
	}
	lone := []ledger.Key{}
	for position, key := range t.deposits {
		if !t.signs[position+1] {
			lone = append(lone, key)
		}
	}
	t.lone.Store(&lone)
	return nil
}
