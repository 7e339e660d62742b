# L7: a leader that ordered only overdue bundles held up a backlog

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** In the simulator at 1 × 4, a leader ignored bookings and obeyed every alarm. A minute at ten transfers a second took six and a half more.
An independent review of stalls after healing found it.

**Cause.** An alarm had one bundle, and came a few times in a window. The leader's committee cannot see bookings, so it had no complaint.

**Fix.** When alarms follow one another, and the lane logs little else, each carries more of the lane's waiting bundles: up to 256 KiB, as far as members' acknowledgements show that the link allows (`send/alarm.go`).
The leader is still not replaced, since counting alarms against it would let any processor depose an honest one. But if it obeys them, the last of 10 to 10,000 transfers a second is answered within 3 s.

**Test.** `TestALeaderThatOrdersOnlyOverdueBundlesHoldsUpNoBacklog`.

**Cost.** Such alarms are larger. They get an eighth of the writer's link.

**Tried by another.** Members expected only a processor's lowest overdue bundle, and any lower number excused the leader. In the simulator, one that took a bundle for each block stayed in office, and after 20 s of
10,000 transfers a second the last waited for 29 s. Members now expect all that they watch, up to an alarm's 64 bundles and 256 KiB (`mempool/watch.go`). A lower number excuses the leader only if its batch
may have been full or was lost, or if the lower numbers that it has ordered meanwhile leave no room in the quota. So that members can judge that from the log, a bundle that is over the quota no longer keeps out a later one.
That leader is now replaced. One that orders all that it is reminded of had the same load answered 3.7 s after its end.

The tests are `TestALeaderThatOrdersTheFewestOverdueBundlesIsReplaced`, `TestALeaderThatOrdersOnlyWhatItIsRemindedOfHoldsUpNoBacklog`, `TestALowerNumberExcusesALeaderOnlyIfItLeftNoRoom` and
`TestABundleThatIsOverTheQuotaKeepsOutNoOther`. All fail without it. A processor that gave honest leaders a stream of low numbers, and their members high ones, had none replaced in 46 runs at 1 × 4 and 8 × 4.
The cost is that a processor which hides bundles from a leader can have each member send it 256 KiB after a turn, and not 96. A leader whose batches are full is sent no more than before.
A further reader read the rule for all of a processor's overdue bundles for panics on a liar's batch, and found none. 60 new seeds of `stuffers` passed.

**Still open.** Members cannot see bookings. A leader that takes none, and obeys every reminder, stays, and 20 s of 30,000 transfers a second took 42 s more (111 s before).
`TestALeaderThatTakesNoBookingsCannotSlowItsLane` is expected to fail. By the rules, though this was not run, one whose batches look full, with a colluder's bundles or with repeats of the last few rounds', still owes only the lowest.
