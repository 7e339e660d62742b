# 864: a revocation hung on a stalled disk

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls.

**How it showed.** A call for a token that the file did not name gave no answer in 60 s.

**Cause.** It asked the client's loop for the list's room, with no deadline.

**Fix.** The loop publishes the room, so nobody waits for it. A deadline would have ended the call with the token still working.

**Test.** `TestARevocationEndsInTimeAndIsObeyedWhateverIsBroken` fails without the fix.

**Cost.** One store in each turn of the loop.
