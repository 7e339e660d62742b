# H10: clocks that were all fast stop the log (open)

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it shows.** All validators' clocks are a day fast for 5 s, and are then put right. Nothing is sealed for a day. No answer is wrong.

**Cause.** A header's time must be later than the last one's, and within 1.5 s of a voter's clock. Once a quorum has sealed a time in the future, no header can be both.

**Why it is open.** Both rules are promises, so any fix breaks one. These were weighed, and none was built:

| Way | What it breaks |
|---|---|
| Let the time go back | Entries that have expired would come before their deadlines again. Statements by date, and horizons, search by a time that only grows |
| Go on from the last header's time, a little slower than a clock | For as long as that takes, every deadline and hold of a processor with a true clock has passed already, and a gateway with a horizon calls each new key `forgotten` |
| Refuse a header that is long after the last | A blackout looks just the same |

A halt is the safer failure. The [operators' guide](../docs/operators.md#clocks-that-were-all-fast) gives two ways out, of which the second makes the choice above a person's.

**Tests.** `TestTheLogGoesOnAfterClocksThatWereAllFast` is expected to fail. `TestTheLogGoesOnOnceClocksHaveReachedItsTime` tries both ways out, in simulated time.

**Tried by another.** Once such a header is sealed, the reasoning holds. The table lacks one way to prevent it: a validator that is running can tell a step of its
clock from a blackout, by its monotonic clock, and could refuse to follow the step. That would not help one that starts with a wrong clock, as in the test, and a true correction
would then take a restart. It was not built. The second way out is slow: at the 8% that is tested, a day takes twelve to work off.
