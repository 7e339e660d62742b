# Where the time goes, on 960 validators

Date: 2027-01-10. Commit: 38b4ce9. Status: current.

## The question for 240 machines

The code with credit and patience has never run at full size, and 537f0ad has never run on the same machines as it.
One machine has no distance, no tail of slow hosts, and too few validators for a committee's twentieth member to matter.

1. For a healthy transfer, and after a freeze and a thaw: how long does each stage take at the median machine, the ninth decile and the last?
2. Do machines compute, send, sync or wait meanwhile, and why are the last ones last?
3. Is the slow thaw this round's doing, or the hosts'?
