# An upgraded folder did not find an acceptance by its reference

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients. The search gave nothing, where a gateway with a new folder found the payment.

**Cause.** The fix of 306 indexed only new events.

**Fix.** At a start, the runs that have a [gap](bug-427-recall-unknown-after-going-back.md) are made again from the stored events.

**Test.** `TestWhatAnOlderReleaseHasIndexedIsIndexedAgain`.

**Cost.** The first start on a folder of e0575b3 indexes its events again.

**Left.** With `--keep-undated`, a run that reaches back beyond the horizon cannot be made again. Its acceptances are not found by their own references until they pass the horizon.

The test was seen to fail without the fix.
