# H1g: a stall's records grew without a bound

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of the core left four validators of seven running, and saw each one's journal grow by 16 KB a minute. In simulated time, the live records of one validator were:

| Fleet | Running | After 1 minute | After 10 | After 20 | Encoded, after 20 |
|---|---|---|---|---|---|
| 1 × 4 | 2 | 58 | 492 | 974 | 88 KB |
| 1 × 7 | 4 | 64 | 544 | 1,078 | 97 KB |
| 4 × 7 | 16 | 70 | 600 | 1,188 | 108 KB |
| 1 × 7 | 2 | 0 | 0 | 0 | 0 |

That is 70,000 to 85,000 records and 6 to 8 MB a day, held in memory and copied into a new segment at each start. At the tester's rate the disk takes 23 MB a day. A fleet of 960, whose certificates are larger, was not measured.
No vote is lost, and the next seal clears the seal's records.

**Cause.** More than f validators can open a view, but fewer than a quorum cannot seal in it, so they open the next. Each view saves an `Entered` and a [`Summoned`](bug-h1-views-after-a-restart.md),
and `wal.Live.Apply` dropped records only at a seal.

**Fix.** `Live.Promises` uses only an instance's highest `Entered` and its last `Summoned`, so `Apply` now keeps just those, and a restart recovers the same promises. Votes and candidates are left alone.
That bounds memory and what a start copies. The disk had a bound already, if a wide one: a segment ends at 1.5 GiB, and one without a block is then deleted.

**Tests.** `TestAStallLeavesABoundedJournal` and `TestOnlyAHigherViewOfTheSameInstanceReplacesAPromise`.

**Cost.** None in formats or messages.

**Tried by another.** By reading, only `Live.Promises` takes a promise from these records, and it gives the same with or without those that are dropped. On four real validators under load, two were stopped five times, and the other two
were killed 26 times in those stalls. None came back in a lower view of the seal, although its peer was paused. After a minute's stall, a start cut the journal from 72,572 bytes to 1,654. The log resumed within 5 s of a third validator's return,
and the audits had all 522 confirmed payments once. No validator lied, and no committee's view was seen to be kept.
