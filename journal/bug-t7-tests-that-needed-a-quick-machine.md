# T7: tests with real sockets that needed a quick machine

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** After CI had found [S11e](bug-s11e-answers-that-never-arrived.md), a developer ran the race builds of the packages that use real time side by side, with 32 threads each on five cores.

## The mesh gave up the messages that its tests waited for

`TestSlowReaderHoldsUpNobody` waited in vain for its last message. It holds a reader up while it encodes 64 MB, which took 15 s. But the mesh is meant to drop a message that is 5 s old, and a connection
on which a validator has taken nothing for 5 s. `TestVotesOvertakeBulk` and `TestSmallFramesForASlowReaderNeverBlockOrBreak` hold a reader up too, and `TestCrossedDialsLoseNothingAndLeaveOneConnection` queues its
messages behind 56 handshakes. The first and the last of those took 5.7 s. Beside 19 other builds, `TestHonestRecordsOfEverySizeAreNoAbuse` lost its connection in the same way.

**Fix.** In the mesh's tests, validators and clients wait an hour longer before they give anything up. Loads, limits and assertions are the same. With a pause of 12 s planted before the reader goes on, the three that hold one up all fail as they were, and all pass now.
`TestValidatorThatTakesNothingIsReportedDown` and `TestAClientHearsOfEachRequestThatIsDropped` still hold the mesh to its real waits.

## A flood had 30 s to use up its burst

With S11e mended, the floods of `TestOneKeyCannotReadThePastFasterThanItsQuota` still needed 20 s of their 30 on those cores. The race detector makes the flood itself so costly that little time is left for its answers.

**Fix.** Under the race detector, and only there, a flood fails if it gets nothing for two minutes. With 22 race builds on five cores, 30 s were too few for one answer. Otherwise it has 30 s in all, as before. The check of the quota is the same in both.

**Tried, and not kept.** A list of free buffers in place of the mesh's `sync.Pool`, from which the race detector drops some at random, saved only a third of the time.

## Hogs that each read one large answer first

The fix of S11e made `TestPeersThatAskAndDoNotReadStarveNobody` fail beside 21 other race builds. Each of its 13 hogs took one answer of 2.8 MB before it stopped reading. A starved node used to cut one
off while it was still encoding, and now had to serve all 13 before any was stuck.

**Fix.** The one answer that a hog takes is now a receipt. The test also took a refusal of its request for `/metrics` as a sign that a hog was gone, and no longer does.

**Cost.** None to the system. The mesh has one option that only its tests can set.
