# H13: a wiped archive fell behind while it fetched old blocks

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** In the [black-box check's](../past-runs.md#checks) scenario `unarchived`, seed 8301, at 32992f0. Ten validators shared one core of a busy machine. Two wiped archives rejoined in 3 s, and then fell
behind while they fetched 1,033 old blocks. They kept up again after 54 and 63 s, where the check allows 60. Nothing was lost. With two busy loops on that core, the same seed took 63 s at f94e435.
The independent check of the promises found it.

**Cause.** Old blocks are checked on the protocol's goroutine, at a pace that a starved machine cannot keep, so they took all of its time. Backfill was meant to wait whenever the validator knew of three blocks that it lacked.
But the proof of those blocks waited among its unread messages: dozens of blocks behind, it knew of none or one.

**Fix.** The validator goes by its own clock. It measures how long each answer took to check, and then rests in proportion, by how old its last block was when it committed it. There is no rest up to a
quarter of the skew, 375 ms. At the whole skew backfill gets a sixteenth of the time, and never less, so old blocks always come in the end. A wrong clock, or a leader that misdates headers, can only slow them to that.
A first try went straight to a sixteenth for 4 s after any late block. It kept up too, but took over 27 s for 139 blocks.

**Tests.** `TestOldBlocksYieldToNewOnesOnAStarvedMachine`, in simulated time: a new block waits 0.8 s at most, and 8.8 s without the fix. The scenario, with two busy loops, now took 6 s.
It wipes fewer validators than before, since it stops at one that is not `complete` in 30 s. So it was also run side by side in a form where the archives are only down for 150 s:

| | Old blocks | Most blocks behind | Kept up after | Had the old blocks after |
|---|---|---|---|---|
| Before | 934 | 84 | 52 s | about 40 s |
| After | 903 | 12 | 7 s | about 85 s |

**Cost.** A late validator gets its old blocks and profiles more slowly: half as fast in that run, and up to sixteen times slower. So does one beside a log that has stalled. No format changes.

**Not explained.** In one run of a draft of this fix, on a machine that was far busier still, the eight running validators changed views for 65 s and sealed nothing, which broke the bound. It went on after the backfill had ended. No other run showed it.

**Tried by another.** By reading, and by taking the rest out, which fails the test. Nothing broke. A rest is 16 s at most, runs by the monotonic clock, and holds up neither a restoration nor a vote.
An answer that nobody asked for counts as checking too, but only for the moment that it takes to drop it. The scenario, with its seed and two busy loops on its core, broke no promise. It stopped wiping early again, at a validator that was not `complete` in time.
