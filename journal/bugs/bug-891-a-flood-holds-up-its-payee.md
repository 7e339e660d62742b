# 891: under the instant preset, one payer can stop a payee's own payments

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits. It saw this once, and read the second part below in the code.

**How it showed.** A payer sent 900,000 transfers a second, each with a reference and `returns`, to 2.5 million accounts of one payee. After 40 s the payee's own payments waited up to 22 s, while another gateway's took 0.1 s.
No one member is supposed to be able to stop another.

**Cause.** The payee's history took about 750,000 a second, which is less than the preset's quota admits. The client's loop waits for room in its feed (`offer` in `client/feed.go`), and the same loop sends and answers the payee's own payments.

**The second part.** A bookmark had every open hold, so with many holds they came less often (`internal/protocol/chain/bookmark.go`). With four million, one comes in 64 million entries, and a restart at the peak may execute minutes of the log.
That was not seen: with eight million holds, a killed validator voted again within 10 s.

**Fix of the first part.** The loop waits only for a feed that goes twice as fast as the log, or that is stuck in one call for 128 blocks. What a slower feed is owed is kept in 32 MiB, and beyond that is read again.
The cost is that second reading. The finder's flood was not repeated, since it needs ten cores.

**Test.** `TestAPayersFloodDoesNotHoldUpItsPayeesOwnWork` gives blocks to a feed at the finder's two rates, in simulated time. `TestTheLoopWaitsOnlyForAFeedThatGainsOnTheLog` draws other speeds, and `TestAFeedThatIsSlowerThanTheLogGetsEveryBlockLater` has a whole client.

**Fix of the second part.** From 65,536 open holds on, a bookmark has only their positions (`chain/rebuilt_holds.go`). A start already reads a checkpoint and every block since, and picks the named holds out as it goes.
Bookmarks come each million entries, or one or two entries apart for each open hold if that is more. A bitmap of the open holds spares the loop its pass over them.

`BenchmarkAStartWithManyHolds` has four million open, on three cores of a busy machine. An entry takes 0.2 to 0.6 µs to execute.

| | Before | Now |
|---|---|---|
| Entries between bookmarks, at most | 64 to 128 million, or 12 to 60 s | 4 to 8 million, or 1 to 5 s |
| A bookmark | 137 MiB, 0.35 s to encode | 3.8 MiB, 50 to 80 ms |
| The loop stops for | 30 to 93 ms | 13 to 16 ms |
| Adding a block's changes, for each entry | Not measured | 0.09 µs for a transfer, and 0.09 to 0.12 for a hold |

On real processes, with 1.6 million open holds and 15 million entries, three killed validators were back in 4.7 to 6.8 s before, and in 2.3 to 2.6 s now, with a peak of 273 to 302 MiB where it was 350 to 362. That log was too short for the old worst case.

| Not chosen | Why |
|---|---|
| Name no holds, and add and end every one since the checkpoint. It is in [a patch](../holds-redone-at-a-start.patch) | I expected a tenth of execution. It took 0.22 to 0.34 µs an entry, for minutes of log, so it gained nothing where holds turn over |
| A second pass over only the bundles that have a named hold | 0.06 to 0.09 µs more for each entry, and a few long holds are in every bundle |
| A chain of files with the holds that have changed | A sixth more writing at a peak, for a rare event |

**Tests.** `TestOpenHoldsDoNotPutOffABookmark` failed before. `TestHoldsThatABookmarkOnlyNamesAreFound` draws holds, ends and lapses, and starts from each bookmark, also while a scan copies holds.

**Cost.** With millions of holds, the loop stops for a bookmark 16 times as often. Damage to a checkpoint's chunk of holds now makes such a start go the slow way.
5151f1b8 would refuse the folder if it read such a bookmark, so that has another name, and a start of that release then finds none and executes from the checkpoint.
