# 1450: a gateway that forwards passes on a key from beyond its horizon (open)

Date: 2027-01-10. Commit: 1735a326. Status: current.

**Found by** a model that tested the core on real processes. A new standby with `--forward` and a horizon was sent an unpaid key from beyond that horizon. The manual says `forgotten`, and that nothing is submitted. It was `committed`.

**Cause.** Until a client's first swap, [such a key is queued](bug-1269-a-forgotten-key-went-back-to-pending.md), since an earlier run's bundle may yet log it. A client that forwards sends its whole queue to the writer, which goes by its own horizon.

**No key is paid twice.** The writer drops a forwarded key that it has logged or forgotten. The sender says `forgotten` only after its own swap, which voids what it has forwarded.
So the key is paid only if it never was, and if the writer has a longer horizon or none. That writer would pay it if it were asked directly, and the answer is true.
`TestAKeyBeyondAForwardersHorizonIsPaidAtMostOnceAndNeverAfterItIsCalledForgotten` draws such cases.

**Tried, and not kept.** With [a patch](../a-forgotten-key-ends-forwarding.patch), a client that queues such a key stops forwarding, and swaps. The key is then `forgotten`.
But while its long-term key cannot sign, one old key stops all its fresh payments, which it forwards without the patch. That is worse than the bug. A fix must keep such keys out of the queue, and go on forwarding the rest.

**Expected to fail.** `TestAForwarderPassesOnNoKeyThatIsBeyondItsHorizon`.

**Cost.** None, since nothing has changed.
