# A rejected transaction was paid by a copy that waited elsewhere

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients. A payment waited at a gateway that was cut off. The standby rejected a copy, for a local time under another header, or for a settlement account that its directory did not give. The first copy was then paid.

**Cause.** The fix of [225](bug-225-rejected-and-then-paid.md) logged only the rejections that come of a transaction's own routing.

**Fix.** A rejection that may come of a header, of the time or of a missing payment first claims the next *fence* of its identifier. A sound copy needs the first fence to be free that was not logged when it arrived.
So earlier copies end, and a later one under a corrected header is taken. A settlement account that the directory does not give rejects for good, since the very same bytes can be sound elsewhere.

Rejecting all of these for good was not chosen. The guide lets a sender correct a header and keep its identifiers, and [412](bug-412-corrected-file-stays-rejected.md) came of breaking that.

**Test.** `TestNoWaitingCopyTakesEffectAfterARejection`.

A model that tested this fix found two holes. A rejection for good met an older fence, and was told without being logged. It is now named again: `TestARejectionIsLoggedThoughAFenceCameFirst`.
And copies that lay in the sockets of a paused gateway counted as new. For 2 s after a pause, they now count as sent before it: `TestRequestsThatAreReadAfterAPauseCountAsSentBeforeIt`.

**Left.** A copy that a proxy or the network delays cannot be told from a corrected one. Answers have no fence, so a waiting acceptance can settle after a faulty one was rejected.

**Cost.** An entry and a seal for each such rejection, and one more look into the index for each message. A corrected message gets `PDNG` once at a gateway that has yet to see the rejection. A gateway of e0575b3 ignores fences.

The first test was seen to fail without the fix.

**Tried again.** A gateway that was paused for 0.25 s still paid 22 of 50 rejected payments. Only a gap of over a second is noticed, and a fence is logged sooner. That is open. Counting every request as sent a second earlier, unless this gateway made the fence, is untried.
