package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// GetManifest asks for the manifest of the checkpoint at a height. Manifest, Part or a Refusal answers it.
type GetManifest struct{ Request, Height uint64 }

// Code implements canon.Value.
func (m *GetManifest) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Height)
}

// Manifest answers GetManifest.
type Manifest struct {
	Request  uint64
	Manifest *chain.Manifest
}

// Code implements canon.Value.
func (m *Manifest) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Required(c, &m.Manifest)
}

// Part answers a processor's GetManifest, from protocol 4 on.
type Part struct {
	Request uint64
	Part    *chain.Part
}

// Code implements canon.Value.
func (m *Part) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Required(c, &m.Part)
}

// GetChunk asks for a chunk of the checkpoint whose scan began at From. Chunk or a Refusal answers it.
type GetChunk struct {
	Request, From uint64
	Index         uint32
}

// Code implements canon.Value.
func (m *GetChunk) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.From)
	canon.U32(c, &m.Index)
}

// GetPackedChunk is a GetChunk whose answer may have the balances packed, under protocol 6 or later.
type GetPackedChunk GetChunk

// Code implements canon.Value.
func (m *GetPackedChunk) Code(c *canon.Codec) { (*GetChunk)(m).Code(c) }

// Chunk answers GetChunk and GetPackedChunk.
type Chunk struct {
	Request uint64
	Data    []byte
}

// Code implements canon.Value.
func (m *Chunk) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Bytes(c, &m.Data, 8*chain.ChunkAccounts)
}

// PageID names ledger.ProfilePage consecutive accounts of one book.
type PageID struct {
	Book   uint16
	Number uint32
}

// First returns the index of the page's first account.
func (p PageID) First() uint32 { return p.Number * ledger.ProfilePage }

// Code implements canon.Value.
func (p *PageID) Code(c *canon.Codec) {
	canon.U16(c, &p.Book)
	canon.U32(c, &p.Number)
}

// GetPage asks for the profiles of a page's first Count accounts. Page or a Refusal answers it.
type GetPage struct {
	Request uint64
	ID      PageID
	Count   uint16
}

// Code implements canon.Value.
func (m *GetPage) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	m.ID.Code(c)
	canon.U16(c, &m.Count)
}

// Page holds the profiles of a page's first accounts, and answers GetPage.
type Page struct {
	Request  uint64
	ID       PageID
	Profiles [][]byte

	hash canon.Hash // zero unless decoding or NewPage has worked it out
}

// NewPage returns a page whose hash has been worked out, once for all who will ask.
func NewPage(id PageID, profiles [][]byte) *Page {
	page := &Page{ID: id, Profiles: profiles}
	page.hash = page.Hash()
	return page
}

// Code implements canon.Value. Decoding does the hashing, which keeps it off the protocol's goroutine.
func (m *Page) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	m.ID.Code(c)
	canon.List(c, &m.Profiles, ledger.ProfilePage, func(c *canon.Codec, profile *[]byte) {
		canon.Bytes(c, profile, ledger.MaxProfile)
	})
	if c.Decoded() {
		m.hash = m.Hash()
	}
}

// Hash returns the running hash that ledger.Book.Profiles has for a page with exactly these profiles.
func (m *Page) Hash() (hash canon.Hash) {
	if !m.hash.IsZero() {
		return m.hash
	}
	for i, profile := range m.Profiles {
		if len(profile) > 0 {
			hash = ledger.ExtendProfiles(hash, m.ID.First()+uint32(i), profile)
		}
	}
	return hash
}

// GetHoldings asks a validator how far it is, and what it promises to keep. Holdings answers it.
type GetHoldings struct{ Request uint64 }

// Code implements canon.Value.
func (m *GetHoldings) Code(c *canon.Codec) { canon.U64(c, &m.Request) }

// Holdings answers GetHoldings.
type Holdings struct {
	Request    uint64
	Head       *proof.Sealed       // nil at genesis
	Amendments []*ledger.Amendment // those that made the roster after Head
	// Archived says that the blocks from 1 to this height are on the sender's disk, to stay. It is zero
	// from a validator that prunes.
	Archived uint64
	// Of every block from Origin to Shared, the sender has read back its share, or has the whole to code. Both are zero before protocol 4.
	Origin, Shared uint64
}

// Code implements canon.Value.
func (m *Holdings) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Optional(c, &m.Head)
	ledger.CodeAmendments(c, &m.Amendments)
	canon.U64(c, &m.Archived)
	if canon.Tagged(c, 1, m.Origin > 0) {
		canon.U64(c, &m.Shared)
		if canon.U64(c, &m.Origin); m.Origin == 0 {
			c.Fail("coded history cannot begin at height 0")
		}
	}
}
