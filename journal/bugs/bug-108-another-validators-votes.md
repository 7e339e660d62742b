# 108: another's votes and blocks passed for a validator's own

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

*What remained is closed as [a later entry](../old-protocols-only-replay.md) says.*

**How it showed.** It was known from the fixes of W3a and D1f. On four real validators of 2e56cfb, one's `log/` was copied over another's in a blackout. That one started with `journal_intact=true`.
Given a neighbour's folder without the file `validator`, it took the folder, and so spoilt the owner's journal.

**Cause.** Only files beside `log/` said whose it was, a missing one meant "mine", and nothing compared old blocks with the log.

**Fix.** Each segment of the write-ahead log names its validator and network (`internal/runtime/store/label.go`), and a start refuses a newest one of another's.
With neither a label nor the file, the votes are not trusted. Every release wrote that file, so an upgrade loses nothing.
The scrub stops the validator at a block of an unknown roster, or one that the next does not name. It names the files, and deletes nothing.

| Where to name the owner | Verdict |
|---|---|
| A new kind of record | e0575b3 would refuse the folder |
| A file for each segment | It is not copied with the segment, and going back makes segments without one |
| In the salt | Fewer secret bits against forged frames |
| **A `Floor` that the next record withdraws** | Earlier programs read it and ignore it. Only this was built |

**Tests.** `TestAnothersJournalIsRefusedWithoutItsFoldersMarks`, `TestOldBlocksOfAnotherLogStopTheStore` and the case `missing` of `TestAJournalOfUnknownOwnerVouchesForNoVotes`. Each failed without the fix.

**Cost.** 66 bytes in each segment, and a header's hash for each block that the scrub reads.

**A segment of an earlier program** has no label, and its records name no voter. Its votes are not trusted if [its times show it to be a copy](bug-101-unmarked-backups.md), or if another segment has its number.
`TestAJournalThatIsLaidOverAnotherVouchesForNoVotes` fails without the second. On four real validators of e0575b3, each was given its neighbour's segments, over its own or in their place, and none trusted them.

**Blocks between two holes.** Filling the upper hole has always stopped the validator. The scrub now also compares blocks across a hole, by their times, positions and the subtrees that both ancestries name:
`TestBlocksOfTwoLogsAreToldApartAcrossAHole`.

**What remains** is an earlier program's segment that is moved, and not copied, into a marked folder in place of its own;
and blocks of a second log below a hole that nobody can fill, if no block above has a hash that covers them alone. That second part has [since been mended](../old-blocks-by-hashes.md).
Neighbours in one committee write the same kinds of record for the same instances, so either could have written such a segment. Doubting every unlabelled one would make a blackout during an upgrade need an operator.
`TestAnothersUnlabelledJournalVouchesForNoVotes` is expected to fail.
It also passes beside the own segment, if its number is higher.

A model that checked this found a sign that is not used yet: in 41 of 60 swaps the segment's first height did not follow its predecessor's last, and in none of 60 controls. False alarms after restores or damage were not tried.
