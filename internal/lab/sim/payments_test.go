package sim

import "testing"

func TestPaymentsAgreeWithTheModel(t *testing.T) {
	summary := sweep(t, *seeds/10, only(t, "payments"))
	requireReached(t, summary, "transfer held", "transfer expired", "transfer linked_failed", "transfer account_frozen",
		"transfer over_quota", "accept posted", "accept unknown_hold", "refuse released", "hold lapsed", "attest posted", "restore_done",
		"transfer suspended", "embargo posted", "lift posted", "processor's key replaced", "holds listed")
}

func TestControlsAgreeWithTheModel(t *testing.T) {
	summary := sweep(t, *seeds/10, only(t, "controls"))
	requireReached(t, summary, "transfer over_payment_limit", "transfer over_daily_limit", "issue over_daily_limit", "paid from a new day's limit",
		"permit posted", "permit unauthorized", "permit used", "hold refused by the authority", "close closed", "close not_empty",
		"close account_frozen", "close suspended", "reopen posted", "transfer account_closed", "issue account_closed", "embargo account_closed", "restore_done")
}
