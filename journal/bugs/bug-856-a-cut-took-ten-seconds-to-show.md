# 856: a cut took 10 s to show

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls. Another found a second way.

**How it showed.** A gateway that was cut off stayed ready, while old receipts came from its site's validator, or if its link had just healed.

**Cause.** The monitor took any large answer for part of a new block. And its patience was twice the last answer's time, which could be a whole outage.

**Fix.** Once a client has learnt the log, only the bytes of followed blocks excuse a silence. The patience is fixed.

**What else was considered.** Discarding only the times of outages. But a question is repeated every 0.4 s, and the answers to those repeats already reset the patience on a slow link. So it had served almost only after outages.

**Tests.** `TestACutShowsWhileOldReceiptsAreRead`, and `TestEachCutOfALinkThatFlapsShowsWithinTwoSeconds`, which draws its times from a seed. Both fail without the fix.

**Cost.** A link that old receipts fill so that no block and no sign of life comes for 1.6 s counts as cut.
