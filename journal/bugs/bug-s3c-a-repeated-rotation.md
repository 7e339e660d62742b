# S3c: a repeated rotation succeeded while the old generation still signed

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of the operator's tools suspected it from the code. A rotation was logged, and its sender stopped before it had taken the next generation.
A standby that was given the next key answered the same call with `posted`, and the log still took bundles of the generation that the old key had granted.

**Cause.** [S3](bug-s3-generation-outlives-rotation.md) made `Client.Rotate` wait until it is the writer. A gateway that has no files of a rotation answers from its receipt, and never calls that.

**Fix.** Such a gateway, too, becomes the writer before it says `posted`, and says `pending` if it cannot in time. So one that has only the old key never reports success, and its key file is never named as the one to copy.
A rotation that another key has overtaken is also `pending` if its receipt cannot be read. That was a 503, although it may have posted.

**A hole in that fix.** An independent tester of it repeated a rotation at the gateway that had made it, after a later one elsewhere. The gateway answered from memory, and the command
named its dead key file as the one to copy. Becoming the writer proves nothing there, since one that is cut off still takes itself for that. So every repeat
now waits for a seal that is younger than the call, and is `pending` unless the gateway holds the key that the log then has.

**Tests.** `TestARepeatedRotationEndsTheOldKeysGeneration` and `TestARepeatedRotationFailsAtAGatewayWhoseKeyIsDead`, on real processes. `TestAnOvertakenRotationIsPendingWhileItsReceiptCannotBeRead` forces the `pending` of an overtaken rotation.

**Cost.** Repeating a posted rotation at a standby makes that the writer, as a payment there would. A repeat takes a round or two, and is `pending` while the log stands still.

**Tried by another.** On real processes, a repeat failed at a standby with the old key, and was `posted` at one with the new. The hole above was found so. With its fix, the same script gets `pending` from a gateway that is cut off, and `wrong_key` from one that is not.
No bundle was signed with an old generation's key to see it refused.

**Tried by another.** With 7c67fa4, on real processes, an older rotation was repeated at a gateway whose key had just been rotated away elsewhere: connected, cut off, paused or restarted, with and without a horizon.
None of those repeats succeeded, nor did any after the cut had healed. Repeats at a gateway with the present key were `posted` within a second or so.

**Two more holes.** A reader of the code suspected both, and tests on real processes showed them at 0b86ed1.

- The key was looked for in memory, but it is the file that is copied. If a later rotation was logged and could not replace the file, or a backup had been put there, a repeat was `posted` and named a dead key's file.
  It is now `pending`, and the gateway's log says why. The test is `TestNoRotationSucceedsWhileTheKeyFileHasADeadKey`. A key that was given as a URI has no file to check.
- A repeat that was answered from memory did not make its gateway the writer, as the guide says. No old generation signed meanwhile, since the first call had ended it.
  Both kinds of repeat now take the same steps. The test is `TestARotationThatIsRepeatedFromMemoryMakesItsGatewayTheWriter`.

**Tried by another.** With 517eff0, on real processes, two rotations were repeated while the key file held an older key, another processor's, half a key or nothing, was missing or a folder, or awaited an unfinished rotation.
Each was `pending`, and `posted` once the file was right. The right key in a file that all may read is `pending` too. A repeat from memory took the writer's place from a standby. No HSM was tried.
