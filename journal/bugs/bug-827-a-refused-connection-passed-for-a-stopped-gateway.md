# 827: `pay` and TypeScript said `forgotten` of a payment that was then made

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients and connectors. Another found a second way.

**How it showed.** A gateway held rows while it was cut off. Its proxy was stopped, or one of its name's addresses refused. Its standby called the keys `forgotten`, and they were paid when the cut healed.

**Cause.** [420](bug-420-forgotten-and-then-paid.md) excused a gateway that refused the connection. That shows only that nothing listens at one address.

**Fix.** No gateway is excused, and the bookkeeping of which ones a call had reached is gone. The error names the gateway that must answer.
`undated_key` and `future_key` had the same mistake, also beside a gateway that was learning or cut off, and their advice is to use a new key. They too stand only if every gateway says so. `amend submit` still goes on after one, since an amendment is safe under any key.

Go also no longer leaves a gateway for a proxy's 413, and a joined error keeps its last status.

**What else was considered.** Excusing a name whose addresses all refuse leaves the proxy.

**Tests.** `internal/service/gateway/api/testdata/failover.json` is one table for `TestTheTableOfFailovers` and `sdk/typescript/test/failover.test.ts`. `TestAKeyIsGivenUpOnlyOnEveryGatewaysWord` draws gateways from a seed. All fail without the fix.

**Changed tests.** TestAGatewayThatDoesNotRunHoldsNoCopyUntilTheRequestIsSentAgain and its twin in TypeScript required the excuse, and the table requires the opposite. Two assertions in TypeScript required a `Refusal` for a horizon beside a gateway that was down. That is now `InDoubt`.
`TestAKeyIsForgottenOnlyIfNoGatewayMayHoldACopy` lost the argument that is gone, and one case that then repeated another.

**Cost.** While a gateway in the list is down, such keys stay in doubt, until it is back or is left out.
