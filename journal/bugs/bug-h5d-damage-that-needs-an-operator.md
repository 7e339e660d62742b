# H5d: some damage to a disk needs an operator

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

*What this entry leaves open is mended. The number in `tentative` is now also in the name of an empty file, which takes no read.*

**How it shows.** Promise O3 says that a damaged disk needs nothing. But a validator does not start with a `roster.json` that is cut short, or while a file that the start needs cannot be read.
An independent tester of the operator's tools found the first. An independent tester of the store's fixes saw both on real processes, the second with `EIO` in `network`, `validator` and the newest segment.
The errors and the guide [now say what to do](bug-t5-what-stops-a-start.md), but that only weakens the promise. A sector that stays unreadable is common damage, and the way out discards the whole folder, even an archive's.

**Cause.** A damaged `roster.json` does not say how late it was, and the file stayed when it was no longer needed. A read that fails may succeed at the next start, and
[taking it for damage destroyed data](bug-d1e-a-failed-read-deleted-data.md) when all validators shared the fault. That fix made more reads stop a start.

**Fix, for `roster.json`.** The validator deletes the file once both its own log and its `roster_file` have every amendment in it. One of them would not do: damage can set the log back, and a damaged note is ignored.
A copy that contradicts the log stays, and so does one that has changed since the start. So the file can stop a start only until the validator has caught up, and no longer for the rest of the disk's life.
The cost is that a validator which later loses both its note and its state needs a new copy.

**Where refusing is right.** For `tentative`, and for a `roster.json` that is ahead of the log. Going on without either could let a log of retired keys in, and we know no safe fix.
A second copy of `roster.json` was rejected without being built: a damaged file may be a later one that an operator has saved badly, and the second copy would then bring back the keys that it retires.

**What was tried and failed, for a lasting read error.** Two ways past an unreadable newest segment were built. Each lets a start succeed. Each was then given a fault that passes, in a folder with 31 blocks in that segment.

- *Count failed starts on the disk, and set the segment aside at the ninth.* Once the fault had passed, the next start had none of the 31 blocks, and no trusted journal. The units restart after 2 s, so a fault of some 20 s
  that all validators share would cost every journal and the newest blocks. That is D1e again, and a higher count only asks for a longer fault.
- *Start at once without the journal, write blocks to an interim segment, and set the journal aside only at the first `Floor` or vote.* This passed the store's tests. If the fault passed before the validator had rejoined, the next start had all 31 blocks and its journal.
  If it had rejoined, the next start had none of them, although they could be read again. So one passing fault at all archives would hide blocks that the others have pruned, where today it only delays a start.
  By reading, there is a second flaw. A validator without a `Floor` does not look for [its forgotten votes](bug-w3-backup-votes-twice.md) in the blocks that it takes, so an old journal that comes back could be trusted wrongly.

**Fix, for a lasting read error.** The second way was finished. A segment that cannot be scanned whole gets no index and is never deleted. It is scanned again while the validator runs, and at each start, so its blocks come back.
If it is the newest, blocks go to interim segments until a new `Floor`. A validator whose log has stalled starts again once it can read its votes, as in [D1g](bug-d1g-a-start-that-cannot-read-its-log.md).
Taking a journal back only if no later block had been stored was rejected: after a blackout, most validators may be one block behind, and would lose their votes by fetching it.
A start looks for forgotten votes in those blocks instead, by the rule that a running validator uses. No vote is cast in the interim, so the disk is then intact or old as in `spec/resume.m`, which is unchanged.
An unreadable mark counts as a damaged one does, a checkpoint is fetched, and a page of profiles is summed once it can be read. `tentative` now exists only during a restoration, and still stops a start if it cannot be read.

On four real validators, `strace` gave `EIO` for every read of the newest segment. With one such validator, it voted after 1.5 s, and the log went on with another killed.
With all four, none voted for the fault's 15 s, and all resumed from their journals 7 s after it. `TestNoUnreadableFileStopsAStartOrCostsAnything` fails each file in turn.
`TestAfterRejoiningTheOldBlocksComeBackAndTheOldFloorDoesNot` and `TestBlocksOfAnInterimHideNoForgottenVote` have the two flaws above.

**Files that cannot be opened.** An `EIO` on opening `lock`, chunks or profiles still stopped a start. The folder is now locked as well as the file, and is enough alone. A checkpoint whose file cannot be opened is given up.
A book's profiles go to a spare file. Renaming the bad one would have been simpler, but a name whose inode cannot be read can be neither renamed nor used again, and the fault may pass.
See `TestALockNeedsNoFileThatOpens` and `TestFilesThatCannotBeOpenedStopNoStart`.

**Tests.** Since [the trust period](../trust-period.md) a damaged `roster.json` is passed over, and none is deleted: `TestRotInAGivenAnchorNeedsNoOperator`.

**Cost of what is open.** Such a validator counts as down until its operator acts. The refusal itself deletes nothing.

**Tried by another.** At 0c9646c, after all four validators had new keys and addresses, one was wiped, lost its note, and was given a current or an older `roster.json`. It deleted the file, and its note then had all four amendments.
It came back both from a kill at that moment and from another wipe. The file stayed while `roster_file` could not be written, and while the peers were frozen. Nothing was tried against the part that is open.
