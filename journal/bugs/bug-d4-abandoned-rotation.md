# D4: an abandoned rotation replaced a newer key

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A gateway was killed in `rotate-key`, before its entry was logged. The processor rotated at its standby, copied that key to the first
gateway, and restarted it. The gateway signed the old rotation with the new key. The backup was void, and the only copy of the logged key was on the machine that had failed.
An independent review of changes of roster and keys found it.

**Cause.** The file of the next key did not say which key it replaces. Two more ways to lose a key had the same root, that the steps went by names and not by contents.
The last step overwrote the key file whatever it held. And, by the code, two gateways that share a key file could each save a next key under one name.

**Fix.** `FILE.from-KEY` names the key that is replaced. The entry is submitted only while the log has that key or the next. The log, not the
key file, decides this: a key file that was restored from an old backup must not have the logged key put aside. The next key becomes the key file only if the log has it.
What the file held is kept as `FILE.displaced-KEY` unless it is the replaced key. The steps that change files hold `FILE.lock`, and check what each file holds.
A next key with no record of what it replaces, as an earlier program left it, is submitted as before.

**Tests.** In `internal/service/gateway`, on real processes: `TestAnAbandonedRotationLeavesALaterKeyAlone`, `TestARotationDestroysNoKeyButTheOneThatItReplaces`
and `TestGatewaysThatShareAKeyFileKeepTheLoggedKey`. The last shows the lock. Four unforced races of two gateways did not lose a key before the fix.

**Cost.** A rotation waits for two more nonces. There are more files beside the key file.

**Tried by another.** A real gateway was killed in 42 rotations: as each file appeared, and at random in between. Some lost their folders too, or were killed again while starting.
Every repeat gave the logged key, the key file held it, and a payment followed. Nothing broke. A kill can leave a `FILE.draft-*`, or the replaced key as `FILE.displaced-KEY`; the log refuses both.
