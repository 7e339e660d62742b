# Settlement gave wrong sums if the flows lacked a line

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. With one block's line gone, a finished period had 5 in place of 70,005.

**Cause.** Each line had a checksum, but nothing checked that the lines followed one another.

**Fix.** At each end of a period, every line must be there from the last that has all the sums to the one after that end. Sums are cumulative, so a gap elsewhere changes nothing. Two stretches' flows that someone has put end to end, without the second's heading, still pass: telling that needs a new format.

**Test.** `TestFlowsGiveAnAuditsNetPositionsForAnyPeriod`.

**Cost.** None.
