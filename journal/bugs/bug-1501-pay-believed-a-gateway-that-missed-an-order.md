# 1501: `pay` believed a gateway that had missed a restart order

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the clients on real processes.

**How it showed.** One gateway had followed blocks that an order gave up, and was still cut off. `pay` knew of the order, but turned to that gateway while the sound one restarted or learnt the log.
It exited with 0, and called 6,000 rows posted of which the payee had none. In another run that gateway said that the log had the rejected rows, so they were not withheld, and 37 of 84 were paid.

**Cause.** A gateway answers for logged keys even while it is cut off. Only reads carried the position that a caller had seen.

**Fix.** Once `pay` has seen a position from after an order, it calls no gateway until that has caught up to one too (`api/orders.go`). The TypeScript package had the same fault. It takes an answer
whose positions are all from before the order only from a gateway that has given a later one, or is ready (`src/orders.ts`). It cannot use `catch-up`, since its token may lack that scope.

| Other option | Why not |
|---|---|
| A gateway that is not current answers for no key | Results must stay at hand during a stall |
| Submissions carry `min_position` | Gateways of 5151f1b8 refuse a parameter that they do not know |

**Tests.** `TestAfterAnOrderNoRowHasTheResultOfAGatewayThatMissedIt` draws the lost rows, the gateways' order and the sound one's failures. It and the TypeScript test `once an order is known` fail without the fixes.

**Cost.** On a log that has had an order, each run of `pay` with standbys asks each gateway that it uses one more question, which takes about a block.

**What it rests on.** The caller has seen a position from after the order. A command that reaches only the cut-off gateway cannot know of it, and one URL must lead to one gateway.
