package escrow

import (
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
		deposits, err := s.depositsOf(ctx, lost, authority)
		if err != nil {
			return s.unlessForgotten(err)
		} else if len(deposits) == 0 {
			continue
		}
		wrappers, err := s.releasedBy(ctx, authority)
		if err != nil {
			return s.unlessForgotten(err)
		}
		wrappers = append(wrappers, s.ownWrappers(authority)...)
		for public, wrapped := range deposits {
			missing[public] = true
			for _, w := range wrappers {
				if t, opened := w.Unwrap(public, wrapped); opened {
					s.Client.AddTagger(t)
				}
			}
		}
	}
	if _, lost, err = s.Taggers(); err != nil || !slices.ContainsFunc(lost, func(public keys.MemoPublic) bool { return missing[public] }) {
		return err
	}
	return s.unlessForgotten(api.Problemf(api.Unavailable, "this gateway lacks a former key of processor %d, so it cannot tell yet which "+
		"identifiers are used, and has submitted nothing of this message; send it again. The authority's gateway ends this in the epoch after "+
		"the key is replaced, unless the processor is suspended. So does --former-key-file", s.Processor))
}

func (s *Service) unlessForgotten(err error) error {
	if s.ForgetLost {
		return nil
	}
	return err
}

// depositsOf returns those of some taggers that are deposited with one of the authority's memo keys, wrapped.
func (s *Service) depositsOf(ctx context.Context, taggers []keys.MemoPublic, authority keys.MemoPublic) (map[keys.MemoPublic][]byte, error) {
	wanted := make([]ledger.Key, len(taggers))
	for i, public := range taggers {
		wanted[i] = depositKey(public, authority)
	}
	known, err := s.Client.Known(ctx, wanted...)
	if err != nil {
		return nil, err
	}
	deposits := map[keys.MemoPublic][]byte{}
	for i, key := range wanted {
		if known[key].Position == 0 {
			continue
		}
		logged, err := s.Client.EntryAt(ctx, known[key].Position)
		if err != nil {
			return nil, err
		}
		deposits[taggers[i]], _ = base64.StdEncoding.DecodeString(logged.Reference) // if it is no deposit, the tagger stays missing
	}
	return deposits, nil
}

// ownWrappers returns those that the gateway's own memo keys share with one of the authority's. No release has them, and
// they open what another gateway has deposited since the amendment, from its folder or a former key's file.
func (s *Service) ownWrappers(authority keys.MemoPublic) (wrappers []keys.Wrapper) {
	own, _ := s.Client.OwnMemoKeys() // Recover gets any error from Taggers
	for _, key := range own {
		if wrapper, err := key.Wrapper(authority, wrapperContext(s.Network, s.Processor)); err == nil { // an unsound key has wrapped nothing
			wrappers = append(wrappers, wrapper)
		}
	}
	return wrappers
}

// releasedBy returns the wrappers that one of the authority's memo keys has released since the processor's key was last replaced.
func (s *Service) releasedBy(ctx context.Context, authority keys.MemoPublic) (wrappers []keys.Wrapper, _ error) {
	r := release{s.Processor, lastGiven(s.Client.Roster())[s.Processor], authority}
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
