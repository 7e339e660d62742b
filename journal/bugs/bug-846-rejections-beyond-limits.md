# 846: a limited token spent an identifier beyond its limits

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested as a bank. A token for one account and 5.00 sent 50.00 from another, with a faulty element. It got `RJCT` in place of 403, and the logged rejection spent the UETR.

**Cause.** `settle` checked the limits of sound transactions only, and a rejection's own entry moves nothing.

**Fix.** Faulty transactions are checked with the sound ones, before anything is submitted. One that gives no account of the ledger, or names no payment, is held only to the largest amount, so a mistyped account still gets its `AC01`.

**Test.** The test of tokens' limits in `internal/service/gateway/token_limits_long_test.go` has four faulty payments and a faulty return more.

**Cost.** None for a token without limits.
