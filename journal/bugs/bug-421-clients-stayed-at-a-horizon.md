# 421: a client stayed at a gateway that refused its keys

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients.

**How it showed.** After one restart of the first gateway, TypeScript stayed at a standby with a horizon. Every undated key and old cursor was refused from then on.

**Cause.** Only a gateway's faults moved a client on. The Go caller had the same rule.

**Fix.** `undated_key`, `future_key` and `beyond_horizon` are offered to the other gateways, and calls stay with one that takes a submission. A read at first moved them too, so gateways deposed each other. The refusal stands if the others give it too, or do not run. TypeScript asks only those that are ready, since a proxy's 502 at first turned a plain refusal into a doubt, and stopped an older relay.

**Tests.** A case of `TestAKeyIsForgottenOnlyIfNoGatewayMayHoldACopy`, and a test in `sdk/typescript/test/gateway.test.ts`. Both were seen to fail without the fix.

**Cost.** One more request to each standby before such a refusal.
