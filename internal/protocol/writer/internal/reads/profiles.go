package reads

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxPages bounds the verified pages of profiles that are kept, each of a megabyte at most.
const maxPages = 16

// pageCache is the pages that were verified last. A profile never changes, so they never go stale.
type pageCache struct {
	recent []*wire.Page        // oldest first
	giver  *ledger.ValidatorID // of the newest; it is asked first, because it is connected
}

// profileRead finds a profile. The mirror has the sealed hash of the account's page, so any one validator can
// supply that page.
type profileRead struct {
	reads   *Reads
	account ledger.Account
	ticket  follow.Ticket
	page    follow.Fetch // it has no question until the mirror has been consulted
}

// Profile asks for the profile of one of the processor's own accounts.
func (rs *Reads) Profile(request uint64, account ledger.Account) {
	if err := rs.checkAccounts([]ledger.Account{account}); err != nil {
		rs.refuse(request, err)
		return
	}
	rs.mirror.want()
	q := &profileRead{reads: rs, account: account}
	rs.begin(&read{request: request, step: q.step, asking: &q.page.Request})
}

func (q *profileRead) step() (env.Reply, bool) {
	rs := q.reads
	profile, found := rs.pages.find(q.account)
	if found {
		return env.Reply{Profile: profile}, true
	}
	if q.page.Question == nil {
		mirror := rs.awaitMirror(&q.ticket, Recent)
		if mirror == nil {
			return env.Reply{}, false
		}
		if !mirror.Opened(q.account.Index) {
			position := rs.parts.Head.Cursor().Position
			return env.Reply{Err: fmt.Errorf("%w: %v, as of position %d", env.ErrUnknownAccount, q.account, position)}, true
		}
		count, hash := mirror.Page(q.account.Index)
		if hash.IsZero() {
			return env.Reply{}, true
		}
		q.page = rs.fetchPage(pageOf(q.account), count, hash)
	}
	giver, done := rs.parts.Fetcher.Step(&q.page)
	if !done {
		return env.Reply{}, false
	}
	rs.pages.giver = &giver
	profile, _ = rs.pages.find(q.account)
	return env.Reply{Profile: profile}, true
}

func pageOf(account ledger.Account) wire.PageID {
	return wire.PageID{Book: uint16(account.Processor.Book()), Number: account.Index / ledger.ProfilePage}
}

func (rs *Reads) fetchPage(id wire.PageID, count int, hash canon.Hash) follow.Fetch {
	return follow.Fetch{
		Patience: rs.env.Unit,
		First:    rs.pages.giver,
		Question: func(request uint64) wire.Message {
			return &wire.GetPage{Request: request, ID: id, Count: uint16(count)}
		},
		Accept: follow.Expect(func(page *wire.Page) error {
			// The hash passes over empty profiles, so it does not vouch for the length.
			if page.ID != id || len(page.Profiles) != count || page.Hash() != hash {
				return follow.ErrWrongAnswer
			}
			rs.pages.keep(page)
			return nil
		}),
	}
}

func (p *pageCache) keep(page *wire.Page) {
	if len(p.recent) == maxPages {
		p.recent = slices.Delete(p.recent, 0, 1)
	}
	p.recent = append(p.recent, page)
}

func (p *pageCache) find(account ledger.Account) (profile []byte, found bool) {
	id, offset := pageOf(account), int(account.Index%ledger.ProfilePage)
	for _, page := range p.recent {
		if page.ID == id && offset < len(page.Profiles) {
			return bytes.Clone(page.Profiles[offset]), true
		}
	}
	return nil, false
}
