package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Descriptor is the index under which a volume's descriptor is asked for, as if it were a shard.
const Descriptor = 1<<16 - 1

// Descriptors asks for that descriptor and some before it, under protocol 6 or later.
const Descriptors = Descriptor - 1

// MaxShard is more bytes than any shard has.
const MaxShard = 256 << 20

// GetShard asks for a shard of a volume of coded history. Shard or a Refusal answers it.
type GetShard struct {
	Request, Volume uint64
	Index           uint16
}

// Code implements canon.Value.
func (m *GetShard) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Volume)
	canon.U16(c, &m.Index)
}

// GetMended asks one of a volume's menders to work out the sender's own share, from other shards. Shard answers it.
type GetMended struct{ GetShard }

// Mending says at once that a mender has heard a GetMended, and that a Shard will follow.
type Mending struct{ Request uint64 }

// Code implements canon.Value.
func (m *Mending) Code(c *canon.Codec) { canon.U64(c, &m.Request) }

// Shard answers GetShard. It has no data if the sender lacks that shard.
type Shard struct {
	Request uint64
	Data    []byte
}

// Code implements canon.Value.
func (m *Shard) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Bytes(c, &m.Data, MaxShard)
}

// Claim is a validator's signed word on the coded history that it holds. Others pass it on.
type Claim struct {
	Validator ledger.ValidatorID
	Beat      uint64 // the log's time, in beats
	// Volumes counts the volumes of which it speaks, and Head is the hash of the last one's descriptor.
	Volumes uint64
	Head    canon.Hash
	// It has read back its share of the blocks from From to Through.
	From, Through uint64
	// Safe is the height up to which enough shares have been shown, at one time or another.
	Safe uint64
	// Whole says that it keeps every block too.
	Whole     bool
	Signature keys.Signature
}

func (m *Claim) codeTerms(c *canon.Codec) {
	canon.U16(c, &m.Validator)
	canon.U64(c, &m.Beat)
	canon.U64(c, &m.Volumes)
	m.Head.Code(c)
	canon.U64(c, &m.From)
	canon.U64(c, &m.Through)
	canon.U64(c, &m.Safe)
	canon.Bool(c, &m.Whole)
}

// Code implements canon.Value.
func (m *Claim) Code(c *canon.Codec) {
	m.codeTerms(c)
	c.Fixed(m.Signature[:])
}

// Message returns what is signed, given the hash of the last roster that changed a validator.
func (m *Claim) Message(fleet canon.Hash) canon.Hash {
	return canon.Sum("claim", fleet[:], canon.Encode(canon.Func(m.codeTerms)))
}

// GetClaims asks for the claims that are newer than the sender's. Claims answers it, unless there are none.
type GetClaims struct {
	Request, Beat uint64
	Fleet         canon.Hash // as for Claim.Message
	// Lacks has a byte for each validator's ID. A claim is wanted if its beat plus that byte is above Beat.
	Lacks []byte
}

// Code implements canon.Value.
func (m *GetClaims) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.U64(c, &m.Beat)
	m.Fleet.Code(c)
	canon.Bytes(c, &m.Lacks, ledger.MaxValidators)
}

// Claims answers GetClaims.
type Claims struct {
	Request uint64
	Claims  []Claim
}

// Code implements canon.Value.
func (m *Claims) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Values(c, &m.Claims, ledger.MaxValidators)
}
