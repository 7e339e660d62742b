# L7: a leader that ordered only overdue bundles held up a backlog

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** In the simulator at 1 × 4, a leader ignored bookings and obeyed every alarm. A minute at ten transfers a second took six and a half more.

**Cause.** An alarm had one bundle, and came a few times in a window. The leader's committee cannot see bookings, so it had no complaint.

**Fix.** When alarms follow one another, and the lane logs little else, each carries more of the lane's waiting bundles: up to 256 KiB, as far as members' acknowledgements show that the link allows (`send/alarm.go`).
The leader is still not replaced, since counting alarms against it would let any processor depose an honest one. But if it obeys them, the last of 10 to 10,000 transfers a second is answered within 3 s.

**Test.** `TestALeaderThatOrdersOnlyOverdueBundlesHoldsUpNoBacklog`.

**Cost.** Such alarms are larger. They get an eighth of the writer's link.

**Still open.** Members expect only a processor's lowest overdue bundle. A leader that orders no more than that held up 10 transfers a second for 49 s, and 5,000 for 75 s, after 30 s of them.
`TestALeaderThatOrdersTheFewestOverdueBundlesIsReplaced` is expected to fail. Members could expect all that they watch, but each would first have to send all of it to the leader, so one processor could have thirty
batches sent to an honest leader after every block. That was not tried.
