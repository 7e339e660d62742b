package tokens

import (
	"os"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestNoDamageToItsLimitsLeavesATokenUnlimited(t *testing.T) {
	path := fileWithTokens(t)
	limits := &api.TokenLimits{Accounts: []api.AccountRange{{First: ledger.Account{Index: 7}, Last: 7}, {First: ledger.Account{Index: 100}, Last: 199}}, MaxAmount: 50, NoIssue: true}
	token, err := AddLimited(path, "till", limits, Pay)
	must(t, err)
	set, err := Open(path)
	must(t, err)
	if grant, _ := set.Find("Bearer " + token); grant == nil || !grant.Limits.Equal(limits) {
		t.Fatalf("the token has %+v", grant)
	}
	text, err := os.ReadFile(path)
	must(t, err)
	const written = " accounts=0:7,0:100-0:199 max-amount=50 no-issue"
	for _, change := range [][2]string{
		{"# limits", "#"}, {"# limits", "## limits"}, {written, ""}, {"max-amount=50", "max-amount=0"}, {"max-amount=50", "max-amount=-1"},
		{"max-amount", "max_amount"}, {"0:7,0:100-0:199", ""}, {"0:199", "1:199"}, {"no-issue", "max-amount=9"},
	} {
		changed := strings.Replace(string(text), change[0], change[1], 1)
		must(t, os.WriteFile(path, []byte(changed), 0o600))
		_ = set.Reload() // the whole file may be refused
		if changed == string(text) || admits(set, "Bearer "+token) {
			t.Errorf("the token works with %q", changed)
		}
	}
}
