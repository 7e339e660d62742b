package mesh

import "github.com/tidewater-ledger/tidewater/internal/protocol/wire"

// forwardedBytes is the room for a client while its siblings' entries wait for it.
const forwardedBytes = 2 << 20

// Siblings returns the other connections of a client's processor or auditor.
func (m *Mesh) Siblings(of wire.Peer) (others []wire.Peer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for peer := range m.links {
		if peer.Role == of.Role && peer.ID == of.ID && peer != of {
			others = append(others, peer)
		}
	}
	return others
}
