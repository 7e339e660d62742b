package escrow

import (
	"context"
	"encoding/base64"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Deposit submits each tagger that is not deposited with the authority's present memo key. Call it before submitting anything that a
// tagger has named. It waits for no seal, so that a stall holds up no request.
func (s *Service) Deposit(ctx context.Context) error {
	if s.Processor == ledger.Authority || s.Client.Roster().Protocol < ledger.FirstPayingProtocol { // nobody holds the authority's own
		return nil
	}
	held, _, err := s.Taggers()
	if err != nil {
		return err
	}
	authority := s.Client.MemoKeys(ledger.Authority)[0]
	var entries []ledger.Entry
	for _, t := range held {
		key := depositKey(t.Public, authority)
		if _, logged := s.deposited.Load(key); logged {
			continue
		}
		known, err := s.Client.Known(ctx, key)
		if err != nil {
			return err
		} else if result, found := known[key]; found {
			if result.Status == client.Committed {
				s.deposited.Store(key, true)
			}
			continue
		}
		own, err := s.Client.OwnMemoKeys()
		if err != nil {
			return err
		}
		if wrapper, err := own[0].Wrapper(authority, wrapperContext(s.Network, s.Processor)); err == nil { // an unsound key can hold nothing
			reference := base64.StdEncoding.EncodeToString(wrapper.Wrap(t))
			entries = append(entries, ledger.Entry{Kind: ledger.Attest, Key: key, From: ledger.Account{Processor: s.Processor}, Reference: reference})
		}
	}
	if len(entries) == 0 {
		return nil
	}
	return s.Client.Submit(entries, func(int, client.Result) {})
}
