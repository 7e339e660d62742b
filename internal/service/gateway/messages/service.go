// Package messages serves ISO 20022: it takes a processor's messages, delivers payments, returns and recalls, and writes camt.053.
// Package iso20022 reads and writes the XML.
package messages

import (
	"path/filepath"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/escrow"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/payments"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Service is safe for concurrent use.
type Service struct {
	*view.View
	payments *payments.Service
	memos    *memos.Keyring
	escrow   *escrow.Service
	scheme   iso20022.Scheme // without a directory: see routed
	routes   func() *Routes

	settlement []api.AccountRange
	backlog    sync.Map // a set of queuedName
	old        oldPayments
	delivered  delivered
}

// New returns a service that submits through p, and takes payments for customers on the settlement accounts and those that
// the directory lists for it.
func New(v *view.View, p *payments.Service, taggers *escrow.Service, settlement []api.AccountRange, routes func() *Routes, dataDir string) *Service {
	s := &Service{View: v, payments: p, memos: taggers.Memos, escrow: taggers, scheme: iso20022.SchemeOf(v.Genesis), routes: routes, settlement: settlement}
	s.old.turn, s.old.file = make(chan struct{}, 1), filepath.Join(dataDir, "old-payments")
	return s
}

// decrypt returns the details in the memo of an entry between two processors, of which this is one.
func (s *Service) decrypt(e *ledger.Entry, position uint64, sender, receiver ledger.ProcessorID) (details iso20022.Details, read bool) {
	text, read := s.memos.Decrypt(e, position, sender, receiver)
	if !read {
		return details, false
	}
	details, err := iso20022.DecodeDetails(text)
	return details, err == nil
}

// mayHoldDetails reports whether a memo that cannot be decrypted may be a message's, under a lost key, and not one that was sent in JSON.
func (s *Service) mayHoldDetails(l ledger.Logged) bool {
	if !iso20022.MayHoldDetails(l.Memo) {
		return false
	}
	s.Client.OpenMemo(&l)
	return l.RawMemo
}
