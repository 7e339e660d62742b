# T7: tests with real sockets that needed a quick machine

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

*The stages now have [cores of their own](../ci-in-twenty-minutes.md), and do not wait for each other.*

**How it showed.** After CI had found [S11e](bug-s11e-answers-that-never-arrived.md), a model ran the race builds of up to 22 packages side by side, with 32 threads each on five cores.

- `TestSlowReaderHoldsUpNobody` and `TestHonestRecordsOfEverySizeAreNoAbuse` lost messages. The mesh is meant to drop one that is 5 s old, and a connection on which a validator has taken nothing for 5 s.
- With S11e mended, the floods of `TestOneKeyCannotReadThePastFasterThanItsQuota` passed alone on those cores, in 20 s of their 30. Beside 21 other builds, 30 s were too few for one answer.
- `TestPeersThatAskAndDoNotReadStarveNobody` failed there too. Each of its 13 hogs took one answer of 2.8 MB before it stopped reading. It had relied on S11e, by which a starved node cut one off while it was still encoding.

**Cause.** These tests hold the mesh and the node to their real waits. The race detector makes their work ten times as costly, and CI ran them beside every other package's race build, each with a thread for every core.

**Fix.** CI's stage `race` runs those two packages after the others, as it keeps real processes apart from the simulator. The stage `test` still runs them beside all the rest. Their limits are as they were.
The one answer that a hog takes is now a receipt, and that test no longer takes a refused request for `/metrics` as a sign that a hog is gone.

**Tried, and undone.** The mesh's tests were given an hour more for every wait, and a flood under the race detector had only to keep moving. An independent reader planted faults, and found both less strict:
the first hid a crossed dial that loses frames, and the second passed with S11e in place. A list of free buffers in place of the mesh's `sync.Pool` saved only a third of the time, and was not kept.

**Cost.** The stage takes about a minute longer. On a machine that is starved for other reasons these tests can still fail.

**Tried by another.** A second reader compared the files with 0b86ed1, and did not run the stage. The mesh's tests differ only by one new test, and `checkRationed` and the node's fixture not at all.
The stage runs the same packages, and fails if either part does. But these two now meet less contention than that by which CI found S11e. 8f74148 also gave the other packages 20 minutes in place of 10, which was less strict; 4841af0 undid that.

**One more was seen, and is not changed.** All 393 tests that use real processes, sockets or clocks ran once at ebe6e37, seven at a time on 18 cores of a busy machine. `TestOneThreadOutlastsASiege/silence` failed, with a median wait of
1,386 ms where it allows 1,000. With eight cores to itself it gave 441 to 562 ms, and 509 to 691 ms at 0b86ed1. So it too needs a machine that is not starved. CI runs it before the check's networks for that reason.
