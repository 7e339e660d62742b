package testnet

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Amended returns the roster that an amendment makes of another, with the founding operators' approvals.
func (n *Network) Amended(roster *ledger.Roster, a ledger.Amendment) *ledger.Roster {
	n.Approve(roster, ledger.Key{}, &a)
	next, err := roster.Amend(n.Scheme, &a)
	must(err)
	return next
}

// LeftOutAccounts is how many closed accounts an Order gives each book.
const LeftOutAccounts = 5

// Order returns the trust that a restart order gives, which follows the latest roster and keeps the log up to a header.
func (n *Network) Order(latest *ledger.Roster, last *proof.Header) proof.Trust {
	inForce := len(latest.Former(last.NextRoster).Amendments)
	a := ledger.Amendment{Restart: ledger.Restart{Height: last.Height, Position: last.Position, Header: last.Hash(), InForce: uint32(inForce)}}
	if latest.Protocol < ledger.LatestProtocol {
		a.Protocol = ledger.LatestProtocol
	}
	a.LeftOut = ledger.LeftOut{Date: max(last.Time/1e9, latest.LastOrderDate()), Accounts: LeftOutAccounts}
	return proof.Trust{Roster: n.Amended(latest, a), Since: last.Mark(), AsOf: Start}
}

// Backup returns a sealer that has only the blocks up to a height.
func (s *Sealer) Backup(height uint64) *Sealer {
	backup := &Sealer{Network: s.Network, Start: s.Start, State: chain.New(s.Network.Roster, s.Network.Scheme), Blocks: slices.Clone(s.Blocks[:height])}
	for _, b := range backup.Blocks {
		_, err := backup.State.Replay(b)
		must(err)
	}
	return backup
}

// Restarted returns a sealer that has been given an order to go on from a height, after all of this one's amendments.
func (s *Sealer) Restarted(height uint64) (*Sealer, proof.Trust) {
	backup := s.Backup(height)
	order := s.Network.Order(s.State.Books().Pending, &backup.State.Head().Header)
	must(backup.State.Obey(order.Roster))
	return backup, order
}
