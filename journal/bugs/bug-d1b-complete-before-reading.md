# D1b: a damaged archive said `complete` before it had read its log

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools stopped one of two archives, and flipped a bit of an old segment or cut the file to half. Two seconds after its start it said
`complete`. The tester then replaced the other archive's disk, as the guide allowed, and block 23 was on no disk.

**Cause.** A start believes each segment's index. Damage becomes a hole only when it is read, and the scrub read at 4 MiB/s, newest first. `complete` and an archive's claim to those who prune, and to a roll call,
went by the holes known so far. The same held for pages of profiles. A start also forgot every hole that had been found, and the scrub passed over a file that it could not open.

**Fix.** The store says how far it has read, and the node holds the replica's claims to that (`internal/runtime/node/checked.go`). The protocol is unchanged.

- `complete` waits until every block and page has been read back since the start. So a hole that a start forgets is found again before anything is claimed.
- The replica looks for holes once in a heartbeat, and at pages once in ten. So `complete` also waits for its next look after a damaged block, and for the repair of a damaged page.
- An archive claims only the blocks that this process has read or written. A claim begins at block 1, so the scrub now goes oldest first.
- What cannot be opened stays unchecked, is logged, and is tried again.
- The scrub takes an eighth of the process's threads, and at most half of the disk's time, in place of a fixed pace. It never rests for longer than the old pace would have.

A liar gains nothing: each claim can only be lower than it was, and no peer has a say in the scrub.

**Tests.** `TestAnArchiveIsNotCompleteBeforeItHasReadItsLog` uses real processes, and fails without the fix. `TestNothingIsVouchedForBeforeItIsRead`, `TestNoStartHidesADamagedBlock`,
`TestADamagedPageCountsUntilItIsReplaced` and `TestClaimsWaitForTheStoreAndForTheNextSweep` are in simulated time. The tester's script passes in all four modes.

**Cost.** No format changes. The store alone was measured twice, on 383 MiB of full blocks that were not in the page cache, on three cores and a shared virtual disk:

| Threads | Pace, MiB/s | A day of log at full load, worked out | p99 of a vote's sync, before and during |
|---|---|---|---|
| 4 | 192, 226 | 45 minutes | 2.6 and 7.9 ms; 3.2 and 8.0 |
| 1 | 52, 73 | 3 hours | 2.4 and 6.4 ms; 3.0 and 3.9 |

The old pace took 36 hours. The median sync grew by 0.3 ms at most. Empty blocks go at about 4,600 a second on one thread's share. No fleet was measured under load during a long scrub.

For that long after **every** start an archive votes and serves, but is not `complete`, and counts neither for pruning nor for a change of the fleet: about a day for each month of log at full load.
If too few other archives are named, the disks that prune grow meanwhile, and one that was wiped fetches the whole log. An archive that is restarted more often than that never counts. The guide says how to plan for it.

**What was weighed and left out.** Comparing each segment's length with its index at the start finds a cut file sooner, but not a flipped bit, so no claim could rest on it.
Remembering the check across starts, for files whose size and times are unchanged, would spare large archives the wait. But it would vouch for a disk that rotted while it was off, which is this bug again.

**The first fix missed some pages.** An independent tester of the fix damaged a profile together with the checkpoints. The validator started from genesis, restored a checkpoint from its peers,
and said `complete` with the page still wrong. The scrub had listed the pages of the state that the disk could give, but later pages stay in the index, and count as held once the state has caught up.
It now lists the pages of the index, and checks each against its own checksum whatever the books say. A damaged page of which the books know nothing yet is remembered, and holds up `complete` from when they do.
Blocks never had this gap, since their scrub goes by the catalog. `TestPagesAheadOfTheStateAreReadBack` fails without this, and that tester's script passes in all three modes. The only cost is reading those pages.

**What remains.** Damage that comes after a block was read or written is found only by a reader, or at the next start. Against that there are only the other archives.

**Tried by another.** An independent tester damaged archives and validators that prune 240 times, under load on real processes: segments, indexes, profiles and checkpoints were flipped, zeroed, cut or deleted,
and some starts were killed halfway. Each became `complete` again, each archive then passed an audit, and pruning went on. A segment that could not be opened held up `complete`, pruning and a change of the fleet until it could.
The one find was the pages that the first fix missed. That script passes now, and so did the 107 of those rounds that came after the second fix.
A validator that prunes does not repair a block that it is allowed to prune, and warns of it at each start until the segment goes. The pace of reading was not measured again.

At `aae8078` a second tester damaged profile files 95 times while accounts were being opened, often with the checkpoints or a segment, or with the index lost or replaced by an older one.
Each time the validator became `complete` again, and at that moment its files had every profile that was confirmed before the damage.
