package pending

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An entry with a ledger.Condition ends a chain, which may have no other member. The condition's keys keep that chain out of the
// queue as its own do, and are not taken by it. A rival of a later era logs under a key that the condition cannot have. But
// it must take the generation to do so, and the queue is checked again, era and all, before this Writer sends any more.

// awaited returns a pending key that the chain must wait for.
func (s *Set) awaited(chain []ledger.Entry) (_ ledger.Key, found bool) {
	for i := range chain {
		if s.isPending(chain[i].Key) {
			return chain[i].Key, true
		}
		if answers := s.guarded[chain[i].Key]; len(answers) > 0 {
			return answers[0], true
		}
	}
	if c := chain[len(chain)-1].Condition; c != nil {
		for _, key := range c.Free {
			if s.isPending(key) {
				return key, true
			}
		}
	}
	return ledger.Key{}, false
}

// keepCondition notes that of an entry which is being queued.
func (s *Set) keepCondition(e *ledger.Entry) {
	if s.conditions[e.Key] = e.Condition; e.Kind.Resolves() {
		for _, key := range e.Condition.Free {
			s.guarded[key] = append(s.guarded[key], e.Key)
		}
	}
}

func (s *Set) dropCondition(of ledger.Key) {
	if c := s.conditions[of]; c != nil && len(s.guarded) > 0 {
		for _, key := range c.Free {
			if s.guarded[key] = slices.DeleteFunc(s.guarded[key], func(answer ledger.Key) bool { return answer == of }); len(s.guarded[key]) == 0 {
				delete(s.guarded, key)
			}
		}
	}
	delete(s.conditions, of)
}

// unmet returns Pending if a condition holds. Otherwise it gives the record of the first key that is not free, if there is one.
func (s *Set) unmet(c *ledger.Condition) (env.Record, env.Status) {
	for _, key := range c.Free {
		if record, found := s.keys.Find(key); found && record.Forgotten() {
			return record, env.Forgotten
		} else if found {
			record.Contents = env.Contents{0: byte(ledger.Claim)} // those of no entry, since it is never this one's
			return record, env.Conflict
		}
	}
	if c.Era != (ledger.Era{Protocol: s.head.Roster().Protocol, Key: s.head.Cursor().Tip.Key}) {
		return env.Record{}, env.Conflict
	}
	return env.Record{}, env.Pending
}

// goesWithoutFirst reports whether a chain begins with its shared claim, and that is logged.
func goesWithoutFirst(chain []ledger.Entry, records []env.Record, c *ledger.Condition) bool {
	return c != nil && c.Shared != ledger.Key{} && c.Shared == chain[0].Key && chain[0].Kind == ledger.Claim && len(chain) > 1 &&
		records[0].Position != 0 && !records[0].Forgotten()
}

// Known returns the results of those keys that are logged, pending or forgotten, as of the head. Unless it is whole, there may be more.
func (s *Set) Known(keys []ledger.Key) (known map[ledger.Key]env.Result, whole bool) {
	known = map[ledger.Key]env.Result{}
	for _, key := range keys {
		if record, found := s.keys.Find(key); found && (!record.Forgotten() || !s.Has(key)) {
			known[key] = record.Result(record.Contents)
		} else if s.Has(key) {
			known[key] = env.Result{Key: key, Status: env.Pending}
		}
	}
	return known, s.keys.Ready()
}

// IsLogged reports whether an entry's key is known to be logged with just its contents.
func (s *Set) IsLogged(e *ledger.Entry) bool {
	record, found := s.keys.Find(e.Key)
	return found && record.Result(env.ContentsOf(e)).Status == env.Committed
}
