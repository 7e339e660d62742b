# Rows were reported as forgotten, and then paid

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A gateway that was cut off held the rows. Its standby, with a shorter horizon, said `forgotten`. The commands, TypeScript and the outbox took that as final, and the first gateway paid the rows when its link healed.

**Cause.** One gateway's word was taken for all, as it once was for refusals.

**Fix.** Once a copy may have arrived anywhere, a key stays pending until a gateway logs it or every gateway has forgotten it. The outbox cannot know what it sent before a crash, so it always asks them all, also after a refusal for a key's date. It does that in a loop of its own, so that a gateway that is down holds up no other row.

**Test.** `TestAKeyIsForgottenOnlyIfNoGatewayMayHoldACopy`, `sdk/typescript/test/gateway.test.ts` and `sdk/typescript/test/guides.test.ts`.

**Cost.** Such a row has no result while one of the gateways is down.
