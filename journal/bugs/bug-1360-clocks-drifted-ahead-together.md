# 1360: validators' clocks that drifted ahead together were never doubted

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that reviewed the design, as a remainder of [104](bug-104-a-brief-jump-of-all-clocks.md).

**How it showed.** Every validator's clock gains a little each second. The log's time runs ahead without a bound, so deadlines and holds end early, although every processor has the true time.

**Cause.** A validator doubted its clock only after a jump against its monotonic one. A source of time that is slewed moves both, and each seal forgave a small step.

**Fix.** A client that has watched the log run over 15 s beyond its own clock tells the validators its time (`follow/clock.go`). A validator seals nothing while over half of the processors object (`rejoin/drift.go`).

| Other option | Why not |
|---|---|
| Validators ask every processor in every epoch | A client is connected to few of a large fleet, so that is 57,600 handshakes a minute in a healthy one. And a true answer that waits 15 s for a paused validator reads as an objection |
| Half of the processors must confirm the time in every epoch | A network in which half are not live would stop |
| Let objections lapse after a minute | The stall outlasts them, and then one header has all the error that has grown meanwhile. They lapse by the log's time |
| Any client whose clock is over 15 s behind objects | Built first. The black-box scenario `clocks` sets most gateways' clocks back by a day, and the log must go on. A step or a slow start is no sign of the validators' drift |
| Let one processor of one stop the log | One clock against a whole fleet's is most likely the wrong one |

**Cost.** None while clocks agree: no message and no wait. Over half of the processors, and at least two, can now stop the log with clocks that drift behind, or with lies, until their gateways are stopped or shut out, and operators give every validator `--waive-silent`. The guide at first named only the flag, which a model that tested it found not to be enough.
An earlier attempt was dropped for that cost. A client that objects sends 50 small messages a second, and so keeps dialling the whole fleet. Clients of 5151f1b8 never object, and nor does one that starts when the log is over 15 s ahead already.

**Tests.** `TestClocksThatDriftAheadTogetherAreDoubted` draws the processors, the liars and the drift, and fails without the fix. `TestWhoseObjectionsStopAValidator`, `TestObjectionsThatAreNotRepeatedDoNotAddUp`
and `TestAWriterTellsTheTimeUnaskedOnlyToALogThatHasRunAhead` bound it. `TestSlowClocksOfMostProcessorsDoNotStopTheLog` shows the cost, and is expected to fail.

**What no fix can mend.** In one run, every machine of the scheme is off for a day. In another, all are off for a second, and come back with clocks that are a day fast. Each program has the same disk, reads the same clock and gets the same messages in both.
The first run must seal the new time, or no blackout would ever end. So the second seals it too. Only a clock outside the scheme could differ, and the same holds once that shares the error.
`TestTheLogGoesOnAfterFastClocksThatTheProcessorsShare` is expected to fail. The same goes for a slow drift while most processors are silent, since silent ones with true clocks look just like silent ones with fast clocks.
