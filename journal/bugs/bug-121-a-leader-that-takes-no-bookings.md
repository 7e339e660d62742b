# 121: a leader that takes no bookings stays (partly open)

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**How it shows.** [The earlier entry](bug-l7-only-overdue-bundles.md) has its finder and symptom.

**Cause.** Such a leader orders only what alarms carry. That was 256 KiB for each, and the next waited for an idle log's seals, up to 1.3 s.

**Fix.** While a lane logs nothing but alarms, an alarm carries the processor's whole quota for a batch, as the link allows. The next leaves as soon as the last is obeyed (`send/alarm.go`).

These are the seconds that a backlog took at 1 × 4, after 10 s of 30,000 transfers a second. The bound is 8.2.

| Tried | The liar obeys the writer | It obeys only members' reminders |
|---|---|---|
| Nothing | 20.4 | 26.8 |
| Larger alarms, without the pause | 3.9 | 10.1 |
| Those, and members expect more than 256 KiB | 3.9 | 8.1 |
| Those, and members remind a tardy leader at once | 3.9 | 8.9 |
| **Those, sent with the seal that logs the last** | 2.7 | 4.3 |
| The same, and members remind at once | 2.7 | 5.6 |

We first blamed the members' reminders. A trace of the alarms showed the writer to be waiting, so validators are unchanged.

**Test.** The case of 30,000 in `TestALeaderThatTakesNoBookingsCannotSlowItsLane` fails without the fix.

**Cost.** An alarm may have 1 MiB for each member. Alarms still get an eighth of the writer's link.

**Still open.** The leader stays, and a lane that only such liars lead carries about 25,000 transfers a second of one processor. The case of 60,000 is expected to fail.
Members see just the same when a processor hides its bookings from an honest leader. So any rule that replaced this liar would let one processor depose every honest leader.
