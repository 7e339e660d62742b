# S11e: a key's connections cut off each other's answers

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** In `TestOneKeyCannotReadThePastFasterThanItsQuota`, sixteen connections of one key asked for blocks for 30 s, and got less than 8 MiB. CI found it, under the race detector on a slow machine.
It fails in the same way with 32 threads on five cores. There, 12 of the first 20 answers were read from the disk, charged to the key, and then thrown away with their connections.

**Cause.** An answer gave way to whoever waited for its place 2 s after it had been read from the disk. That was wrong twice.

- The time included encoding it, which is the validator's own work. On the starved machine that alone took 1 to 3 s.
- A key has two places, so its third connection evicted its first, however steadily that was reading. The next answer was no quicker, and met the same end. Any key with three connections that
  asked for large answers over a slow link could get nothing at all.

**Fix.** The 2 s begin once the answer is encoded. And it gives way to its own key only when nothing has been written to its connection for 2 s, which the mesh now reports.
A liar gains only the right to keep its own connections waiting: in the places that keys share, an answer still gives way after 2 s, moving or not, with the one exception below.

**Tests.** `TestANodeThatIsSlowCutsNoReaderOff` fails without the fix. `TestWhenAnAnswerGivesWay` holds the three rules in simulated time, and `TestEachPieceOfABulkMessageIsReported` the mesh's part.
The test that showed it is unchanged by this fix, and then passed with 32 threads on five cores, with no answer cut off.

**Cost.** Two slow connections can keep a third of the same key waiting for up to a minute, where they were cut off after 2 s.

**Among many keys.** The same could happen in the places that keys share, if more slow readers wanted them than there are. The oldest answer there is now spared for as long as it moves, up to its minute, so one always arrives.
A liar can hold that one place. To spare every answer that moves would let six lying keys hold all 12. `TestSlowReadersOfManyKeysAllGetTheirAnswers` shows it in simulated time; it was not seen on real processes.

**Tried by another.** At 0c9646c, audits of one key read one validator through slow links. Three at 300 kB/s all ended, on three connections. At 0b86ed1 none passed in 110 s, and they made 54 connections. Of four at 500 kB/s, two still gave up.
The cost is greater than is said above. A quick audit of that validator with the same key took 51 to 58 s beside three or four slow ones, where it had taken 6 to 10 s. Beside eight at 200 kB/s with `--patience 5m`, it **failed** three times of three
with "it does not answer", and at 0b86ed1 it passed twice, in 37 s. Without `--validator` it passed in 5 s.
