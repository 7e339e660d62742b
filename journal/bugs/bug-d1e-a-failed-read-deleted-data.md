# D1e: a read that failed at a start deleted what it could not read

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of the core saw, by reading, that a start deletes a checkpoint's manifest on any error. A test bore it out: after one start with `EIO` or `EMFILE`,
a pruned folder came up at height 0 of 31, for good. Making every read of a start fail in turn showed two more cases. `EIO` in the newest segment of the log cost its blocks and the
trust in its votes, since the segment was deleted as empty. `EIO` under `profiles/` saved an index that called whole pages missing.

**Cause.** A read that fails was taken for bytes that are wrong, and the verdict was made durable. Peers can mend one such folder, but a fault that many share at a start, as after a blackout, hits every copy.

**Fix.** Only wrong bytes or a missing file demote a checkpoint. One that cannot be read is kept, and the start tries the older one and the log. If those do not reach it, the start fails with the error.
So does a start that cannot read a segment that it must scan, or a page that it must index. [Marks](bug-t5-what-stops-a-start.md) were treated so already.
A block that cannot be read is taken for a hole, which is remembered only in memory. It then lasted until the next start, as a tester of this fix showed.
The check after a start now returns to such blocks until they are read or fetched (`TestBlocksThatAStartCannotReadComeBackWhenItCan`). What was left is [D1g](bug-d1g-a-start-that-cannot-read-its-log.md).

**A hole in that fix.** An independent tester of it let reads of profiles fail while the validators ran, and opened an account. A validator forgot the page that it could not read, and so wrote
zeros over all the profiles before the new one. Such a page now keeps its sum. It is only marked, in memory, so that it is fetched again, and a read that succeeds clears the mark.
`TestAPageThatCannotBeReadIsNotWrittenOver` fails without that.

**The same zeros after rot.** That tester also saw, by reading, that one rotten byte and then a new account still cleared all the page's earlier profiles. A test bore it out. A damaged page loses its sum, and cells
without a sum were taken for accounts without a profile. They are now cleared only if the page's hash then equals the sealed one, which proves them empty. Otherwise only the block's own cells are written.
`TestARottenByteCostsNoOtherProfile` fails without that. Never clearing them would be simpler, but junk in an empty cell would then spoil a whole page. The fix costs no read or write.
It only keeps the bytes: a page is still fetched whole, so if every copy is damaged, nobody serves it, and nothing joins the copies' intact parts by itself.

**Tests.** `TestACheckpointThatCannotBeReadIsKept` and `TestReadsThatFailForOneStartCostNothing`. The second fails without any one of the three parts. The errors are injected: no real disk was made to fail.

**Cost.** A sector that stays unreadable in one of those places now keeps the validator down until its operator gives it an empty folder, where it used to repair itself from its peers. That is open as [H5d](bug-h5d-damage-that-needs-an-operator.md).
A running validator also stops if it cannot read a page of profiles that it has just rewritten.

**Tried by another.** On four real validators, after a blackout, `strace` gave all of them `EIO` or `EMFILE` for one start, in 13 combinations of checkpoints, segments, indexes, profiles and marks. Each time the next start had its journal
and became `complete`, and no confirmed payment was missing. Pruned validators kept checkpoints that they could not read. That tester found the hole above, and its script passes with 43a4825.
One thing is left: a start that cannot read a block of a finished segment does not stop. When that befell all four, they stayed at height 0 after the fault had passed, and their logs suggested lost disks. A restart mended it, and so did one healthy peer.

**Tried by another.** At f5252fb, three of four real validators had a page with a rotten profile, a rotten empty cell, a cut end or junk after it, and accounts were opened while the whole copy was down. All were mended at its return, and every profile was right.
With the same byte rotten in all four, the other profiles stayed on the disks, and putting that byte right in one copy and deleting its index mended all. Old segments that none of the four could read at a start were `complete` within 5 s of the fault's end.
**That failed if the segment's index could not be read either,** from just after the start had read its summary. `catalog.reindex` kept the entries of a failed scan for good, so the blocks counted as damaged and were not read again.
When that befell all four, nobody was `complete` a minute later, and an audit did not end. Nothing was lost: a restart mended it, and so did one healthy peer.
Such a segment is now marked, and the scrub tries its index again. `TestBlocksComeBackWhenTheirIndexCanBeReadAgain` fails without that, and the tester's script passes with it.

**Tried by another.** At 509fe07, all four real validators met a fault in an old segment just after their start, nine times: `EIO` in it and its index, steady, intermittent, late or ended by a kill; `EIO` with a rotten index; and `EMFILE`.
Each time all were `complete` within about 6 s of the fault's end, an audit from genesis passed, and the old history was unchanged.
**That fix helped only while the check after a start still ran.** Later, with more segments than the 16 whose indexes are cached, one receipt was asked for while none of the four could read its segment or that index.
Twelve seconds after the fault, that receipt and one of another block still gave 503, while all four said `complete`: `HeightOf` believes a partial scan, and makes no hole. An audit then did not end in 8 s, and left none `complete`.
Nothing was lost: the receipt came after a restart, and at once if one validator was spared.
The scrub now stays, and returns to failed reads every 5 s for as long as the validator runs. `TestAFaultAfterTheScrubCostsNothingOnceItHasPassed` fails without that. An independent tester then attacked this last change, at 0b86ed1, and did not break it.
