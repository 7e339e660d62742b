# 891: under the instant preset, one payer can stop a payee's own payments (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits. It saw this once, and read the second part below in the code.

**How it showed.** A payer sent 900,000 transfers a second, each with a reference and `returns`, to 2.5 million accounts of one payee. After 40 s the payee's own payments waited up to 22 s, while another gateway's took 0.1 s.
No one member is supposed to be able to stop another.

**Cause.** The payee's history took about 750,000 a second, which is less than the preset's quota admits. The client's loop waits for room in its feed (`offer` in `client/feed.go`), and the same loop sends and answers the payee's own payments.

**The second part.** A bookmark has every open hold, so with many holds they come less often (`internal/protocol/chain/bookmark.go`). With four million, one comes in 64 million entries, and a restart at the peak may execute minutes of the log.
That was not seen: with eight million holds, a killed validator voted again within 10 s.

**Fix of the first part.** The loop waits only for a feed that goes twice as fast as the log, or that is stuck in one call for 128 blocks. What a slower feed is owed is kept in 32 MiB, and beyond that is read again.
The cost is that second reading. The finder's flood was not repeated, since it needs ten cores. **The second part is open.**

**The fix to try.** Have a bookmark keep only the holds that have changed since the last.

**Test.** `TestAPayersFloodDoesNotHoldUpItsPayeesOwnWork` gives blocks to a feed at the finder's two rates, in simulated time. `TestTheLoopWaitsOnlyForAFeedThatGainsOnTheLog` draws other speeds, and `TestAFeedThatIsSlowerThanTheLogGetsEveryBlockLater` has a whole client.
`TestOpenHoldsDoNotPutOffABookmark` shows the second part with 70,000 holds, and is expected to fail.

**The second part, measured.** `BenchmarkAStartWithManyHolds` has four million holds. On three cores a start executed a transfer in 0.18 to 0.21 µs, and a hold in 0.39 to 0.47 µs. A bookmark took 137 MiB, 30 ms of the loop, and 0.35 s to encode.
Bookmarks are 16 to 32 entries apart for each open hold. So a start executes for at most 12 to 30 s with four million holds, and twice that just above. Minutes take over eight million, and checkpoints that are as rare. It is not changed:

| Way | Why not |
|---|---|
| Bookmarks four times as often | Every validator would stop for 30 ms and sync 137 MiB at the same block, four times as often. What that costs payers on real disks is not measured |
| Leave the holds out, and rebuild them from the last checkpoint's and the blocks since | A start would add and end every hold of a whole checkpoint's period. From the figures above that is about half of executing it, so it gains at most a factor of two or three. It was not built |
