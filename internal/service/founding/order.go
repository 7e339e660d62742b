package founding

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Restart is what the proposer of a restart order wants.
type Restart struct {
	// Last is the last header to keep.
	Last *proof.Sealed
	Now  time.Time
	// Opened says how many accounts some processors have opened at most after that header. Any other may have used its whole quota.
	Opened map[ledger.ProcessorID]uint32
	// Approvers, if any, are the names of just a threshold of operators.
	Approvers []string
	// LostKeys has the keys that processors' gateways say they were given after that header.
	LostKeys map[ledger.ProcessorID]keys.Public
	// LostMemoKeys has the memo keys that any gateway says processors were given after it.
	LostMemoKeys map[ledger.ProcessorID][]keys.MemoPublic
	// OldClients has the processors whose gateways are too old to say that.
	OldClients []ledger.ProcessorID
}

// leavesKey reports whether a processor's key would go on spending, without the changes having said so.
func (c *Changes) leavesKey(roster *ledger.Roster, p ledger.ProcessorID) bool {
	if p.Book() > len(roster.Processors) || roster.Suspended(p) || slices.Contains(c.Suspend, p) || slices.Contains(c.Reinstate, p) {
		return false
	}
	name := roster.Party(p).Name
	return !slices.ContainsFunc(c.RekeyProcessors, func(m Member) bool { return m.Name == name && (m.Role == Authority) == (p == ledger.Authority) })
}

// checkHeard does not take the silence of a gateway that cannot tell of a lost rotation for its word that there was none.
func (c *Changes) checkHeard(roster *ledger.Roster) error {
	suspended := c.Unconfirmed(roster)
	unheard := slices.DeleteFunc(slices.Clone(c.Restart.OldClients), func(p ledger.ProcessorID) bool {
		return !c.leavesKey(roster, p) || slices.Contains(suspended, p)
	})
	if len(unheard) > 0 {
		return fmt.Errorf("gateways of processors %v are too old to say whether the lost blocks replaced their keys, and to follow this order; "+
			"have them upgraded and started again, or give each of those processors --suspend, or --reinstate if its key is unchanged", unheard)
	}
	return nil
}

// Unconfirmed returns the processors whose keys a restart order would set back, and of which the changes say nothing. A former key may
// have been replaced because it was stolen, so the order suspends them. It does not install the later one, which is only a stranger's word.
func (c *Changes) Unconfirmed(roster *ledger.Roster) (unconfirmed []ledger.ProcessorID) {
	if c.Restart == nil {
		return nil
	}
	for p, key := range c.Restart.LostKeys {
		if c.leavesKey(roster, p) && roster.Party(p).Key != key {
			unconfirmed = append(unconfirmed, p)
		}
	}
	for p, memoKeys := range c.Restart.LostMemoKeys {
		if c.leavesKey(roster, p) && slices.ContainsFunc(memoKeys, func(key keys.MemoPublic) bool { return !amendmentGave(roster, p, key) }) {
			unconfirmed = append(unconfirmed, p)
		}
	}
	slices.Sort(unconfirmed)
	return slices.Compact(unconfirmed)
}

func amendmentGave(roster *ledger.Roster, p ledger.ProcessorID, key keys.MemoPublic) bool {
	for _, a := range roster.Amendments {
		for _, k := range a.ProcessorKeys {
			if k.Processor == p && k.MemoKey == key {
				return true
			}
		}
	}
	return false
}

// mostLeftOut is how many accounts an order leaves out unasked, in all books together. Those take 256 MiB of every validator's memory.
const mostLeftOut = 1 << 25

func (r *Restart) addTo(p *Proposal, roster *ledger.Roster) (err error) {
	a := &p.Amendment
	if a.Restart, err = orderFor(*r.Last, roster); err != nil {
		return err
	}
	if p.Approvers, err = approversNamed(roster, r.Approvers); err != nil {
		return err
	}
	if p.Last = r.Last; roster.Protocol < ledger.Protocol7 {
		a.Protocol = cmp.Or(a.Protocol, ledger.Protocol7)
	}
	if max(a.Protocol, roster.Protocol) < ledger.Protocol7 {
		return fmt.Errorf("a restart order must also switch to protocol %d or later", ledger.Protocol7)
	}
	a.LeftOut = ledger.LeftOut{Date: max(r.Now.Unix(), roster.LastOrderDate()), Accounts: roster.Genesis.Quota.NewAccounts}
	counts, assumed := map[ledger.ProcessorID]uint32{}, uint64(0)
	for book := range len(roster.Processors) + len(a.Processors) + 1 {
		owner := ledger.BookOwner(book)
		for amendments := int(a.Restart.InForce); amendments <= len(roster.Amendments); amendments++ {
			counts[owner] = max(counts[owner], roster.After(amendments).Quota(owner).NewAccounts)
		}
		for _, change := range a.Quotas { // it may repeat a lost amendment
			if change.Processor == owner {
				counts[owner] = max(counts[owner], change.NewAccounts)
			}
		}
		if _, told := r.Opened[owner]; !told {
			assumed += uint64(counts[owner])
		}
	}
	if assumed > mostLeftOut {
		return fmt.Errorf("the quotas let the lost blocks open %d accounts, whose numbers would take %d MiB of every validator's memory; "+
			"ask the processors with the largest quotas how many they have opened, and give that with --opened", assumed, assumed>>17)
	}
	maps.Copy(counts, r.Opened)
	for _, owner := range slices.Sorted(maps.Keys(counts)) {
		if counts[owner] != a.LeftOut.Accounts {
			a.LeftOut.Exceptions = append(a.LeftOut.Exceptions, ledger.AccountGap{Processor: owner, Accounts: counts[owner]})
		}
	}
	return nil
}

// orderFor returns the order that keeps a header, if the roster or one before it has sealed that.
func orderFor(last proof.Sealed, roster *ledger.Roster) (ledger.Restart, error) {
	h := &last.Header
	sealer, next := roster.Former(h.Roster), roster.Former(h.NextRoster)
	if sealer == nil || next == nil {
		return ledger.Restart{}, fmt.Errorf("header %d is of a roster that these amendments do not make", h.Height)
	}
	h.Version = sealer.Protocol // which JSON leaves out
	if err := last.Verify(keys.BLS, sealer); err != nil {
		return ledger.Restart{}, fmt.Errorf("header %d was never sealed, so no log can go on from it: %w", h.Height, err)
	}
	return ledger.Restart{Height: h.Height, Position: h.Position, Header: h.Hash(), InForce: uint32(len(next.Amendments))}, nil
}

// checkLast holds a restart order to a seal. The proposer, and the validator that it has asked, may lie.
func (p *Proposal) checkLast(before *ledger.Roster) error {
	if !p.Amendment.IsOrder() {
		return nil
	} else if p.Last == nil {
		return errors.New("the proposal has no seal of the header that it goes on from; propose the order again with this release")
	}
	order, err := orderFor(*p.Last, before)
	if err == nil && order != p.Amendment.Restart {
		err = errors.New("the proposal's seal is not that of the header that it goes on from")
	}
	return err
}

func (r *Review) describeOrder(a *ledger.Amendment) {
	order, left := a.Restart, &a.LeftOut
	r.say("restart the log after position %d, at height %d and header %v, and give up every later block and its receipts", order.Position, order.Height, order.Header)
	if later := len(r.Before.Amendments) - int(order.InForce); later > 0 {
		r.say("put in force the last %d of the earlier amendments, which were not in force at that header", later)
	}
	r.say("leave out the positions up to %d, which no log can have passed by %s", r.After.Skipped(), time.Unix(left.Date, 0).UTC().Format(time.RFC3339))
	total := uint64(0)
	for book := range len(r.After.Processors) + 1 {
		total += r.After.AccountsLeftOut(ledger.BookOwner(book))
	}
	r.say("close the next %d account numbers of each processor, beyond those of any order that this one replaces, since the lost blocks may have given those out; in all they take %d MiB of each validator's memory",
		left.Accounts, total>>17)
	for _, gap := range left.Exceptions {
		r.say("for processor %d, close %d in place of that many", gap.Processor, gap.Accounts)
	}
}
