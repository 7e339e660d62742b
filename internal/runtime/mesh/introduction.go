package mesh

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Peers that were restored from old backups may not know the key of the one validator that has the newest blocks. So a validator that is
// refused dials once more, with its last seal in its certificate. It is refused again, but the peer can then verify who it is, and dial it.

// introductionBytes leaves room for the rest of a handshake.
const introductionBytes = handshakeBytes * 3 / 4

// introductionID is in the arc for examples, since these certificates are never shown outside the network.
var introductionID = asn1.ObjectIdentifier{2, 999, 1}

func (h *hub) introduce(to wire.Peer) {
	if h.head == nil {
		return
	}
	head := h.head()
	for head != nil && len(head.Amendments) > 0 && len(canon.Encode(head)) > introductionBytes {
		head.Amendments = head.Amendments[1:]
	}
	if head == nil || len(head.Amendments) == 0 {
		return
	}
	identity := h.tls.Clone()
	identity.Certificates = envelop(identity.Certificates[0].PrivateKey.(crypto.Signer), pkix.Extension{Id: introductionID, Value: canon.Encode(head)})
	if c, err := h.dialAs(to, identity); err == nil { // the peer has caught up meanwhile
		c.close()
	}
}

func (m *Mesh) hearIntroduction(certificate []byte) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil || m.introduced == nil || !m.hearing.TryLock() {
		return
	}
	defer m.hearing.Unlock()
	for _, extension := range parsed.Extensions {
		head := new(wire.Status)
		if extension.Id.Equal(introductionID) && canon.Decode(extension.Value, head) == nil &&
			head.Head != nil && m.ownRoster().Former(head.Head.Header.Roster) == nil {
			m.introduced(head)
		}
	}
}
