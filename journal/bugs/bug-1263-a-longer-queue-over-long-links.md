# 1263: in an overload over long links, a quiet processor waits longer

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the changes to the seal. No release had it.

**How it showed.** Four committees on two cores, behind links of 80 ms, were offered a million transfers a second. A quiet processor's p50 was 3.4 and 4.0 s, against 2.5 and 2.8 s with 5151f1b8. Peak memory was a fifth higher. The rate was higher too.
On links of 40 Mbit its p99 was 14 to 36 s, against 16 to 25 s.

**Cause.** The least budget followed the quickest commit phase, which long links lengthen. An idle log thus offered two to four times the usual credit, and an overload took all of it before anything showed a queue.

**Fix.** A long way adds room only for a quarter more than the rate that is being logged. So the budget still grows with a load that the fleet carries ([880](bug-880-slow-seals-cut-the-rate.md)).

These are a quiet processor's p50 in six simulated overloads, with round trips of 80 to 160 ms and machines that carry a seventh of the load:

| Room for | Seconds |
|---|---|
| The whole way | 2.7, 3.1, 3.9, 4.2, 9.5, 10.4 |
| Twice the present rate | 2.3, 2.9, 3.0, 3.6, 5.9, 8.0 |
| **A quarter more** | 2.3, 2.7, 2.8, 3.0, 3.7, 6.5 |

In the three seeds that we also ran without any room for a long way, the last gave the very same waits. On real processes, the Go client still carried all its load under heights of 1.14 s. The finder's overload was not repeated there.

**Cost.** Over slow links, a sudden large load gets its credit over several heights.

**Test.** `TestLongLinksRaiseNoCreditThatNobodyHasUsed`.
