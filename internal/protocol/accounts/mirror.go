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
	height   uint64
	header   canon.Hash
	position uint64

	// A balance is the sum of its opening amount, its chunk's amount and the changes after that chunk. The
	// opening amount counts only in a Mirror that began at genesis, and the chunk only in one that did not.
	founded uint32
	opening int64
	chunks  []chunk

	// These describe the accounts as of booksHeight, or of height if that is later.
	booksHeight uint64
	opened      uint32
	profiles    []canon.Hash // as in ledger.Book.Profiles
}

// chunk is chain.ChunkAccounts consecutive accounts.
type chunk struct {
	amounts []int64 // nil while all are zero

	// These are zero unless the checkpoint has the chunk.
	index   int // in the manifest
	hash    canon.Hash
	height  uint64 // the chunk already includes the changes up to this height
	missing bool
}

// FromGenesis returns a processor's accounts as they were before the first block.
func FromGenesis(founding *ledger.Roster, processor ledger.ProcessorID) *Mirror {
	m := &Mirror{processor: processor, header: founding.Network}
	m.takeBook(ledger.NewBooks(founding).Books)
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
	m := &Mirror{processor: processor, height: manifest.From, booksHeight: manifest.Height}
	m.takeBook(manifest.Books)
	for index, info := range manifest.Chunks {
		if int(info.Book) == processor.Book() && !info.Holds {
			m.chunks = append(m.chunks, chunk{index: index, hash: info.Hash, height: info.Height, missing: true})
		}
	}
	if len(m.chunks) > 0 {
		m.height = m.chunks[0].height // the scan copies chunks in order, so nothing earlier is needed
	}
	m.header = manifest.Headers[m.height-manifest.From]
	return m, nil
}

func (m *Mirror) takeBook(books []ledger.Book) {
	if index := m.processor.Book(); index < len(books) {
		m.opened, m.profiles = books[index].Accounts, slices.Clone(books[index].Profiles)
	}
}

// Height returns the height of the last block that has been applied.
func (m *Mirror) Height() uint64 { return m.height }

// Header returns the hash of the header at Height.
func (m *Mirror) Header() canon.Hash { return m.header }

// Position returns the log's last position at Height. It is unknown, and zero, until a Mirror that began at
// a checkpoint has applied an update.
func (m *Mirror) Position() uint64 { return m.position }

// MissingChunks returns the manifest's indexes of the chunks that have yet to be added.
func (m *Mirror) MissingChunks() (indexes []int) {
	for i := range m.chunks {
		if m.chunks[i].missing {
			indexes = append(indexes, m.chunks[i].index)
		}
	}
	return indexes
}

// ChunkOf returns the manifest's index of the chunk that an account's balance still needs, if there is one.
func (m *Mirror) ChunkOf(account uint32) (index int, missing bool) {
	if number := int(account / chain.ChunkAccounts); number < len(m.chunks) {
		return m.chunks[number].index, m.chunks[number].missing
	}
	return 0, false
}

// AddChunk adds the chunk at an index of the manifest. Chunks and updates may come in any order.
func (m *Mirror) AddChunk(index int, data []byte) error {
	number := slices.IndexFunc(m.chunks, func(c chunk) bool { return c.missing && c.index == index })
	if number < 0 || m.chunks[number].hash != chain.ChunkHash(data) {
		return fmt.Errorf("%w: chunk %d is not one that the mirror lacks", proof.ErrInvalid, index)
	}
	c := &m.chunks[number]
	for i := range len(data) / 8 {
		c.add(i, int64(binary.BigEndian.Uint64(data[8*i:])))
	}
	c.missing = false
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
	m.height, m.header, m.position = u.Header.Height, u.Header.Hash(), u.Header.Position
	change := m.change
	u.EachWithCredits(func(l *ledger.Logged) {
		l.Changes(change)
		if l.Kind == ledger.Open && l.Outcome == ledger.Posted && m.height > m.booksHeight {
			m.open(l.Opened, l.Body)
		}
	})
	return nil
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

// Knows reports whether the Mirror has all that it needs to describe an account as of Height. The methods
// below mean nothing until it does.
func (m *Mirror) Knows(account uint32) bool {
	_, missing := m.ChunkOf(account)
	return !missing && m.height >= m.booksHeight
}

// Opened reports whether an account exists.
func (m *Mirror) Opened(account uint32) bool { return account < m.opened }

// Balance returns what an account holds.
func (m *Mirror) Balance(account uint32) (amount int64) {
	if account < m.founded {
		amount = m.opening
	}
	if number := int(account / chain.ChunkAccounts); number < len(m.chunks) && m.chunks[number].amounts != nil {
		amount += m.chunks[number].amounts[account%chain.ChunkAccounts]
	}
	return amount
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
