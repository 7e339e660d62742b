# The positions of `/v1/settlement` and `/v1/status` went back

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the books found the first under load. One that followed up its leads saw the status give 0 after 100,001, on an empty folder.

**Cause.** The settlement of a finished period named the position of the audit's file. The status named whatever had been learnt so far.

**Fix.** A finished period's sums hold at every later position, so they name the gateway's own, and wait for `min_position`. The status has no `position` while the gateway is learning.

**Test.** `TestOnlyAGatewayThatIsLearningStatesNoPosition`, and `internal/service/gateway/settlement_test.go`.

**Cost.** Whoever watches a gateway learn must read `event_position`.
