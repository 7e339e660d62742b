# 632: a count of the console's requests ended on a tick

Date: 2027-01-09. Commit: 28dfd93. Status: current.

**Found by** a model that repeated the tests under the race detector. `TestWatchingTheFullFleetIsCheap` counted 2,201 requests, against a limit of 2,200.

**Cause.** In simulated time, both of its periods ended at the very instant at which the console's timers fire. The scheduler decided on which side those requests fell, and whether the console saw the browsers a second late.
In 55 runs the count was between 2,163 and 2,200, and that of the idle period up to 998 of 1,000. The product was right.

**Fix.** The periods end a nanosecond earlier, so the console always works at full pace for the whole ten seconds. The limits are unchanged. The counts were then 2,190, and 994 or 995, in all of 165 runs.

**Cost.** None.
