# 1320: one payer's queue beyond the horizon ends a whole cursor (open)

Date: 2027-01-10. Commit: 18ebcea6. Status: current.

**Found by** a model that flooded a payee with each kind of entry, in simulated time.

**How it showed.** A payer sent recalls of old positions faster than a gateway with a horizon could look them up. Other payers' messages went on in their turns, until that payer's queue was older than the horizon. The cursor then got 410 `beyond_horizon`, and gave nobody's.

**Cause.** A cursor is refused if any of its queues begins before the history does. The backlog must last for a whole horizon, but old recalls go at one for each round trip, so a few million last for a day.

| Considered | Why not |
|---|---|
| Drop that queue | Its payments would be left out in silence |
| Give 422 `inexpressible`, with a cursor that passes it | Programs take that for one message, which they then read among the events |
| Serve the others, and give 410 only when they have nothing | Programs stop at a 410, a moment later |

A gateway without a horizon still takes the cursor. A fix needs an answer that programs do not know yet.

**Test.** `TestAPayersQueueBeyondTheHorizonStopsNoOtherPayer` is expected to fail.

**Cost.** None, since nothing has changed.
