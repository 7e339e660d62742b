# H4b: an overload drains late on a core that others use too (open)

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it shows.** CI found it, at 3559932. The fault `overload` puts 28 validators on one core, and left one of the flood's requests unanswered after two minutes. Nothing was lost, and the network recovered half a minute later.
An earlier run with the same seed and protocol had answered all after 64 s. CI ran the release's builds and two other checks beside both.

**Cause,** as far as the logs show. The validators logged 157,000 entries during the flood, against 287,000 in that earlier run and 511,000 in one with the machine to itself. Then three heights took 50 s, with up to 14 views each.
That was about when the release was being built. A validator believes its own lateness only up to `maxLag`, so on a slow enough core a height seems to outlast every deadline, and each change of view adds work. That last step is an inference.

**What was tried.** The two fixes of [H4a](bug-h4a-reads-and-duels-in-a-slow-fleet.md) moved the limit, and a third was undone. Believing more lateness has not been tried. It would let a faulty leader stay longer among slow validators, and needs the simulator's sweeps.

**Test.** The stage `overload_shared` is the run that failed, in the same place, with the same seed, load and limit. Its late drain is now an expected failure, and any other broken rule still fails it, also a network that does not recover.
That alone would be less strict than before. So the stage `overload` now runs first with the machine to itself, as it always has on fewer than 16 cores, and nothing is excused there.

**Cost.** CI takes about three minutes more, and no longer fails for a late drain that only other work brings about.
