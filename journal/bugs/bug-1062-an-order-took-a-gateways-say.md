# 1062: after an order, a gateway that had not paid since lost its say

Date: 2027-01-10. Commit: 1291c4ac. Status: current.

**How it showed.** A model that tested the fix of [801](bug-801-spare-gateways-consented.md) had an ordinary blackout after a restart order. The fleet waited for gateways that were running on their own folders.

**Cause.** An order begins a generation that nobody holds, and a client took any other generation for a rival's.

**Fix.** A folder's generation is carried over a change that has no swap.

**Test.** `TestGatewaysThatHaveNotPaidSinceAnOrderKeepTheirSay`.

**Still open.** A folder of 5151f1b8 does not say whether it was the writer's. One that runs with `--standby` has no say from its upgrade until its next payment.

**Cost.** Not measured.
