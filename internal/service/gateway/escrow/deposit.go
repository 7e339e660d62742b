package escrow

import (
	"cmp"
	"context"
	"encoding/base64"
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// signReference is only for whoever reads the log.
const signReference = "a tagger is deposited"

// pollEvery is how often AwaitDeposit looks.
const pollEvery = 10 * time.Millisecond

// AwaitDeposit repeats Deposit until all is logged. Nothing that a tagger has named may be submitted before that: entries are
// logged in any order, and a gateway may be lost with its key at any time.
func (s *Service) AwaitDeposit(ctx context.Context) error {
	for {
		if logged, err := s.Deposit(ctx); logged || err != nil {
			return err
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Deposit reports whether the log has each tagger's deposit with the authority's present memo key, and its sign. It submits
// what is missing, and waits for no seal.
func (s *Service) Deposit(ctx context.Context) (allLogged bool, _ error) {
	if s.Processor == ledger.Authority || s.Client.Roster().Protocol < ledger.FirstPayingProtocol { // nobody holds the authority's own
		return true, nil
	}
	held, _, err := s.Taggers()
	if err != nil {
		return false, err
	}
	authority := s.Client.MemoKeys(ledger.Authority)[0]
	held = slices.DeleteFunc(held, func(t keys.Tagger) bool {
		_, logged := s.deposited.Load(signKey(t.Public, authority))
		return logged
	})
	if len(held) == 0 {
		return true, nil
	}
	own, err := s.Client.OwnMemoKeys()
	if err != nil {
		return false, err
	}
	wrappers := s.ownWrappers(own, authority)
	if len(wrappers) == 0 { // an unsound key can hold nothing
		return true, nil
	}
	var entries []ledger.Entry
	attest := func(key ledger.Key, reference string) {
		entries = append(entries, ledger.Entry{Kind: ledger.Attest, Key: key, From: ledger.Account{Processor: s.Processor}, Reference: reference})
	}
	allLogged = true
	for _, t := range held {
		deposits, sign := depositKeys(t.Public, wrappers), signKey(t.Public, authority)
		known, err := s.Client.Known(ctx, append(deposits, sign)...)
		if err != nil {
			return false, err
		}
		logged := slices.ContainsFunc(deposits, func(key ledger.Key) bool { return known[key].Position != 0 })
		_, submitted := known[deposits[0]]
		due := !submitted && !logged
		if due {
			attest(deposits[0], base64.StdEncoding.EncodeToString(wrappers[0].Wrap(t)))
		}
		if result, found := known[sign]; !found || due && result.Position == 0 { // what is pending may be a caller's
			attest(sign, signReference)
		} else if logged && result.Position != 0 {
			s.deposited.Store(sign, true)
			continue
		}
		allLogged = false
	}
	if len(entries) == 0 {
		return allLogged, nil
	}
	return false, s.submit(entries)
}

// LostBy returns a position after which no gateway has logged anything under some lost memo keys, or the greatest if it knows none.
// That is the first deposit of a later key under that key's own wrapper, which is made only while the key is in force.
func (s *Service) LostBy(ctx context.Context, lost []keys.MemoPublic) (uint64, error) {
	own, err := s.Client.OwnMemoKeys()
	if err != nil {
		return math.MaxUint64, err
	}
	all, authorities := s.Client.MemoKeys(s.Processor), distinct(s.Client.MemoKeys(ledger.Authority))
	last := slices.IndexFunc(all, func(public keys.MemoPublic) bool { return slices.Contains(lost, public) })
	var deposits []ledger.Key
	for _, key := range own {
		if public := key.Public(); last >= 0 && slices.Contains(all[:last], public) && !slices.Contains(all[last:], public) {
			deposits = append(deposits, depositKeys(public, s.wrappersOf(key, s.Processor, authorities...))...)
		}
	}
	known, err := s.Client.Known(ctx, deposits...)
	first := uint64(math.MaxUint64)
	for _, deposit := range known {
		first = min(first, cmp.Or(deposit.Position, first))
	}
	return first, err
}

// submit repeats an entry that is dropped, as a sign is when it waits behind a caller's entry and that is withdrawn.
func (s *Service) submit(entries []ledger.Entry) error {
	return s.Client.Submit(entries, func(i int, result client.Result) {
		if result.Status == client.Pending {
			_ = s.submit(entries[i : i+1]) // otherwise the next message does
		}
	})
}
