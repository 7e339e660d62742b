// Package escrow keeps a processor's taggers for as long as the log lasts. Without a tagger, nobody can tell which identifiers of
// ISO 20022 were used under its memo key.
//
// A gateway deposits each tagger in the log, wrapped under a secret that its memo key shares with the authority's. Once an amendment
// has replaced a processor's key, the authority's gateway releases those secrets to the new one. Validators can compute none of them,
// and need no rule for this: a deposit is an attest, and a release is a notice. See docs/reference/formats.md.
package escrow

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Service is safe for concurrent use.
type Service struct {
	*view.View
	Memos *memos.Keyring
	// ForgetLost takes messages without the taggers that the authority has not released. It is off by default: see
	// --forget-lost-identifiers in cmd/tidewater/gateway.go.
	ForgetLost bool

	deposited sync.Map // a set of the keys of signs that are logged, as their deposits are
	taken     takenSigns
}

// Taggers returns those of the processor's memo keys, from the present one back, and the keys whose taggers the gateway lacks.
func (s *Service) Taggers() (held []keys.Tagger, lost []keys.MemoPublic, err error) {
	own, err := s.Client.OwnMemoKeys()
	listed, kept := map[keys.MemoPublic]bool{}, map[keys.MemoPublic]keys.Tagger{}
	for _, key := range own {
		held, listed[key.Public()] = append(held, key.Tagger()), true
	}
	for _, t := range s.Client.Taggers() {
		kept[t.Public] = t
	}
	for _, public := range s.Client.MemoKeys(s.Processor) {
		if listed[public] {
			continue
		}
		if t, found := kept[public]; found {
			held = append(held, t)
		} else {
			lost = append(lost, public)
		}
		listed[public] = true
	}
	return held, lost, err
}

// wrapperContext names the processor, since nothing keeps one from taking another's public memo key for its own.
func wrapperContext(network canon.Hash, p ledger.ProcessorID) canon.Hash {
	return canon.Sum("tagger-wrapper", network[:], binary.BigEndian.AppendUint16(nil, uint16(p)))
}

// depositKeys are those of a tagger's deposit under each wrapper. No caller can foresee them, and so none can take one.
func depositKeys(tagger keys.MemoPublic, wrappers []keys.Wrapper) (all []ledger.Key) {
	for _, w := range wrappers {
		all = append(all, iso20022.KeyLike(ledger.Key{}, canon.Sum("tagger-deposit", w[:], tagger[:])))
	}
	return all
}

// signKey is taken if a tagger may be deposited with one of the authority's memo keys. It tells a gateway without any secret to wait
// for the release. Anyone can foresee it, so any entry under it will do: see signs.go.
func signKey(tagger, authority keys.MemoPublic) ledger.Key {
	return iso20022.KeyLike(ledger.Key{}, canon.Sum("tagger-sign", tagger[:], authority[:]))
}

// wrappersOf returns those that a memo key shares with others, for a processor. An unsound key has wrapped nothing, and is left out.
func (s *Service) wrappersOf(own *keys.MemoPrivate, p ledger.ProcessorID, others ...keys.MemoPublic) (wrappers []keys.Wrapper) {
	for _, other := range others {
		if wrapper, err := own.Wrapper(other, wrapperContext(s.Network, p)); err == nil {
			wrappers = append(wrappers, wrapper)
		}
	}
	return wrappers
}

// ownWrappers returns those that the gateway's own memo keys share with one of the authority's, from the present one back.
func (s *Service) ownWrappers(own []*keys.MemoPrivate, authority keys.MemoPublic) (wrappers []keys.Wrapper) {
	for _, key := range own {
		wrappers = append(wrappers, s.wrappersOf(key, s.Processor, authority)...)
	}
	return wrappers
}

// around parts a processor's memo keys into the given one with those after it, and those before it, whose wrappers are released.
func (s *Service) around(r release) (since, before []keys.MemoPublic) {
	all := distinct(s.Client.MemoKeys(r.processor))
	end := slices.Index(all, r.given) + 1
	return all[:end], all[end:]
}

// A release is what one of the authority's memo keys gives to a processor, after an amendment has given that another.
type release struct {
	processor        ledger.ProcessorID
	given, authority keys.MemoPublic
}

// notice returns one part of a release, without its key and its memo.
func (r release) notice(part int) ledger.Entry {
	return ledger.Entry{
		From: ledger.Account{Processor: ledger.Authority}, To: ledger.Account{Processor: r.processor},
		Reference: fmt.Sprintf("taggers for %x from %x part %d", r.given[:8], r.authority[:8], part+1),
	}
}

// lastGiven returns the memo key that each processor has last got by an amendment.
func lastGiven(r *ledger.Roster) map[ledger.ProcessorID]keys.MemoPublic {
	given := map[ledger.ProcessorID]keys.MemoPublic{}
	for _, a := range r.Amendments {
		for _, k := range a.ProcessorKeys {
			given[k.Processor] = k.MemoKey
		}
	}
	return given
}

// distinct keeps the first of each key, and none that is zero.
func distinct(all []keys.MemoPublic) []keys.MemoPublic {
	seen := map[keys.MemoPublic]bool{{}: true}
	return slices.DeleteFunc(all, func(key keys.MemoPublic) (again bool) {
		again, seen[key] = seen[key], true
		return again
	})
}
