# S4a: revoking a token submitted the rest of its batch of returns

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the clients posted 16,000 returns, and revoked the token when 256 had been submitted. The other 15,744 were submitted then, and paid.

**Cause.** A revocation cancels the request's context. That ended the wait of the parts that were under way, and each of the others then took its place and submitted,
since `Client.Commit` looked at its context only afterwards. The same held for the returns of one payment in a pacs.004, for a return's next turn, and for the proof of a balance.
A rotation could begin after it had waited for the key file's lock. And a context whose wait had run out, as with `wait=0s`, could not be cancelled at all.

**Fix.** The library submits nothing under a cancelled context, and answers `Pending`, since an earlier copy may be logged. A deadline still only ends the wait.
The gateway asks `brokenOff`, which sees a revocation behind a deadline, before it submits a request, each part of one, each return of a message, and a rotation.

**Tests.** `TestARevokedTokenSubmitsNoMoreReturns` on real processes, `TestARevocationHoldsAfterTheWaitHasRunOut`, and the cancelled call in `TestOnRealValidators`.

**Cost.** A caller that hangs up also leaves the rest of its returns unsubmitted, until it sends them again. A rotation whose next key has been saved counts as submitted, and is finished.

**Tried by another.** The first tester's script now has 256 of 16,000 returns paid after a revocation, all submitted before it, in two runs of two. Messages, proofs and rotations were only read. Nothing was found.
