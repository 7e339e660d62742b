package sim

import "testing"

func TestPaymentsAgreeWithTheModel(t *testing.T) {
	summary := sweep(t, *seeds/10, only(t, "payments"))
	requireReached(t, summary, "transfer held", "transfer expired", "transfer linked_failed", "transfer account_frozen",
		"transfer over_quota", "accept posted", "accept unknown_hold", "refuse released", "hold lapsed", "attest posted", "restore_done",
		"transfer suspended", "embargo posted", "lift posted", "processor's key replaced", "holds listed")
}
