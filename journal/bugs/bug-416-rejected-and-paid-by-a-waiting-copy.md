# A rejected transaction was paid by a copy that waited elsewhere

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the clients. A payment waited at a gateway that was cut off. The standby rejected a copy, for a local time under another header, or for a settlement account that its directory did not give. The first copy was then paid.

**Cause.** The fix of [225](bug-225-rejected-and-then-paid.md) logged only the rejections that come of a transaction's own routing.

**First fix.** A rejection that may come of a header, of the time or of a missing payment first claimed a *fence* in the log. A sound copy was stopped by any fence that was logged after it arrived.
A settlement account that the directory does not give rejects for good, since the very same bytes can be sound elsewhere.

Models that tested this found four holes. A rejection for good met an older fence, and was told without being logged. Copies in the sockets of a paused gateway counted as new.
After pauses of over a second were allowed for, one of 0.25 s still paid 22 of 50 rejected payments. And answers had no fence at all.
The mistake was to guess from the time of its arrival when a request was sent.

**Fix.** A transaction's fence is now closed or open, by a series of claims. A rejection is told once it is closed. A sound copy that finds it closed only opens it, and gets `PDNG` with the advice to send it again.
A sender that has corrected its header does so. A delayed request does not, however long it was delayed, and wherever. A pacs.002 has the same fence, also if it is rejected because its message contradicts itself.
A rejection for good no longer looks at fences. The time of arrival still counts, so copies that a pause or a proxy releases together do not open the fence for one another.

A fence belongs to a transaction's contents, and no longer to its identifier. Otherwise every corrected date would cost a `PDNG`.

**Tests.** `TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain`, `TestNoWaitingCopyTakesEffectAfterARejection`, `TestARejectionIsLoggedThoughAFenceCameFirst` and `TestRequestsThatAreReadAfterAPauseCountAsSentBeforeIt`.
With short pauses, 0 of 1,250 rejected payments were then paid, and the waiting acceptance settled nothing.

**Cost.** An unchanged transaction under a corrected header gets `PDNG` once more, and a second claim. Each answer looks into the index once more. A gateway of e0575b3 ignores fences.

**Answers without a UETR** share a fence if they have one `TxId`, since a copy under a wrong group must close it. So the answer to another payer's payment opened it, and one delayed copy was enough.
An opening is now claimed for each payment too, and `NOTPROVIDED` counts as no `TxId`. After such a rejection, each payment with that `TxId` needs its answer twice.
`TestAnAnswerOpensAFenceOnlyForItsOwnPayment` failed without that. It replaces an expected failure that compared only the fences' names. [650](bug-650-faults-of-a-header-had-no-fence.md) has further faults that lacked a fence.

**Left, with no fix.** Two copies that are both delayed past the rejection, of which the second arrives after the first was answered, are paid. A gateway then gets the same bytes at the same times as from a sender that corrects its header and follows `PDNG`.
The guide has always promised that this sender is paid, so no rule can stop the one and serve the other. Rejecting for good broke that promise in [412](bug-412-corrected-file-stays-rejected.md). `CreDtTm` does not help, since a corrected message may keep it.
`test/known/scripts/iso/two-delayed-copies-pass-a-fence.py` shows it.
