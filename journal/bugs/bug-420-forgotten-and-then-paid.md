# 420: rows were called forgotten, and then paid

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [827](bug-827-a-refused-connection-passed-for-a-stopped-gateway.md).

**Found by** a model that tested the clients.

**How it showed.** `pay` and TypeScript said `forgotten`, and a standby with no horizon then paid the key: from an earlier run's copy, or from this run's own repeat of a request that had another row pending.

**Cause.** The fix of 232 doubted `forgotten` only if this call knew of a copy, and never took it back.

**Fix.** `forgotten` is final only once every gateway in the list has said it. One that refuses the connection holds no copy, and is excused, unless this call has reached it or may still do so. A gateway that is not in the list cannot be asked.

**Tests.** `TestAKeyIsForgottenOnlyIfNoGatewayMayHoldACopy`, `TestAGatewayThatDoesNotRunHoldsNoCopyUntilTheRequestIsSentAgain`, and two in `sdk/typescript/test/gateway.test.ts`. They were seen to fail without the fix. Two old cases in Go and one in TypeScript required `forgotten` on one gateway's word. They now require that the other is heard.

**Cost.** A forgotten key is sent to the standbys, which makes one with a longer horizon the writer, and pays the key if it was never logged. While a standby is silent, the key stays `pending`.
That held up the outbox's other rows. Its relay asks the others by itself, so it sets TypeScript's `oneHorizon`.

**What failed.** At first a standby's `pending` replaced the first gateway's results, and one doubted row stopped a whole file. Results are now merged, and `pay` asks about forgotten rows last.
`TestAStandbyTakesBackNoResult` and `TestAForgottenRowWaitsForTheStandbyAndHoldsUpNoOther` were seen to fail before that.

**Tried again.** A silent standby's error hid the first gateway's `undated_key`, which is now told too.

**After a failover,** one old key was kept `pending` and held the window of `pay`, so most rows stayed unsent. The first pass now takes `forgotten` from any gateway, and only notes that another may have a copy.
Such rows are asked about last of all, and stay `pending` while that gateway is down. `TestAForgottenRowHoldsUpNoOtherAfterAFailover` was seen to fail before.

**TypeScript** asked only the second gateway about a forgotten key, so a silent one hid a healthy third. They now take turns. A test in `sdk/typescript/test/gateway.test.ts` was seen to fail before.
