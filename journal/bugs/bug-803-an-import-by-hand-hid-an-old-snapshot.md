# 803: an import by hand hid an old snapshot

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tried other systems' reported failures.

**How it showed.** The systemd unit sets `roster_file` by its environment. `node import`, typed as the guide shows, looked for the trail elsewhere, found none and began a new segment. The unit's start then took the snapshot for the present folder.

**Cause.** A missing trail counted as no doubt, and a command by hand did not know where the service keeps its files.

**Fix.** A start makes the trail before any vote, so one that is missing or damaged is a doubt. That alone would cost every packaged validator its votes at each command by hand, `--waive-silent` among them.
So `data_dir` also remembers the last start's `roster_file`, which is then the default. The trail of the former path still counts when the setting changes.
A validator that can write no trail notes that in `no-trail`, and is not doubted for it.

A trail, stamp or anchor that cannot be read keeps the votes from counting while that lasts, and they stay on the disk. A missing anchor is no doubt: the guide has operators move anchors aside, and the trail shows whether votes are lacking.

**Tests.** `TestEveryCommandJudgesAFolderAlike` fails without it.
In `TestOnlyAFolderThatMayLackVotesIsDoubted`, a lost and a torn trail are now doubted.
`TestATrailThatCannotBeReadIsNotTakenForAbsent` now expects a doubt, where the start used to stop. `TestAGuardThatCannotBeReadCostsTheVotesOnlyMeanwhile` shows that no vote is cast then.
`EraseTrails`, which stands for a snapshot of the whole machine, now sets the trail back and does not delete it.

**Cost.** A validator that loses only the disk of `roster_file` in a blackout must wait for the others. A doubted start makes three more small files durable.
