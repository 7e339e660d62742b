package writer

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxPages bounds the verified pages of profiles that are kept, each of a megabyte at most.
const maxPages = 16

// profilePages is the pages that were verified last. A profile never changes, so they never go stale.
type profilePages struct {
	recent []*wire.Page        // oldest first
	giver  *ledger.ValidatorID // of the newest; it is asked first, because it is connected
}

// Profile asks for the profile of one of the processor's own accounts. The mirror has the sealed hash of
// the account's page, so any one validator can supply that page.
func (w *Writer) Profile(request uint64, account ledger.Account) {
	asked := []ledger.Account{account}
	if err := w.checkAccounts(asked); err != nil {
		w.out.Replies = append(w.out.Replies, Reply{Request: request, Err: err})
		return
	}
	w.wantMirror()
	var ticket uint64
	var page *fetch
	w.begin(request, func(r *read) (Reply, bool) {
		if profile, found := w.pages.find(account); found {
			return Reply{Profile: profile}, true
		}
		if page == nil {
			mirror := w.readableMirror(&ticket)
			if mirror == nil {
				return Reply{}, false
			}
			if !mirror.Opened(account.Index) {
				return Reply{Err: fmt.Errorf("%w: %v, as of position %d", ErrUnknownAccount, account, w.log.cursor.Position)}, true
			}
			count, hash := mirror.Page(account.Index)
			if hash.IsZero() {
				return Reply{}, true
			}
			page = w.fetchPage(pageOf(account), count, hash)
		}
		giver, done := w.pursue(page, r)
		if !done {
			return Reply{}, false
		}
		w.pages.giver = &giver
		profile, _ := w.pages.find(account)
		return Reply{Profile: profile}, true
	})
}

func pageOf(account ledger.Account) wire.PageID {
	return wire.PageID{Book: uint16(account.Processor.Book()), Number: account.Index / ledger.ProfilePage}
}

func (w *Writer) fetchPage(id wire.PageID, count int, hash canon.Hash) *fetch {
	return &fetch{
		patience: w.unit,
		first:    w.pages.giver,
		question: func(request uint64) wire.Message {
			return &wire.GetPage{Request: request, ID: id, Count: uint16(count)}
		},
		accept: expect(func(page *wire.Page) error {
			// The hash passes over empty profiles, so it does not vouch for the length.
			if page.ID != id || len(page.Profiles) != count || page.Hash() != hash {
				return errWrongAnswer
			}
			w.pages.keep(page)
			return nil
		}),
	}
}

func (p *profilePages) keep(page *wire.Page) {
	if len(p.recent) == maxPages {
		p.recent = slices.Delete(p.recent, 0, 1)
	}
	p.recent = append(p.recent, page)
}

func (p *profilePages) find(account ledger.Account) (profile []byte, found bool) {
	id, offset := pageOf(account), int(account.Index%ledger.ProfilePage)
	for _, page := range p.recent {
		if page.ID == id && offset < len(page.Profiles) {
			return bytes.Clone(page.Profiles[offset]), true
		}
	}
	return nil, false
}
