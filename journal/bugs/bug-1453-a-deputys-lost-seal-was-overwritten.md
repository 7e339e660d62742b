# 1453: a gateway whose deputy had paid in a lost block exited only once

Date: 2027-01-10. Commit: d2c173f3. Status: current.

**Found by** a model that tested the fix of [1444](bug-1444-a-deputy-kept-a-lost-log-to-itself.md) on real processes. The gateway was paused, and met the new log when that was already higher than its deputy's lost seal.
It exited, and its unit started it again. It then passed `/readyz`, and the committed key got 404.

**Cause.** Both clients keep their seals in one file, which goes only by height. The own client had seen no lost block, and wrote over the deputy's seal before the exit.

**Fix.** Before a client saves a seal, it looks at one that another has put in the file. If an order has given that up, it stops and leaves it there. Every start makes the same check.

**Test.** `TestADeputysSealThatAnOrderGaveUpStopsEveryStart` failed without the fix.

**Cost.** One more lock for each seal that is saved.

**What is left.** A second log that no order explains can still replace the deputy's seal, since a higher seal need not show which log it is of. By reading, so can an order that lacks an amendment under which the deputy's block was sealed.
The own client would have to hold the log to the deputy's seals, which 1444 found to be no small change. That was not tried.

**Expected to fail.** `TestASealThatAnotherWriterKeptOfAFirstLogStopsTheNextStart` shows the second log.
