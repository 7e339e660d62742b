# 683: a late survivor's checkpoint replaced the accepted log

Date: 2027-01-09. Commit: 7873316. Status: current.

**Found by** a model that tested the fix of [bug 271](bug-271-last-seal-is-shut-out.md), which had widened it to re-keyed survivors.

**How it showed.** Three validators went on from backups, and committed payments. The fourth then came back with the log that had been given up. At their next start, each of the three silently restored its checkpoint.

**Cause.** A restoration took any head with a higher checkpoint, although that head was older than the validator's own.

**Fix.** A head that the validator's own excludes stops it before a restoration begins, and the folder stays as it is.
That did not save a validator with an empty disk, which took a re-keyed survivor's checkpoint and then stopped the others. So keys that are not in force again give only blocks.

**Test.** `TestACheckpointOfALogThatWasGivenUpReplacesNothing` failed without it.

**What remains.** A survivor whose key is still in force stops validators of the accepted log, and one with an empty disk can take its log. Both logs have true seals, so the guide has such a survivor start on an empty folder.
`TestAPeerWithAnAbandonedLogStopsNobody` was expected to fail, and now passes.

A model that checked this found that one liar with the abandoned log can do the same, while that log is the longer. It named a fix that is untried: after `--trust-journal` or a sealed nonce, shun such a peer, and stop only at f+1. Empty disks would stay exposed.

**Since then,** [restart orders](../restart-orders.md) have told the two logs apart, but a validator whose log ended below the order's header still exited.
It now puts that log aside when the fleet's blocks or hashes contradict a block of its own at or below an order's height. A sealed block that does not follow its own no longer stops it before that, since either could be the one that was given up.
`TestAValidatorWithTheLogThatWasGivenUpRejoins` fails without this. The blocks that the two logs share move aside too, and the guide says to import them.

**Cost.** Not measured.
