# A slow seal does not slow the next

Date: 2027-01-10. Commit: 127d855b. Status: current.

## The questions for 60 machines

One machine has no tail of slow hosts, and the cost model has ranked designs wrongly before. On 240 real validators, with nine of thirty down:

1. What do the slowest transfers wait for: the fleet's quorum, one committee, credit, or a second sending?
2. For which heights are sound leaders blamed?
3. What does each change gain, against 5151f1b8 on the same machines?
