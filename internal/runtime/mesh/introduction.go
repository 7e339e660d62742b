package mesh

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Validators that were restored from old backups may not know the key of a validator or client that has newer blocks. So whoever is
// refused dials once more, under a key that is nobody's, with its last seal in its certificate. The validator can then wait for those
// blocks, or dial a validator that has them. In place of a welcome it sends a seal of its own, if its log contradicts that one.

// IntroductionBytes leaves room for the rest of a handshake.
const IntroductionBytes = handshakeBytes * 3 / 4

// uncutBytes is the most that follows a handshake, if the amendments did not fit in it. Any one of them fits in that.
const uncutBytes = ledger.MaxPayload + IntroductionBytes

// askUncut is how a validator asks for those. No seal begins so.
const askUncut = "\xffall"

// These are in the arc for examples, since the certificates are never shown outside the network. Programs pass over those that they do not know.
var (
	introductionID = asn1.ObjectIdentifier{2, 999, 1}
	holderID       = asn1.ObjectIdentifier{2, 999, 2}
	uncutID        = asn1.ObjectIdentifier{2, 999, 3}
	disownsID      = asn1.ObjectIdentifier{2, 999, 4} // has no value, and is in every ordinary certificate: see hub.disown
)

// Holder is a client's word that the log has given its processor a key.
type Holder struct {
	Processor ledger.ProcessorID
	Key       keys.Public
}

// Code implements canon.Value.
func (h *Holder) Code(c *canon.Codec) {
	canon.U16(c, &h.Processor)
	c.Fixed(h.Key[:])
}

// introduction is what a dialler's certificate says.
type introduction struct {
	head   wire.Status
	holder Holder // zero unless it is a processor's client
	uncut  uint32 // the length of head with more of its amendments, if some were left out
}

func (i *introduction) codeUncut(c *canon.Codec) { canon.U32(c, &i.uncut) }

// cut returns a seal with as many of its latest amendments as fit in so many bytes.
func cut(m *wire.Status, room int) *wire.Status {
	short := *m
	short.Amendments = nil
	room -= len(canon.Encode(&short)) + binary.MaxVarintLen32 // for their count
	for i, a := range slices.Backward(m.Amendments) {
		if room -= len(canon.Encode(a)); room < 0 {
			break
		}
		short.Amendments = m.Amendments[i:]
	}
	return &short
}

// introduce shows the last seal, and the key that this end has by that.
func (h *hub) introduce(to wire.Peer, key keys.Public) {
	if h.head == nil {
		return
	}
	last := h.head()
	if last == nil {
		return
	}
	last = cut(last, uncutBytes)
	whole, i := canon.Encode(last), introduction{head: *cut(last, IntroductionBytes)}
	if len(i.head.Amendments) < len(last.Amendments) {
		i.uncut = uint32(len(whole))
	}
	if h.holder != nil {
		i.holder = Holder{h.holder().Processor, key}
	}
	identity := h.tls.Clone()
	identity.Certificates = envelop(tlsSigner{keys.Generate()}, pkix.Extension{Id: introductionID, Value: canon.Encode(&i.head)},
		pkix.Extension{Id: holderID, Value: canon.Encode(&i.holder)}, pkix.Extension{Id: uncutID, Value: canon.Encode(canon.Func(i.codeUncut))})
	var rival proof.Sealed
	c, err := h.dialAs(to, identity, func(c *conn) error {
		answers := bufio.NewReader(io.LimitReader(c.tls, IntroductionBytes))
		if first, _ := answers.Peek(len(askUncut)); string(first) == askUncut {
			_, _ = answers.Discard(len(askUncut))
			_, _ = c.tls.Write(whole)
		}
		answer, _ := io.ReadAll(answers) // one that was cut short does not decode
		return canon.Decode(answer, &rival)
	})
	if err != nil {
		return
	}
	if c.close(); h.contradicted != nil {
		h.contradicted(&rival)
	}
}

// disown is for a client that a validator has let in. If that was by a key which the log has since replaced, the validator is behind,
// and would let a thief in too. So it is told, ever more rarely, for as long as the connection lasts.
func (h *hub) disown(c *conn, to wire.Peer, accepted keys.Public) {
	for pause := time.Second; ; pause *= 2 {
		present := h.holder().Key
		if present == accepted || present == (keys.Public{}) {
			return
		}
		h.introduce(to, present)
		select {
		case <-c.closed:
			return
		case <-h.ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// Untelling lists the processors that have a client connected whose program is too old to disown a key.
func (m *Mesh) Untelling() (processors []ledger.ProcessorID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c := range m.conns {
		if peer := m.members[c.key]; peer.Role == wire.Processor && c.untelling {
			processors = append(processors, ledger.ProcessorID(peer.ID))
		}
	}
	slices.Sort(processors)
	return slices.Compact(processors)
}

func disowns(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(certificate.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(disownsID) })
}

func keyOf(identity *tls.Config) keys.Public {
	return identity.Certificates[0].PrivateKey.(tlsSigner).key.Public()
}

// introductionIn returns nil if the certificate has none.
func introductionIn(certificate []byte) *introduction {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil
	}
	i := new(introduction)
	parts := map[string]canon.Value{introductionID.String(): &i.head, holderID.String(): &i.holder, uncutID.String(): canon.Func(i.codeUncut)}
	for _, extension := range parsed.Extensions {
		if part := parts[extension.Id.String()]; part != nil && canon.Decode(extension.Value, part) != nil {
			return nil
		}
	}
	if i.head.Head == nil {
		return nil
	}
	return i
}

// hearIntroduction gives all strangers together a tenth of one thread. One that is not heard dials again.
func (m *Mesh) hearIntroduction(c *conn, i *introduction) {
	if m.introduced == nil {
		return
	}
	head := m.readUncut(c, i)
	if !m.hearing.TryLock() {
		return
	}
	defer func(began time.Time) { time.AfterFunc(min(9*time.Since(began), time.Second), m.hearing.Unlock) }(time.Now())
	if rival := m.introduced(head, i.holder); rival != nil {
		_, _ = c.tls.Write(canon.Encode(rival))
	}
}

// readUncut returns an introduction with the amendments that were left out, if those may be needed. It reads from one stranger
// at a time, within the handshake's deadline. A slow one holds up no other's introduction, which is then heard as it is.
func (m *Mesh) readUncut(c *conn, i *introduction) *wire.Status {
	if i.uncut == 0 || i.uncut > uncutBytes || m.ownRoster().Former(i.head.Head.Header.Roster) != nil || !m.readingUncut.TryLock() {
		return &i.head
	}
	defer m.readingUncut.Unlock()
	whole, head := make([]byte, i.uncut), new(wire.Status)
	_, _ = c.tls.Write([]byte(askUncut))
	if _, err := io.ReadFull(c.tls, whole); err != nil || canon.Decode(whole, head) != nil || head.Head == nil {
		return &i.head
	}
	return head
}
