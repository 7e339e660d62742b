# 1264: members that left a view at once spoilt the first header after many faults

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** our own runs of 240 validators. No release had it.

**How it showed.** When nine of every thirty froze, the worst p99 was 3.4 to 5.2 s, against 1.1 to 2.0 s with 5151f1b8. Five of eight such faults had a second try about 0.9 s after the new leader of the seal took over.

**Cause.** Members no longer held a complaint back until the slots under way were sealed. One that left before a slot's certificate came could not commit it, and no vote was spare.

**Fix.** They hold it back again. A committee's dead leader is therefore replaced no sooner than with 5151f1b8. [The journal](../a-slow-seal-slows-no-other.md#the-questions-for-60-machines) has the runs.

**Test.** `TestAMemberLetsAPreparedSlotBeSealedBeforeItComplains`, which we had inverted. No simulation showed the harm.
The cost shows in `TestALaneWhoseLeadersFreezeTakesItsWholeLoadUnderTheNext`: one run of four missed its limit. It has passed since later changes, none of which aimed at it.
The scenario `left-views` now keeps its members complaining, since a moment's lost link no longer ends a view.
