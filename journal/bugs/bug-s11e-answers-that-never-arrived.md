# S11e: a key's connections cut off each other's answers

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** In `TestOneKeyCannotReadThePastFasterThanItsQuota`, sixteen connections of one key asked for blocks for 30 s, and got less than 8 MiB. CI found it, under the race detector on a slow machine.
It fails in the same way with 32 threads on five cores. There, 12 of the first 20 answers were read from the disk, charged to the key, and then thrown away with their connections.

**Cause.** An answer gave way to whoever waited for its place 2 s after it had been read from the disk. That was wrong twice.

- The time included encoding it, which is the validator's own work. On the starved machine that alone took 1 to 3 s.
- A key has two places, so its third connection evicted its first, however steadily that was reading. The next answer was no quicker, and met the same end. Any key with three connections that
  asked for large answers over a slow link could get nothing at all.

**Fix.** The 2 s begin once the answer is encoded. And the oldest answer in a set of places gives way only when nothing has been written to its connection for 2 s, which the mesh now reports. So one always arrives.
That holds for a key's two places, and for those that keys share, where slow readers of many keys could cut each other off in the same way. A liar gains one place, for up to a minute at a time. The others still go round every 2 s.

**Tests.** `TestANodeThatIsSlowCutsNoReaderOff` fails without the fix. `TestWhenAnAnswerGivesWay`, `TestSlowReadersOfManyKeysAllGetTheirAnswers` and `TestSlowConnectionsOfAKeyKeepAQuickOneWaitingOnlyBriefly` hold the rules
in simulated time, and `TestEachPieceOfABulkMessageIsReported` the mesh's part. The test that showed it is unchanged.

**Cost.** A quick reader waits about twice as long behind slow connections of its own key, which share one place. Give each audit a key of its own.

**The first form of the fix** spared both of a key's answers for as long as they moved.

**Tried by another.** At 0c9646c, audits of one key read one validator through slow links. Three at 300 kB/s all ended, on three connections. At 0b86ed1 none passed in 110 s, and they made 54 connections. Of four at 500 kB/s, two still gave up.
But a quick audit of that validator with the same key took 51 to 58 s beside three or four slow ones, where it had taken 6 to 10 s. Beside eight at 200 kB/s with `--patience 5m`, it **failed** three times of three
with "it does not answer", and at 0b86ed1 it passed twice, in 37 s. Without `--validator` it passed in 5 s.

So only one is spared now. With that tester's script, the quick audit passes in 20 to 22 s beside three slow ones, and in 73 s beside eight. The three slow ones all end, within 148 s.

**Tried by another.** At c260bde, a second tester ran twenty audits of ten keys against one validator, each through a link of 500 kB/s. All ended with the same hash, within 44 s. At 0b86ed1 none ended in 100 s.
A quick audit with an eleventh key took 1 s in both. Beside eight slow audits of its own key, the quick one passed in 73 s, as above. Each was run once, and no reader lied.
