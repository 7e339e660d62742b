# 1500: a renewed watch lost events

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** CI, in which `TestAReadingThatMeetsAPlacingSpoilsNoLaterOne` failed. Repeated by itself, it failed once in 321 runs.

**How it shows.** A directory is renamed or linked into place during one of the gateway's readings. The gateway never learns that it is whole, and so goes on paying a bank that it takes out. A write could go unseen in the same way.

**Cause.** Each reading asks the kernel again to watch each folder. Linux then clears the watch's mask before it sets the new one, and drops the events between. A trace of a failing run showed the new link, and no event for it.

**Fix.** The request has `IN_MASK_ADD`, which leaves the mask in force.

**Test.** `TestAWatchThatIsRenewedMissesNoEvent` counts 10,001 events while it renews the watch. Without the fix it lost up to 300 of them in each run.
A variant of the first test that makes mostly such links failed 13 of 390 runs before, and none of 497 after.

**Cost.** None.
