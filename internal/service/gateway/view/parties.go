package view

import (
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Whatever its scopes, a caller sees only the business of the gateway's own processor.

// Suspended reports whether the gateway's own processor is. That is false while the gateway is learning.
func (v *View) Suspended() bool {
	at := v.Client.Progress()
	return at.State != client.Learning && at.Suspended.Has(v.Processor)
}

// OwnAccount reads an account that a caller wants to see. Another processor's is refused whether or not it
// exists, so that the refusal tells nothing.
func (v *View) OwnAccount(text string) (ledger.Account, *api.Problem) {
	account, p := call.ParseAccount(text)
	if p == nil && account.Processor != v.Processor {
		p = v.Foreign(account)
	}
	return account, p
}

// Foreign is the refusal of another processor's account.
func (v *View) Foreign(account ledger.Account) *api.Problem {
	return api.Problemf(api.ForeignAccount, "this gateway serves only the accounts of processor %d, and %s is not one",
		v.Processor, account)
}
