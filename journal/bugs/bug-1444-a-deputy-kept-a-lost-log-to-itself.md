# 1444: a gateway went on after its deputy had paid in a lost block

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core on real processes. A gateway that was still learning paid through its deputy, and a restart order gave up that block. The gateway did not exit. It passed `/readyz`, and the committed key got 404.

**Cause.** The deputy stopped with `ErrContradicted`, which was only logged as a warning. The gateway's own client had never seen those blocks, and later put its own seal in place of the deputy's.

**Fix.** A deputy that finds another log, or a false one, ends the gateway with its error. One that has answered anything stays open, without new work, until the own client has those positions and the deputy has followed the log as far as that client.

**Also considered.** The own client could take the deputy's seals from the folder. But it holds any seal above the block of its own nonce for proof of a second log, and the deputy's may rightly be there.

**Test.** `TestADeputyThatHasAnsweredFromALostBlockEndsItsGateway` failed without the fix.

**Cost.** A deputy keeps its connections for a block or two longer.
