package ledger_test

import (
	"sort"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (b *bank) outcomeOf(e ledger.Entry) (outcome ledger.Outcome) {
	bundle := b.w.Bundle(e)
	result := b.expect("an entry", bundle, ledger.NotSkipped)
	result.Each(bundle, func(l *ledger.Logged) { outcome = l.Outcome })
	return outcome
}

func TestAFaultyWriterCannotPayAKeyTwice(t *testing.T) {
	b := bankOf(t, testnet.Shape{Protocol: ledger.LatestProtocol})
	b.log("a payment", payment, ledger.Posted)
	again := b.outcomeOf(payment)
	expected.Require(t, again != ledger.Posted, "its key in another bundle is %v", again)
}

func TestAProcessorCannotCountAnothersAccounts(t *testing.T) {
	b := bankOf(t, testnet.Shape{Protocol: ledger.LatestProtocol})
	counted := sort.Search(ledger.MaxAccounts, func(index int) bool {
		probe := payment
		probe.Key, probe.To.Index = ledger.KeyOf(uint64(index)), uint32(index)
		return b.outcomeOf(probe) == ledger.UnknownAccount
	})
	has := int(b.Sealed.Of(1).Accounts)
	expected.Require(t, counted != has, "it counts %d of %d", counted, has)
}
