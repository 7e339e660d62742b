package mesh

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"io"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Validators that were restored from old backups may not know the key of a validator or client that has newer blocks. So whoever is
// refused dials once more, under a key that is nobody's, with its last seal in its certificate. The validator can then wait for those
// blocks, or dial a validator that has them. In place of a welcome it sends a seal of its own, if its log contradicts that one.

// IntroductionBytes leaves room for the rest of a handshake.
const IntroductionBytes = handshakeBytes * 3 / 4

// introductionID is in the arc for examples, since these certificates are never shown outside the network.
var introductionID = asn1.ObjectIdentifier{2, 999, 1}

func (h *hub) introduce(to wire.Peer) {
	if h.head == nil {
		return
	}
	last := h.head()
	if last == nil {
		return
	}
	head := *last
	for len(head.Amendments) > 0 && len(canon.Encode(&head)) > IntroductionBytes {
		head.Amendments = head.Amendments[1:]
	}
	identity := h.tls.Clone()
	identity.Certificates = envelop(tlsSigner{keys.Generate()}, pkix.Extension{Id: introductionID, Value: canon.Encode(&head)})
	var rival proof.Sealed
	c, err := h.dialAs(to, identity, func(c *conn) error {
		answer, _ := io.ReadAll(io.LimitReader(c.tls, IntroductionBytes)) // one that was cut short does not decode
		return canon.Decode(answer, &rival)
	})
	if err != nil {
		return
	}
	if c.close(); h.contradicted != nil {
		h.contradicted(&rival)
	}
}

// introductionIn returns nil if the certificate has none.
func introductionIn(certificate []byte) *wire.Status {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil
	}
	for _, extension := range parsed.Extensions {
		if head := new(wire.Status); extension.Id.Equal(introductionID) && canon.Decode(extension.Value, head) == nil && head.Head != nil {
			return head
		}
	}
	return nil
}

// hearIntroduction gives all strangers together a tenth of one thread. One that is not heard dials again.
func (m *Mesh) hearIntroduction(c *conn, head *wire.Status) {
	if m.introduced == nil || !m.hearing.TryLock() {
		return
	}
	defer func(began time.Time) { time.AfterFunc(min(9*time.Since(began), time.Second), m.hearing.Unlock) }(time.Now())
	if rival := m.introduced(head); rival != nil {
		_, _ = c.tls.Write(canon.Encode(rival))
	}
}
