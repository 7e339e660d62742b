# 683: a late survivor's checkpoint replaced the accepted log

Date: 2027-01-09. Commit: 7873316. Status: current.

**Found by** a model that tested the fix of [bug 271](bug-271-last-seal-is-shut-out.md), which had widened it to re-keyed survivors.

**How it showed.** Three validators went on from backups, and committed payments. The fourth then came back with the log that had been given up. At their next start, each of the three silently restored its checkpoint.

**Cause.** A restoration took any head with a higher checkpoint, although that head was older than the validator's own.

**Fix.** A head that the validator's own excludes is not heard from a key that is not in force. From any other peer it stops the validator before a restoration begins, and the folder stays as it is.

**Tests.** `TestACheckpointOfALogThatWasGivenUpReplacesNothing` and `TestAKeyThatIsNotYetInForceGivesOnlyWhatProvesItself` failed without it. On real processes the three now keep their log, and go on.

**Cost.** A survivor whose key is still in force can stop validators of the accepted log, as its blocks did before. So empty its folder before it is started.
