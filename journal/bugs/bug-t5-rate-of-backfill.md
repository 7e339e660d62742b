# T5: old blocks came at a quarter of the rate in the guide

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** By reading. The guide to a lost disk gives about 18 MiB/s beside a log of 200,000 transfers a second. Old blocks came at under 4.5.
An independent review of storage found it.

**Cause.** A block counted as 32 times its size, and 4 MiB for its seal, against eight times the pace.

**Fix.** A block counts as its size, or 256 KiB if it is smaller, against the pace itself. Since blocks are checked on the protocol's goroutine,
they still get at most a sixteenth of the highest pace: 32 MiB or 128 blocks a second.

**Test.** `TestOldBlocksComeAtTheGuidesRate` measures 19 MiB/s in simulated time, beside batches at that log's rate.

**Cost.** Beside a busy log, a validator that backfills spends four times as much of its processor on it, for a quarter as long, and so do its sources.
That has not been measured at full size.

**Tried by another.** The test fails if a block counts for four times its size. The rate was not measured on real processes.

**Later.** The independent check of the promises measured it at f9c121b: 1,510 blocks took 12 s, whether they held 4 MiB or 255. Wiped archives that lacked over 6,000 blocks missed its limit of 60 s, and lost nothing.
The guide had left out the limit of 128 blocks a second, and now has it. We did not raise it: it keeps old blocks from [crowding out new ones](bug-h13-backfill-on-a-starved-machine.md), and lifting it safely means checking them off the protocol's goroutine.
