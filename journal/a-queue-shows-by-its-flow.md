# A client rests only while updates keep coming

Date: 2027-01-10. Commit: ecb49e2. Status: current.

This supersedes the rests of [the busiest processor](the-busiest-processor.md) and of [a client's sources under faults](following-under-faults.md).

## The problem

A client whose blocks stayed late followed one validator for 4 to 32 s, and hardly judged it meanwhile. A lying leader of the seal can make blocks late, so liars could have that place.
Between rests the client took a second source whatever its backlog, which a narrow link then carried twice. Both faults come from the timer, which cannot tell a queue from a source that holds back.

## The choice

A queue shows by what comes out of it. The client counts every copy that it has asked for, from dropped sources too, as 7/8 of that block's time. While those keep up with the clock, other sources cannot help.
So the rest has no length: it ends when that flow is 300 ms short. A liar must catch up to keep its place, and a narrow link gets its second source only once it has no backlog.
The lengths of rests, their doubling, the second chance between them and the longer timeouts during them are deleted (`follow/queue.go`).

These are the longest waits of a transfer in the writer's test world. With liars, the leader's own delay makes 0.9 s.

| | Timed rests | The flow |
|---|---|---|
| The one source freezes, or drips | 4.5 to 7.5 s | 1.0 to 1.1 s |
| It sends at 4/5 of the log's rate | 1.7 s | 1.0 s |
| All nine liars send at 2/3 of that rate, also after they are dropped; 16 seeds | 2.4 to 70 s | 1.2 s in ten, and up to 3.8 s |
| A queue that carries 1.5 copies: at first; later | 11 and 50 s; under 2 s | 1.7 and 2.5 s; under 2 s |
| One that carries 1.33 or 1.18 copies | Ever longer | Under 10 s; under 2 s |

The third row was new, and shows that the old rule was far worse than we had known. In the cost model's overloads, clients sent as few `Follow`s as before: 16 to 87 a second, against 9 to 113.

## What failed

- **Counting copies by the source.** With four validators, a dropped one is soon followed again, and its old stream's copies did not count. The flow seemed to stop, and each rescue added a backlog: 160 s behind. They are now counted by the `Follow`.
- **Beginning a new flow with the first copy after a pause.** A liar whose copy came just as the time ran out had its arrears wiped, and stayed the only source for ever. Only a step of the timers now ends a flow.
- **Ending a rest once blocks are nearly on time.** The least lag is allowed to creep, for clocks that drift, and was never measured again. It grew by 30 ms with each rest, until queued copies no longer counted.
- **One new source after a rest.** Three times in ten it lied too, and each such turn made the lateness 1.75 times as long. Two are called, and no rest begins while the head gains.
- *Asking a spare for one later block* was considered and not built. It proves a source slow only behind one queue. Where connections share a link, it always overtakes.

## Left open

A liar that has been dropped may send what it owed slowly, and that looks just like a queue. Beside a lying leader this adds 0.3 s as a rule, and up to 3 s when rescuers lie too. So the target of a few hundred milliseconds is missed there,
and `TestLiarsCannotFeignAQueueForLong` lists it. A client that is over 0.6 s late also aims at slots that have passed, which is why waits are longer than its lateness.

## A lost seal

The last entry said, from reading, that a client which starts with a lost seal shows it to only 32 validators before it exits. That was wrong: `client/testimony.go` shows it to the whole fleet for 5 s first.
`TestAClientThatStartsWithALostSealShowsItToAllOfALargeFleet` now shows that with 40.

## Tests

`TestALiarGainsLittleByBeingTheOnlySource` replaces the test of liars that cause rests. It has the same leader and the same dripping, three seeds and three more lies, and a bound of 1.4 s where that had 6.
`TestASlowLiarDoesNotStayTheOnlySource` allows 2 s where it allowed 5. `TestAWriterBehindAQueueThatNeverPushesBackKeepsUp` is new. Its first guess was 4 s throughout, and the first rescue's copies take the narrowest link 9 s to make up.
