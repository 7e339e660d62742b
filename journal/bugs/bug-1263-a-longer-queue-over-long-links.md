# 1263: in an overload over long links, a quiet processor waits longer

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the changes to the seal. No release had it.

**How it showed.** Four committees on two cores, behind links of 80 ms, were offered a million transfers a second. A quiet processor's p50 was 3.4 and 4.0 s, against 2.5 and 2.8 s with 5151f1b8. Peak memory was a fifth higher. The rate was higher too.
On links of 40 Mbit its p99 was 14 to 36 s, against 16 to 25 s.

**Cause.** Probably that the least budget follows the quickest commit phase, which long links lengthen, so more may be on its way when the overload begins. That was not isolated.

**Fix.** None yet. The rule stays, since without it a fleet with slow seals carries only half of its load ([880](bug-880-slow-seals-cut-the-rate.md)).

**Test.** None yet.
