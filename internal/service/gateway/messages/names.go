package messages

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file gives a transaction its keys in the log. Anyone can derive a transaction's own from a guess of its identifier, so from
// protocol 4 on they are hashed again under the processor's memo key. An earlier copy may be logged under the plain hash or a former
// memo key. Those keys go in the entry's condition, which the client checks and does not log.
//
// A lost memo key leaves no way to find such a copy by its identifier. But a copy has the same accounts, amount and reference,
// which are in the log anyway. So an entry with a derived key also takes a mark, which is a key made of those and of the public memo key.

// naming is how keys are derived in one era.
type naming struct {
	era     ledger.Era
	secrets []keys.Tagger // from the present one back; none under protocol 3, where older gateways must derive the same keys
	lost    []keys.MemoPublic
}

// naming reads the era first, so the secrets are no older than that. If they are newer, the client refuses the era.
func (s *Service) naming(ctx context.Context) (*naming, error) {
	at := s.Client.Progress()
	n := &naming{era: ledger.Era{Protocol: at.Protocol, Key: at.Key}}
	if at.Protocol < ledger.Protocol4 {
		return n, nil
	}
	err := s.Client.AwaitMemoKeys(ctx, at.Position)
	if err != nil {
		return nil, err
	}
	if p := s.memos.CheckKey(); p != nil {
		return nil, p
	}
	own, err := s.Client.OwnMemoKeys()
	for _, key := range own {
		n.secrets = append(n.secrets, key.Tagger())
	}
	for _, public := range s.Client.MemoKeys(s.Processor) {
		isIts := func(t keys.Tagger) bool { return t.Public == public }
		if slices.ContainsFunc(n.secrets, isIts) {
			continue
		}
		if at := slices.IndexFunc(s.memos.Kept, isIts); at >= 0 {
			n.secrets = append(n.secrets, s.memos.Kept[at])
		} else {
			n.lost = append(n.lost, public)
		}
	}
	return n, err
}

// spellings returns the present key for a plain hash, and then those of earlier eras.
func (n *naming) spellings(plain ledger.Key) []ledger.Key {
	all := make([]ledger.Key, 0, len(n.secrets)+1)
	for _, secret := range n.secrets {
		all = append(all, iso20022.KeyLike(plain, secret.Tag(plain[:])))
	}
	return slices.Insert(all, min(1, len(all)), plain)
}

// names are the keys of one transaction.
type names struct {
	key        ledger.Key
	claims     []ledger.Key // its Unpadded and its Claim, if it has them; e0575b3 looks for the latter just before the payment
	former     []ledger.Key // of whichever of those are derived
	mark       ledger.Key   // zero if it needs none
	lostMarks  []ledger.Key
	rejections []rejection // those under the present secret come first
	fence      fence
}

func (n *naming) of(t *iso20022.Transaction) names {
	m := names{key: t.Entry.Key, rejections: n.rejections(t)}
	spell := func(plain ledger.Key) ledger.Key {
		all := n.spellings(plain)
		m.former = append(m.former, all[1:]...)
		return all[0]
	}
	plain := t.Claim
	if t.Derived {
		plain, m.key = t.Entry.Key, spell(t.Entry.Key)
	}
	for _, claim := range []ledger.Key{t.Unpadded, t.Claim} {
		if claim == (ledger.Key{}) {
			continue
		}
		if claim = spell(claim); claim != m.key {
			m.claims = append(m.claims, claim)
		}
	}
	if len(n.secrets) == 0 || plain == (ledger.Key{}) {
		return m
	}
	e := t.Entry
	if t.FromRouted { // a copy has the same mark under any directory
		e.From = ledger.Account{}
	}
	if t.ToRouted {
		e.To = ledger.Account{}
	}
	visible := (&ledger.Entry{From: e.From, To: e.To, Amount: e.Amount, Returns: e.Returns, Reference: e.Reference}).Append(nil)
	mark := func(public keys.MemoPublic) ledger.Key {
		return iso20022.KeyLike(plain, canon.Sum("message-mark", public[:], visible))
	}
	m.mark = mark(n.secrets[0].Public)
	for _, public := range n.lost {
		m.lostMarks = append(m.lostMarks, mark(public))
	}
	return m
}

// others returns the keys that must be free, besides those that the transaction takes.
func (m *names) others() []ledger.Key {
	all := slices.Concat(m.former, m.lostMarks)
	for _, r := range m.rejections {
		all = append(all, r.key)
	}
	return append(all, m.fence.keys...)
}

// all returns every key under which the log may have decided on the transaction.
func (m *names) all() []ledger.Key {
	return slices.Concat([]ledger.Key{m.key}, m.others(), m.claims)
}

// outcome is what the log has under a transaction's names. It is zero if that is not known.
type outcome struct {
	client.Result
	lookAlike bool   // the result is that of a lost key's mark, which stands before its entry
	rejection string // the code, if the result is that of a rejection
	fenced    bool   // it is that of a fence
}

// isCopy reports whether the result is that of an entry which has to be compared with the transaction.
func (o *outcome) isCopy() bool {
	return o.Status == client.Conflict && o.Position != 0 && !o.lookAlike && o.rejection == "" && !o.fenced
}

// outcomeOf takes the result that a transaction's entry has got, which may be that of any of its names.
func (m *names) outcomeOf(t *iso20022.Transaction, r client.Result) outcome {
	if r.Position != 0 && slices.Contains(m.lostMarks, r.Key) {
		return outcome{Result: r, lookAlike: true}
	}
	if r.Position != 0 && slices.Contains(m.fence.keys, r.Key) {
		return outcome{Result: r, fenced: true}
	}
	if at := slices.IndexFunc(m.rejections, func(each rejection) bool { return each.key == r.Key }); r.Position != 0 && at >= 0 {
		return outcome{Result: r, rejection: m.rejections[at].code}
	}
	if r.Status == client.Conflict && r.Key != m.key && !t.Derived { // its TxId is taken, and its UETR is not
		return outcome{Result: client.Result{Status: client.Conflict}}
	}
	return outcome{Result: r}
}

// appendChain adds the entries that take all of a transaction's keys or none.
func (s *Service) appendChain(entries []ledger.Entry, t *iso20022.Transaction, m *names, era ledger.Era) []ledger.Entry {
	for _, key := range append([]ledger.Key{m.mark}, m.claims...) {
		if key != (ledger.Key{}) {
			entries = append(entries, ledger.Entry{Kind: ledger.Claim, Key: key, Linked: true})
		}
	}
	e := t.Entry
	e.Key, e.Condition = m.key, &ledger.Condition{Free: m.others(), Shared: m.mark, Era: era}
	s.memos.Encrypt(&e, e.To.Processor, t.Details.Encode(), t.Identity())
	return append(entries, e)
}

// renameAfter lets the client tell of an era that has just begun.
const renameAfter = 20 * time.Millisecond

// log commits some transactions, and sets their outcomes. One is named again if its era ends first. There is an error only if
// nothing has been submitted.
func (x *exchange) log(ctx context.Context, indexes []int, commit func([]ledger.Entry) ([]client.Result, error)) error {
	if len(indexes) == 0 {
		return nil
	}
	n, err := x.naming(ctx)
	if err != nil {
		return err
	}
	var entries []ledger.Entry
	named, ends := make([]names, len(indexes)), make([]int, len(indexes)+1)
	fences, err := x.findFences(ctx, n, slices.DeleteFunc(slices.Clone(indexes), x.rejectsForGood))
	if err != nil {
		return err
	}
	for k, i := range indexes {
		t := &x.transactions[i]
		named[k] = n.of(t)
		if named[k].fence = fences[i]; t.Fault == nil && !fences[i].opens {
			entries = x.appendChain(entries, t, &named[k], n.era)
		} else {
			entries = append(entries, x.claimInstead(i, &named[k], n.era))
		}
		ends[k+1] = len(entries)
	}
	results, err := commit(entries)
	if len(results) == 0 {
		return err
	}
	var again []int
	for k, i := range indexes {
		claims, own := results[ends[k]:ends[k+1]-1], results[ends[k+1]-1]
		claimed := slices.IndexFunc(claims, func(r client.Result) bool { return slices.Contains(named[k].claims, r.Key) && r.Position != 0 })
		if barred := own.Status == client.Conflict && own.Position == 0; barred && claimed < 0 {
			again = append(again, i)
			continue
		} else if barred && x.transactions[i].Derived { // perhaps by a copy with other space
			own = claims[claimed]
			own.Status = client.Conflict
		}
		x.outcomes[i] = named[k].outcomeOf(&x.transactions[i], own)
	}
	if len(again) > 0 && ctx.Err() == nil {
		time.Sleep(renameAfter)
		_ = x.log(ctx, again, commit) // or they stay pending
	}
	return nil
}

// recall sets the outcomes of those of some transactions that the client knows to be logged, as if they had been submitted. It asks no
// validator, and returns those of which the client knows nothing.
func (x *exchange) recall(ctx context.Context, indexes []int) (unknown []int, err error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	n, err := x.naming(ctx)
	if err != nil {
		return nil, err
	}
	named, wanted := make([]names, len(indexes)), make([][]ledger.Key, len(indexes))
	for k, i := range indexes {
		named[k] = n.of(&x.transactions[i])
		wanted[k] = named[k].all()
	}
	known, err := x.Client.Known(ctx, slices.Concat(wanted...)...)
	if err != nil {
		return nil, err
	}
	for k, i := range indexes {
		at := slices.IndexFunc(wanted[k], func(key ledger.Key) bool { _, found := known[key]; return found })
		if at < 0 {
			unknown = append(unknown, i)
		} else if result := known[wanted[k][at]]; result.Status == client.Committed {
			result.Status = client.Conflict
			x.outcomes[i] = named[k].outcomeOf(&x.transactions[i], result)
		} else {
			x.outcomes[i].Result = result
		}
	}
	return unknown, nil
}
