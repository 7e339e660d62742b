package escrow

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Recover gives the client each lost tagger that the authority has released, or that its own keys open. It returns an error while a deposited one is still
// missing, or that is not known: an identifier that seems free may then have been used.
func (s *Service) Recover(ctx context.Context) error {
	_, lost, err := s.Taggers()
	if err != nil || len(lost) == 0 {
		return err
	}
	missing := map[keys.MemoPublic]bool{}
	for _, authority := range distinct(s.Client.MemoKeys(ledger.Authority)) {
		awaited, err := s.recoverFrom(ctx, authority, lost)
		if err != nil {
			return s.unlessForgotten(err)
		}
		for _, public := range awaited {
			missing[public] = true
		}
	}
	if _, lost, err = s.Taggers(); err != nil || !slices.ContainsFunc(lost, func(public keys.MemoPublic) bool { return missing[public] }) {
		return err
	}
	return s.unlessForgotten(api.Problemf(api.Unavailable, "this gateway lacks a former key of processor %d, so it cannot tell yet which "+
		"identifiers are used, and has submitted nothing of this message; send it again. The authority's gateway ends this in the epoch after "+
		"the key is replaced, unless the processor or the authority is suspended. So does --former-key-file", s.Processor))
}

func (s *Service) unlessForgotten(err error) error {
	if s.ForgetLost {
		return nil
	}
	return err
}

// recoverFrom opens the deposits of some taggers with one of the authority's memo keys. It returns those that have one, or may.
func (s *Service) recoverFrom(ctx context.Context, authority keys.MemoPublic, lost []keys.MemoPublic) (deposited []keys.MemoPublic, _ error) {
	signs := make([]ledger.Key, len(lost))
	for i, public := range lost {
		signs[i] = signKey(public, authority)
	}
	known, err := s.Client.Known(ctx, signs...)
	if err != nil || !slices.ContainsFunc(signs, func(sign ledger.Key) bool { return known[sign].Position != 0 }) {
		return nil, err
	}
	wrappers, all, err := s.wrappersWith(ctx, authority)
	if err != nil {
		return nil, err
	}
	for i, public := range lost {
		if known[signs[i]].Position == 0 {
			continue
		}
		found, err := s.open(ctx, public, wrappers)
		if err == nil && !found && !all {
			if found = !s.standsForNothing(ctx, known[signs[i]]); !found { // that may rest on a release that has come only just now
				if wrappers, all, err = s.wrappersWith(ctx, authority); err == nil {
					found, err = s.open(ctx, public, wrappers)
				}
			}
		}
		if err != nil {
			return nil, err
		} else if found {
			deposited = append(deposited, public)
		}
	}
	return deposited, nil
}

// open gives the client a tagger from any of its deposits under some wrappers, and reports whether there is one.
func (s *Service) open(ctx context.Context, public keys.MemoPublic, wrappers []keys.Wrapper) (found bool, failure error) {
	wanted := depositKeys(public, wrappers)
	known, err := s.Client.Known(ctx, wanted...)
	if err != nil {
		return false, err
	}
	for i, w := range wrappers {
		position := known[wanted[i]].Position
		if position == 0 {
			continue
		}
		logged, err := s.Client.EntryAt(ctx, position)
		wrapped, _ := base64.StdEncoding.DecodeString(logged.Reference) // if it is no deposit, the tagger stays missing
		if t, opened := w.Unwrap(public, wrapped); opened {
			s.Client.AddTagger(t)
			return true, nil
		}
		found, failure = true, cmp.Or(failure, err)
	}
	return found, failure
}

// wrappersWith returns the wrappers that the gateway has of one of the authority's memo keys, and whether there are no others.
// No release has those of its own keys, which open what another gateway has deposited since the amendment.
func (s *Service) wrappersWith(ctx context.Context, authority keys.MemoPublic) (wrappers []keys.Wrapper, all bool, _ error) {
	own, err := s.Client.OwnMemoKeys()
	if err != nil {
		return nil, false, err
	}
	r := release{s.Processor, lastGiven(s.Client.Roster())[s.Processor], authority}
	if wrappers, err = s.releasedBy(ctx, r); err != nil {
		return nil, false, err
	}
	since, before := s.around(r)
	whole := len(wrappers) == len(s.wrappersOf(own[0], s.Processor, before...)) // any key tells which others are sound
	for _, key := range own {
		since = slices.DeleteFunc(since, func(public keys.MemoPublic) bool { return public == key.Public() })
	}
	return append(wrappers, s.ownWrappers(own, authority)...), whole && len(since) == 0, nil
}

// releasedBy returns the wrappers in those parts of a release that are logged.
func (s *Service) releasedBy(ctx context.Context, r release) (wrappers []keys.Wrapper, _ error) {
	for part := 0; ; part++ {
		position, err := s.History.FirstNotice(new(r.notice(part)))
		if position == 0 {
			return wrappers, err
		}
		notice, _, err := s.EventAt(ctx, position)
		if err != nil {
			return nil, err
		}
		text, _ := s.Memos.Decrypt(&notice.Entry, position, ledger.Authority, s.Processor) // without it, the tagger stays missing
		for ; len(text) >= wrapperSize; text = text[wrapperSize:] {
			wrappers = append(wrappers, keys.Wrapper(text))
		}
	}
}
