# 869: an aborted call in TypeScript threw neither `Refusal` nor `InDoubt`

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients and connectors.

**How it showed.** In TypeScript, an aborted call of `pay` threw another error than under 537f0ad, and the changelog had no step for that.

**Cause.** The check of the signal came after the wait for other calls, so it threw the signal's reason. 537f0ad threw `InDoubt`.

**Fix.** The signal is checked when the call begins, and a later abort gives `InDoubt`.

**Test.** One in `sdk/typescript/test/failover.test.ts`, which fails without the fix.

**Cost.** None.
