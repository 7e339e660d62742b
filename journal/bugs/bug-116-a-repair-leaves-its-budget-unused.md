# 116: a repair leaves most of its budget unused (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

This is one part of [the repair of a large state](bug-116-a-large-state-on-one-machine.md).

**How it showed.** A model that tested crowded machines wiped one of 84 validators, whose two cores were 36% idle. It repaired 18 MB a second, with 29 to 35% of [its budget](../one-budget.md). With 14% idle, that was 8.6 MB and 30 to 46%.
On 240 real validators, the fleet also moved five bytes for each that it repaired, and most validators coded every volume alone, as one late volume would make them. Neither repeated on one machine.

**Cause.** A trace showed the first two. The third is from reading.

- A repair is paced at 64 MiB a second for each spare thread (`internal/protocol/shares/scrub.go`). A thread repairs about 180 MB, and its slices are charged to the budget as well.
- The budget is split equally among jobs that have had any work lately, and what one leaves is lost (`internal/runtime/spare/spare.go`). Each keeper has a second job for its messages.
- A slice is charged by the clock, with its waits for the disk and for a core (`internal/runtime/node/shares.go`).

**Status: open.** Pace a repair at its whole part, let a job use what others leave, and charge only processor time. A prototype of all three repaired 33 and 17 MB a second. Sharing what is left gave only 22 by itself.
What that costs payers was not measured.

**Test.** `TestARepairUsesMostOfItsBudget` is expected to fail: a keeper that has the whole budget uses 38% of it. It passes with the prototype's pace.
It shows only the first cause, since the keepers' rig has neither the node's loop nor its jobs. No test shows the five bytes or the coding alone, whose causes are only guessed.
