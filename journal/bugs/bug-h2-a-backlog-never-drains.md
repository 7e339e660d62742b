# H2: a backlog never drained through a narrow link

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** After a freeze, 144,000 of 151,000 transfers were still waiting 40 s later behind a link of 10 Mbit/s. In the simulator the writer sent 400 MB in a minute, and got a fifth
of its 200,000 transfers logged.
An independent review of stalls after healing found it, as did the independent check of the promises and runs on real machines.

**Cause.** The writer booked all that leaders would take. The bundles queued on its link and missed their slots, and it sent them all again behind the stale copies. Its alarms, with a copy for each
member, could fill such a link too.

**Fix.** `send/way.go` counts the bytes that each leader has not answered, stale copies included. Once a bundle has been both slow and late at a committee, those bytes are limited there, by what that
delay showed. The limit grows again with prompt answers. One bundle at a time may go beyond the limits, and committees take turns at that. Members now acknowledge an alarm of over 1 KiB, and the writer
paces its alarms by when most have done so. A lane that takes nothing no longer stops bundles being cut for the others.

That was not enough at 1 Mbit/s, where a full bundle takes about as long to send as a slot can be booked ahead, and cannot be cut again. So while nobody answers in 300 ms, the bundle that goes beyond the limits is
handed to the leader without a slot, and is waited for. In the simulator a backlog then drained at 0.25, 0.5, 1 and 2 Mbit/s, at 1 × 4, 8 × 4, 32 × 4 and 1 × 30, in two to five and a half times what the link needs.

One limit for the whole writer was tried before, and let liars throttle honest lanes. Here a leader can narrow only its own committee's way.

**Tests.** In the simulator, `TestABacklogDrainsThroughANarrowLink`, `TestABacklogDrainsBesideTheSteadyLoad` (which takes three quarters of the link), `TestLeadersThatCallEverythingLateDoNotThrottleOtherLanes`,
`TestLiarsCannotKeepOtherLanesNarrow` and the scenario `narrow-link` all fail without the fix. On real processes, once each: after a freeze behind 10 Mbit/s the longest wait was 4.9 s; with a backlog of 960,000
at 1 × 4 it was 1.7 s; and with a quorum that came and went, 2.4 s.

**Cost.** `wire.Booking` has a new use, with no round. The first flood is still sent once, so a backlog took about twice what a link of 10 Mbit/s needs, and three times at 2 Mbit/s. For 3 s after a slow answer
under a limit, bundles that queue are booked up to 400 ms further ahead; `TestWaitsAreAsBeforeOnceTheLinkIsWide` shows that this ends. If most members do not acknowledge a large alarm, the next waits for up to four windows. With lying leaders that answer slowly, and a cut of a second, the waits came back
to normal one to four seconds later than before. A lone leader that answers slowly can put off the alarm for a large bundle by a tenure.

**Tried by another.** The limits took distance for a queue. In the simulator, a writer with a wide link and round trips of 250 to 600 ms was cut off for a second, under 20,000 transfers a second. Its rooms did not
grow back, and 12 s later from 7 to 14 s of transfers were waiting, where about 1 s did without the limits. An answer is now slow only beyond that leader's own least time, of which up to 800 ms counts; under 1 s then waited.
A leader that feigns distance widens only its own committee's room. `TestADistantWriterRecoversFromACut` fails without that. The tests of narrow links pass as they were.
A further reader read that change for a division by zero, a table without a bound and what a liar gains, and found nothing. It ran no new attack.
