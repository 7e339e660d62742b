# Nine faults in every committee, at the full rate

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

## The question for 240 machines

The cost model gives the new rules a p99 of 0.9 to 1.4 s after nine in every committee freeze. It once promised 1 s for a freeze that took 6.
960 validators do not fit one machine, and a smaller fleet has other races: fewer rows, fewer sources, and slack in its quorum.
So: what do the rules cost on 240 two-core machines, healthy and after each fault, and is any sound leader replaced?

The first run found that a thaw collapses the log, which the model does not show. The second question: does it still, now that spare copies are bounded by their bytes,
a validator that is far behind keeps out of the present, and it replays from its own machine? And what do the rows cost that the collapse spoilt?

The third: what does the whole table cost beside c7b185c on one set of machines, with a lying leader of the seal and through a checkpoint? Does a replay that yields help a thaw, and would a lower priority?
