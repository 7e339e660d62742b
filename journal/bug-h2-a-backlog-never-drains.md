# H2: a backlog never drained through a narrow link

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** After a freeze, 144,000 of 151,000 transfers were still waiting 40 s later behind a link of 10 Mbit/s. In the simulator the writer sent 400 MB in a minute, and got a fifth
of its 200,000 transfers logged.

**Cause.** The writer booked all that leaders would take. The bundles queued on its link and missed their slots, and it sent them all again behind the stale copies. Its alarms, with a copy for each
member, could fill such a link too.

**Fix.** `send/way.go` counts the bytes that each leader has not answered, stale copies included. Once a bundle has been both slow and late at a committee, those bytes are limited there, by what that
delay showed. The limit grows again with prompt answers. One bundle at a time may go beyond the limits, and committees take turns at that. Members now acknowledge an alarm of over 1 KiB, and the writer
paces its alarms by when most have done so. A lane that takes nothing no longer stops bundles being cut for the others.

One limit for the whole writer was tried before, and let liars throttle honest lanes. Here a leader can narrow only its own committee's way.

**Tests.** In the simulator, `TestABacklogDrainsThroughANarrowLink`, `TestABacklogDrainsBesideTheSteadyLoad` (which takes three quarters of the link), `TestLeadersThatCallEverythingLateDoNotThrottleOtherLanes`,
`TestLiarsCannotKeepOtherLanesNarrow` and the scenario `narrow-link` all fail without the fix. On real processes, once each: after a freeze behind 10 Mbit/s the longest wait was 4.9 s; with a backlog of 960,000
at 1 × 4 it was 1.7 s; and with a quorum that came and went, 2.4 s.

**Cost.** `wire.Booking` has a new use, with no round. The first flood is still sent once, so a backlog took about twice what a link of 10 Mbit/s needs, and three times at 2 Mbit/s. While a limit holds and bundles
queue, they are booked up to 200 ms further ahead. If most members do not acknowledge a large alarm, the next waits for up to four windows. With lying leaders that answer slowly, and a cut of a second, the waits came back
to normal one to four seconds later than before.

**Still open.** At 1 Mbit/s a backlog took from five to over ten times what the link needs, and at 0.5 Mbit/s `TestABacklogDrainsThroughAVeryNarrowLink` is expected to fail. A full bundle then takes about as long to send as a slot can be booked
ahead, and cannot be cut again once it is signed. A fix would hand such a bundle to the leader without a slot.
