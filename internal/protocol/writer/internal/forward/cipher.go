package forward

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// letter is the text of a Forward. Validators must not read it, since a condition may have a key that they could guess the meaning of.
type letter struct {
	payload    []byte
	conditions []condition
}

type condition struct {
	index uint16
	ledger.Condition
}

// Code implements canon.Value.
func (l *letter) Code(c *canon.Codec) {
	canon.Bytes(c, &l.payload, ledger.MaxPayload)
	canon.List(c, &l.conditions, ledger.MaxEntries, func(c *canon.Codec, one *condition) {
		canon.U16(c, &one.index)
		canon.List(c, &one.Free, wire.MaxForwarded, func(c *canon.Codec, key *ledger.Key) { c.Fixed(key[:]) })
		c.Fixed(one.Shared[:])
		canon.U8(c, &one.Era.Protocol)
		c.Fixed(one.Era.Key[:])
	})
}

// secrets has one generation's secret, which is a signature by the long-term key that is never shown. Ed25519 gives all who
// hold that key the same one. After a failure it is not asked for again at once, since a validator could have an HSM asked without end.
type secrets struct {
	generation uint64
	key        keys.Public
	secret     keys.Signature
	err        error
	askedAt    time.Time
}

func (c *secrets) derive(e *env.Env, generation uint64, longTerm keys.Signer) bool {
	const retryAfter = 25 // units
	config := &e.Config
	if longTerm == nil {
		return false
	}
	if c.generation != generation || c.key != longTerm.Public() || c.err != nil && e.Now.Sub(c.askedAt) >= retryAfter*e.Unit {
		message := canon.Sum("forward-secret", config.Founding.Network[:], canon.Encode(&ledger.BundleID{Processor: config.Processor, Generation: generation}))
		c.generation, c.key, c.askedAt = generation, longTerm.Public(), e.Now
		c.secret, c.err = longTerm.SignMessage(message[:])
	}
	return c.err == nil
}

// of returns AES-256-GCM under the sender's own key, and the message's nonce.
func (c *secrets) of(m *wire.Forward) (cipher.AEAD, []byte) {
	key := canon.Sum("forward-key", c.secret[:], m.Sender[:])
	block, _ := aes.NewCipher(key[:]) // a hash has the length of a key
	aead, _ := cipher.NewGCM(block)
	return aead, binary.BigEndian.AppendUint64(make([]byte, aead.NonceSize()-8), m.Number)
}

func (c *secrets) seal(m *wire.Forward, l *letter) (fits bool) {
	aead, nonce := c.of(m)
	m.Text = aead.Seal(nil, nonce, canon.Encode(l), nil)
	return len(m.Text) <= wire.MaxForwarded
}

func (c *secrets) open(m *wire.Forward, p ledger.ProcessorID) (entries []ledger.Entry, genuine bool) {
	var l letter
	aead, nonce := c.of(m)
	text, err := aead.Open(nil, nonce, m.Text, nil)
	if err != nil || canon.Decode(text, &l) != nil {
		return nil, false
	}
	for _, e := range ledger.Entries(p, l.payload) {
		entries = append(entries, *e)
	}
	for _, one := range l.conditions {
		if int(one.index) >= len(entries) {
			return nil, false
		}
		entries[one.index].Condition = &one.Condition
	}
	return entries, true
}
