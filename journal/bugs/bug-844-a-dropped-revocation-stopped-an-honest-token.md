# 844: a revocation that was dropped left an honest token unable to pay

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls.

**How it showed.** A revoked token asked a starting gateway to revoke an honest one. The request was rightly dropped, but all of the honest token's entries then stayed `pending`.

**Cause.** Asking whether a backlog's user was revoked marked the backlog for good.

**Fix.** The question changes nothing. The client asks it once for each backlog in a turn, so that an answer which changes cannot leave entries unwatched. Replacing marked backlogs in the gateway would have left the Go client with the fault.

**Test.** `TestARevocationThatIsDroppedLeavesItsTokenAbleToPay` draws the moment from a seed, and fails without the fix.

**Cost.** None.
