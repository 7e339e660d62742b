# 861: a limited token could not answer a hold while its gateway learnt, and sharing a request changed a call's outcome

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls. Another found the second part.

**How it showed.** The acceptance got 503 until the whole log was learnt. In TypeScript, a dated key waited for an undated one in its request, and its deadline passed.

**Cause.** The check of the token's limits sought the hold only in the history. And the deputy takes a request only if all its keys are dated.

**Fix.** A gateway that is learning has its deputy fetch the hold's receipt. TypeScript gathers dated and undated keys apart. A call that has its result now ends at once, and is not sent again with the others.

**Tests.** `TestAHoldIsFoundWhileItsGatewayLearns`. In `sdk/typescript/test/failover.test.ts`, calls that a seed draws must end shared as they do alone. Both fail without the fix.

**Changed test.** One in `sdk/typescript/test/gateway.test.ts` required `InDoubt` for a forgotten key that had shared a lost attempt. It now requires `forgotten`, which that call gets alone.

**Cost.** One receipt for each such answer, and two requests where keys of both kinds are mixed.
