// Package accounts rebuilds one processor's accounts from what the fleet has sealed, so that a reader need
// take no validator's word for a balance, a profile or the absence of an account.
//
// A Mirror starts from genesis or from a checkpoint. A sealed header names the checkpoint's manifest, and
// the manifest names each chunk of balances and each page of profiles by its hash. From there the Mirror
// adds the processor's updates, each of which proves that it holds every debit and every credit of its block.
package accounts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ErrFork says that an update belongs to another log than the one that the Mirror has followed.
var ErrFork = errors.New("the update does not follow the mirror's last header")

// Mirror is a copy of one processor's accounts. It takes eight bytes for each account in a chunk that has
// been added or changed. It is not safe for concurrent use.
type Mirror struct {
	processor ledger.ProcessorID

	// The last block that has been applied.
	height uint64
	header canon.Hash

	// A balance is the sum of its opening amount, its chunk's amount and the changes after that chunk. The
	// opening amount counts only in a Mirror that began at genesis, and the chunk only in one that did not.
	founded uint32
	opening int64
	chunks  []chunk
	// held is the sum of the holds that were open when the checkpoint's scan began, and of the changes since.
	held map[uint32]int64
	// holds is found in the same way, and also has those that are payable to the processor.
	holds holdList
	// missing has the chunks that have yet to be added, by their index in the manifest.
	missing map[int]chain.ChunkInfo

	// These describe the accounts as of booksHeight, or of height if that is later.
	booksHeight uint64
	opened      uint32
	frozen      map[uint32]bool
	embargoed   map[uint32]bool
	profiles    []canon.Hash // as in ledger.Book.Profiles
}

// chunk is chain.ChunkAccounts consecutive accounts.
type chunk struct {
	amounts []int64 // nil while all are zero
	height  uint64  // the checkpoint's copy already includes the changes up to this height
}

func newMirror(processor ledger.ProcessorID, book *ledger.Book) *Mirror {
	m := &Mirror{
		processor: processor,
		held:      map[uint32]int64{}, missing: map[int]chain.ChunkInfo{},
		frozen: map[uint32]bool{}, embargoed: map[uint32]bool{},
	}
	if book == nil { // it had not joined yet
		return m
	}
	m.opened, m.profiles = book.Accounts, slices.Clone(book.Profiles)
	for _, account := range book.Frozen {
		m.frozen[account] = true
	}
	for _, account := range book.Embargoed {
		m.embargoed[account] = true
	}
	return m
}

// FromGenesis returns a processor's accounts as they were before the first block.
func FromGenesis(founding *ledger.Roster, processor ledger.ProcessorID) *Mirror {
	m := newMirror(processor, ledger.NewBooks(founding).Of(processor))
	m.header = founding.Network
	if founders := founding.Genesis.Processors; int(processor) < len(founders) {
		m.founded, m.opening = founders[processor].Accounts, founders[processor].OpeningBalance
	}
	return m
}

// FromCheckpoint returns a Mirror that still lacks its chunks. It refuses a manifest other than the one that
// a sealed header names.
func FromCheckpoint(sealed proof.Checkpoint, manifest *chain.Manifest, processor ledger.ProcessorID) (*Mirror, error) {
	if manifest.Checkpoint() != sealed {
		return nil, fmt.Errorf("%w: the manifest is not that of checkpoint %d", proof.ErrInvalid, sealed.Height)
	}
	return fromPart(manifest.Part(processor), processor), nil
}

// FromPart is FromCheckpoint from protocol 4 on, when a processor is given only its own part of a manifest.
func FromPart(sealed proof.Checkpoint, part *chain.Part, processor ledger.ProcessorID) (*Mirror, error) {
	if !part.Proves(sealed, processor) {
		return nil, fmt.Errorf("%w: the part is not this processor's of checkpoint %d", proof.ErrInvalid, sealed.Height)
	}
	return fromPart(part, processor), nil
}

func fromPart(part *chain.Part, processor ledger.ProcessorID) *Mirror {
	m := newMirror(processor, &part.Book)
	m.height, m.header, m.booksHeight = part.From, part.Header, part.Height
	for _, info := range part.Chunks {
		m.missing[int(info.Index)] = info.ChunkInfo
		if !info.Holds {
			m.chunks = append(m.chunks, chunk{height: info.Height})
		}
	}
	return m
}

// Height returns the height of the last block that has been applied.
func (m *Mirror) Height() uint64 { return m.height }

// Header returns the hash of the header at Height.
func (m *Mirror) Header() canon.Hash { return m.header }

// MissingChunks returns the manifest's indexes of the chunks that have yet to be added, ascending.
func (m *Mirror) MissingChunks() []int { return slices.Sorted(maps.Keys(m.missing)) }

// AddChunk adds the chunk at an index of the manifest. Chunks and updates may come in any order.
func (m *Mirror) AddChunk(index int, data []byte) error {
	info, missing := m.missing[index]
	if !missing || info.Hash != chain.ChunkHash(data) {
		return fmt.Errorf("%w: chunk %d is not one that the mirror lacks", proof.ErrInvalid, index)
	}
	if info.Holds {
		holds, err := chain.DecodeHolds(data)
		if err != nil {
			return err
		}
		for _, hold := range holds {
			m.changeHeld(hold.From, hold.Amount)
			m.holds.toggle(hold)
		}
	} else {
		c := &m.chunks[info.Start/chain.ChunkAccounts]
		for i := range len(data) / 8 {
			c.add(i, int64(binary.BigEndian.Uint64(data[8*i:])))
		}
	}
	delete(m.missing, index)
	return nil
}

func (c *chunk) add(offset int, amount int64) {
	if c.amounts == nil {
		c.amounts = make([]int64, chain.ChunkAccounts)
	}
	c.amounts[offset] += amount
}

// Apply adds the next block. The caller has shown that the update is sealed and complete, credits included.
func (m *Mirror) Apply(u *proof.Update) error {
	if u.Header.Previous != m.header {
		return fmt.Errorf("%w, at height %d", ErrFork, m.height)
	}
	m.height, m.header = u.Header.Height, u.Header.Hash()
	if m.height > m.booksHeight && u.Tip.Accounts > m.opened {
		m.leaveOut(u)
	}
	change, changeHeld := m.change, m.changeHeld
	u.EachWithCredits(func(l *ledger.Logged) {
		l.StoredChanges(change)
		l.HeldChanges(changeHeld)
		if party := l.Hold.From.Processor == m.processor || l.Hold.To.Processor == m.processor; party && (l.Outcome == ledger.Held || l.EndsHold()) {
			m.holds.toggle(l.Hold) // the authority may also refuse the holds of others
		}
		if !l.Outcome.Succeeded() || m.height <= m.booksHeight {
			return
		}
		switch l.Kind {
		case ledger.Open:
			m.open(l.Opened, l.Body)
		case ledger.Freeze:
			m.frozen[l.From.Index] = true
		case ledger.Unfreeze, ledger.Close:
			delete(m.frozen, l.From.Index)
		case ledger.Embargo, ledger.Lift:
			m.embargo(l.To, l.Kind == ledger.Embargo)
		}
	})
	return nil
}

// leaveOut closes the accounts that a block has added without opening them. Only a restart order does that, before the block's entries.
func (m *Mirror) leaveOut(u *proof.Update) {
	end := u.Tip.Accounts
	for s := range u.Slots {
		for _, p := range u.Slots[s].Bundles {
			end = min(end, p.Result.Accounts)
		}
	}
	for ; m.opened < end; m.opened++ {
		m.change(ledger.Account{Processor: m.processor, Index: m.opened}, ledger.ClosedBalance)
	}
}

func (m *Mirror) embargo(account ledger.Account, embargoed bool) {
	switch {
	case account.Processor != m.processor: // the authority's mirror sees all that it has sent
	case embargoed:
		m.embargoed[account.Index] = true
	default:
		delete(m.embargoed, account.Index)
	}
}

func (m *Mirror) changeHeld(account ledger.Account, amount int64) {
	if account.Processor != m.processor {
		return
	}
	m.held[account.Index] += amount
	if m.held[account.Index] == 0 {
		delete(m.held, account.Index)
	}
}

func (m *Mirror) change(account ledger.Account, amount int64) {
	if account.Processor != m.processor {
		return
	}
	number := int(account.Index / chain.ChunkAccounts)
	for len(m.chunks) <= number {
		m.chunks = append(m.chunks, chunk{})
	}
	if c := &m.chunks[number]; m.height > c.height {
		c.add(int(account.Index%chain.ChunkAccounts), amount)
	}
}

func (m *Mirror) open(account uint32, profile []byte) {
	m.opened = account + 1
	if len(profile) == 0 {
		return
	}
	page := int(account / ledger.ProfilePage)
	for len(m.profiles) <= page {
		m.profiles = append(m.profiles, canon.Hash{})
	}
	m.profiles[page] = ledger.ExtendProfiles(m.profiles[page], account, profile)
}

// Whole reports whether the Mirror describes the accounts as of Height: it has every chunk, and has passed the
// end of the checkpoint's scan. The methods below mean nothing until then.
func (m *Mirror) Whole() bool { return len(m.missing) == 0 && m.height >= m.booksHeight }

// Opened reports whether an account exists.
func (m *Mirror) Opened(account uint32) bool { return account < m.opened }

// Balance returns the state of an opened account.
func (m *Mirror) Balance(account uint32) ledger.Balance {
	return ledger.Balance{Available: ledger.Available(m.stored(account)), Held: m.held[account], Frozen: m.frozen[account] || m.embargoed[account]}
}

// Closed reports whether an opened account has been closed.
func (m *Mirror) Closed(account uint32) bool { return m.stored(account) == ledger.ClosedBalance }

// stored returns what validators have in ledger.State.Balances.
func (m *Mirror) stored(account uint32) (balance int64) {
	if account < m.founded {
		balance = m.opening
	}
	if number := int(account / chain.ChunkAccounts); number < len(m.chunks) && m.chunks[number].amounts != nil {
		balance += m.chunks[number].amounts[account%chain.ChunkAccounts]
	}
	return balance
}

// Embargoed reports whether the authority has frozen an account.
func (m *Mirror) Embargoed(account uint32) bool { return m.embargoed[account] }

// OpenHolds returns how many holds are open from or to the processor.
func (m *Mirror) OpenHolds() int { return m.holds.count }

// Holds returns the first open holds after a position that are from or to the processor, by position. If on is not nil,
// they are only those that have set aside that account's money.
func (m *Mirror) Holds(on *ledger.Account, after uint64, limit int) []ledger.Hold {
	var first []ledger.Hold
	for hold := range m.holds.after(after) {
		if len(first) == limit {
			break
		} else if on == nil || hold.From == *on {
			first = append(first, hold)
		}
	}
	return first
}

// Page describes the page of profiles that holds an opened account: how many of its accounts have been
// opened, and the running hash of their profiles. That hash is zero if all of them are empty.
func (m *Mirror) Page(account uint32) (count int, hash canon.Hash) {
	number := account / ledger.ProfilePage
	if int(number) < len(m.profiles) {
		hash = m.profiles[number]
	}
	return int(min(m.opened-number*ledger.ProfilePage, ledger.ProfilePage)), hash
}
