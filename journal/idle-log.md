# An idle log is packed

Date: 2027-01-08. Commit: 268a1d2. Status: current.

**Problem.** An idle network seals three blocks in two seconds, and each validator writes 3 KB for each. That is 11 GB a day for `dev`.

| Option | Result |
|---|---|
| A block leaves out the tips that have not changed | About a quarter less. The rest is headers and votes (calculated) |
| One block in each window of 2.4 s | 3 GB a day (calculated). With fewer, the gate closes, and transfers and reads wait for a height |
| Finished segments are rewritten without their votes, and without what follows from the block before | 0.73 GB a day |

**Choice.** The last. It changes no timing and no hashed byte. A segment ends after 250 idle blocks, and a block then takes 122 bytes, and 32 in the index.

**Measured.** One run of 13 minutes, by `du`, on three cores of a busy machine. Three packed segments of 28 validators took 3,360 KiB for 483 s, which is 0.62 GB a day.
The five gateways added 0.12 GB a day, by a file of 4 KiB in every 15 s. A restart and an audit then passed.

**Limits.** The folder grows at the old rate for 160 s, by 20 MB, and then shrinks. A restart leaves that last segment unpacked, and so does protocol 3. Fetched blocks are not packed.
A validator writes as much as before, and makes 540 segments a day.
