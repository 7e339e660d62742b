# 580: a kill at the end of a rotation left the replaced key on disk

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**How it showed.** A model that repeated tests on busy cores saw `TestGatewaysThatShareAKeyFileKeepTheLoggedKey` fail once: the folder held two keys. The test's kill comes at about the time that the rotation ends.

**Cause.** The last step links the old key to `FILE.displaced-KEY`, renames the next over `FILE`, and deletes the link. After a kill between those, no start deleted it. The old key signs nothing that the log takes, but it reads old memos.
That run's folder was not kept. The cause is inferred from its logs, where the rotation neither ends nor is resumed.

**Fix.** A start deletes such a file under the lock, by the last step's own rule: it must hold just the replaced key, and the key file must read all its memos.

**Test.** `TestAKillInTheLastStepLeavesOnlyKeysThatAreNeeded`, which failed without the fix. The test that found the bug is unchanged.

**Cost.** None.
