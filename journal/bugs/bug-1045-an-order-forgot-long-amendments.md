# 1045: an order forgot a suspension if the lost amendments were long

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested operators' tools lost over 32 KiB of amendments, the last of them a suspension. Running gateways knew them all, and the order followed none. The suspended processor paid again.
The gateways' objections also held the log after the order, until the validators were restarted once more.

**Cause.** A client shows only its last 32 KiB of amendments, and a validator dropped a seal that those did not lead to. It also knew a word to be void only if it knew that word's roster.

**Fix.** Such a validator asks, by a `Want`, and the client sends its whole history in the pieces that connections already use. Clients do not send it unasked, since a validator of 5151f1b8 would shun their key for that.
A word whose position is below an order's gap is void, whatever its roster.

**Tests.** `TestAnOrderFollowsLostAmendmentsOfAnyLengthThatAGatewayKnows`, and `TestAClientThatHoldsARestartOrderConsentsToIt`.

**Cost.** A client can have a validator check approved amendments, once on each connection, as a validator could.
