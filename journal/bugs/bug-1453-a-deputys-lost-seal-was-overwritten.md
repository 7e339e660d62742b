# 1453: a gateway whose deputy had paid in a lost block exited only once

Date: 2027-01-10. Commit: d2c173f3. Status: current.

**Found by** a model that tested the fix of [1444](bug-1444-a-deputy-kept-a-lost-log-to-itself.md) on real processes. The gateway was paused, and met the new log when that was already higher than its deputy's lost seal.
It exited, and its unit started it again. It then passed `/readyz`, and the committed key got 404.

**Cause.** Both clients keep their seals in one file, which goes only by height. The own client had seen no lost block, and wrote over the deputy's seal before the exit.

**Fix.** A client holds the log to a seal that another has put in the file. It compares each block with it, and asks for that height before it skips any for a horizon. If the log lacks that seal, or an order has given it up,
the client stops and leaves it there. Every start makes the same check. The first fix looked only for an order, and so missed a second log, and an order that lacked an amendment of the deputy's block.

**Tests.** `TestADeputysSealThatAnOrderGaveUpStopsEveryStart` failed without the first fix. `TestASealThatAnotherWriterKeptOfAFirstLogStopsTheNextStart` draws both logs' lengths, an amendment and a skip.
With only the first fix it failed in 28 of its 30 seeds with a second log. Without the question before a skip it fails in 6.

**Cost.** One more lock for each block.

**What is left.** The file has only the highest seal. If one client has saved a seal of a second log, and the other then answers from a lower block of the first, nothing is saved of that block.
That takes two logs that run at once, or a client that is seconds late with blocks that it has received. The gateway still exits once, when that client meets the second log.

**What else was weighed.** A file for each client would keep that seal, but each start would have to prove an old header that the index has passed, which pruned validators may not have.
Holding answers until both clients agree would make a learning client wait for the present before it answers any retry.

**Expected to fail.** `TestAnAnswerBelowAnotherWritersSealOfASecondLogStopsTheNextStart` shows it.
