# 1501: `pay` believed a gateway that had missed a restart order (partly open)

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the clients on real processes.

**How it showed.** One gateway had followed blocks that an order gave up, and was still cut off. `pay` knew of the order, but turned to that gateway while the sound one restarted or learnt the log.
It exited with 0, and called 6,000 rows posted of which the payee had none. In another run that gateway said that the log had the rejected rows, so they were not withheld, and 37 of 84 were paid.

**Cause.** A gateway answers for logged keys even while it is cut off. Only reads carried the position that a caller had seen.

**Fix.** Once `pay` has seen a position from after an order, it calls no gateway until that has caught up to one too (`api/orders.go`). The TypeScript package had the same fault. It takes an answer
or an event only from a gateway that has given such a position, or is ready (`src/orders.ts`). It cannot use `catch-up`, since its token may lack that scope.
Its first form passed over streams and conflicts, and in a stall refused the very gateway that had shown the order. A model that tested it found all three.
It still sees no order in a statement's `next_after`, which another model found. [A patch](../after-the-last-ci.patch) mends that, with a test, and is not applied.

| Other option | Why not |
|---|---|
| A gateway that is not current answers for no key | Results must stay at hand during a stall |
| Submissions carry `min_position` | Gateways of 5151f1b8 refuse a parameter that they do not know |

**Tests.** `TestAfterAnOrderNoRowHasTheResultOfAGatewayThatMissedIt` draws the lost rows, the gateways' order and the sound one's failures. It and the TypeScript test `once an order is known` fail without the fixes.

**Cost.** On a log that has had an order, each run of `pay` with standbys asks each gateway that it uses one more question, which takes about a block.
In a stall, TypeScript takes no events from a standby that has yet to show it the order.

**What is left.** A caller that has seen no position from after the order believes the first gateway in its list. That model showed it with `tidewater transfer` and a fresh TypeScript client, beside a standby that was ready.
The guide had said that a `committed` key was kept, and now goes by its position. One URL must also lead to one gateway.
And TypeScript counts orders in steps of 10^12 positions, so it misses a second order that does not know of the first and falls in the same step.

**Tried for that, in Go.** A caller [first asks its gateway for `/readyz`](../beginning-at-a-ready-gateway.patch), and begins at a ready standby if that fails. The test below then passes, once it is mended as in [the other patch](../after-the-last-ci.patch): as it stands, it asks only the first gateway. But a frozen gateway is no longer left within the 2 s that are promised,
since the question takes 1.2 s of them. Six tests whose scripted gateways expect no such question fail too, and one hangs. And by reading, it mends only that order of the list: a caller that leaves a sound gateway which is restarting still believes the cut-off one. It was not kept.

**Not tried.** A gateway could mark every answer that it gives while it is not current, and both clients would then prefer another's. But they wait out their whole time for an answer that says `behind`,
so every retry in a stall would wait with clients of 5151f1b8. It needs a second mark, and a rule for it in every call.

**Expected to fail.** `TestAFirstCallAfterAnOrderPrefersAGatewayThatIsCurrent` shows it.
