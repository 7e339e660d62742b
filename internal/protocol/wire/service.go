package wire

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Limits on messages.
const (
	MaxSubmitted = 64   // bundles in a Submit
	MaxBlocks    = 256  // blocks in a Blocks
	MaxAccounts  = 1024 // accounts in a GetBalances
)

// Submit offers bundles for ordering. It has no answer but an Update. A validator that does not lead
// the committee that owns a bundle passes it to the one that does; a member of that committee also
// keeps it, and complains if it is not sealed in good time.
type Submit struct {
	Bundles []*ledger.Bundle
	Round   uint64 // aimed at, or 0
	Stamp   uint64 // the writer's clock, if it wants an Aim
	Hops    uint8  // backup owners so far
}

// Aim tells a writer the leader's next round, and how long it was until then.
type Aim struct {
	Stamp, Aimed, Round uint64
	Slack               time.Duration
	Committee           uint16
}

// Code implements canon.Value.
func (m *Aim) Code(c *canon.Codec) {
	canon.U64(c, &m.Stamp)
	canon.U64(c, &m.Aimed)
	canon.U64(c, &m.Round)
	canon.U64(c, &m.Slack)
	canon.U16(c, &m.Committee)
}

// Code implements canon.Value.
func (m *Submit) Code(c *canon.Codec) {
	canon.List(c, &m.Bundles, MaxSubmitted, canon.Required[ledger.Bundle])
	canon.U64(c, &m.Round)
	canon.U64(c, &m.Stamp)
	canon.U8(c, &m.Hops)
}

// Hello asks any validator to get a nonce into a batch of its committee.
type Hello struct {
	Nonce     ledger.Nonce
	Forwarded bool // from a member to its leader, which owes no Status
}

// Code implements canon.Value.
func (m *Hello) Code(c *canon.Codec) {
	m.Nonce.Code(c)
	canon.Bool(c, &m.Forwarded)
}

// GetBlocks asks for up to Count sealed blocks, starting at a height. Blocks or a Refusal answers it.
type GetBlocks struct {
	Request uint64
	From    uint64
	Count   uint32
}

// Code implements canon.Value.
func (m *GetBlocks) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.From)
	canon.U32(c, &m.Count)
}

// Blocks holds consecutive blocks: as many as make a few megabytes, and none if From is not sealed yet.
type Blocks struct {
	Request uint64
	Height  uint64 // the sender's claim of its own height
	Blocks  []*proof.Block
}

// Code implements canon.Value.
func (m *Blocks) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Height)
	canon.List(c, &m.Blocks, MaxBlocks, canon.Required[proof.Block])
}

// Reason says why a request was refused. In every case another validator may be able to answer.
type Reason uint8

// The reasons.
const (
	Lagging   Reason = iota // it has not reached that height, or has not rejoined since it started
	Gone                    // it does not hold that part of the past
	Busy                    // it has too much to do
	Forbidden               // the request is not for this peer to make
)

// Refusal answers a request that a validator cannot serve. Request is zero for a Follow.
type Refusal struct {
	Request uint64
	Reason  Reason
	Detail  string
}

// Code implements canon.Value.
func (m *Refusal) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U8(c, &m.Reason)
	canon.String(c, &m.Detail, 1024)
}

func (m *Refusal) Error() string { return fmt.Sprintf("refused: %q", m.Detail) }

// Follow asks for the sending processor's Update of every block from a height on, in place of any
// earlier Follow on the connection. From 0 ends the stream.
type Follow struct {
	From    uint64
	Credits bool
}

// Code implements canon.Value.
func (m *Follow) Code(c *canon.Codec) {
	canon.U64(c, &m.From)
	canon.Bool(c, &m.Credits)
}

// Routes tells a follower where to send. It opens a stream, and comes again before the first Update
// that it changes. Amendments prove themselves and a sealed header proves Plan; the rest are hints.
type Routes struct {
	Height     uint64 // the sender's
	Amendments []*ledger.Amendment
	Plan       *proof.Plan
	Views      []uint32 // by committee
}

// Code implements canon.Value.
func (m *Routes) Code(c *canon.Codec) {
	canon.U64(c, &m.Height)
	ledger.CodeAmendments(c, &m.Amendments)
	canon.Required(c, &m.Plan)
	canon.List(c, &m.Views, ledger.MaxCommittees, canon.U32)
}

// Update is one block's news for a follower.
type Update struct{ proof.Update }

// GetBalances asks for balances as they were after the block at Height, which must be recent. A
// validator that is slightly behind waits. Balances or a Refusal answers it.
type GetBalances struct {
	Request  uint64
	Height   uint64
	Accounts []ledger.Account
}

// Code implements canon.Value.
func (m *GetBalances) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Height)
	canon.Values(c, &m.Accounts, MaxAccounts)
}

// Balances has one amount for each account asked about, or -1 for one that had not been opened.
type Balances struct {
	Request uint64
	Amounts []int64
}

// Code implements canon.Value.
func (m *Balances) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.List(c, &m.Amounts, MaxAccounts, canon.U64)
}

// GetReceipt asks for the receipt of a position. Receipt or a Refusal answers it.
type GetReceipt struct{ Request, Position uint64 }

// Code implements canon.Value.
func (m *GetReceipt) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Position)
}

// Receipt answers GetReceipt.
type Receipt struct {
	Request uint64
	Receipt *proof.Receipt
}

// Code implements canon.Value.
func (m *Receipt) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Required(c, &m.Receipt)
}
