# 450: true updates could be over the limit of a frame

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested under stress found it by reading. It was not shown on real processes. A gateway would drop every validator that sent it such an answer.

**Cause.** An answer always had two whole updates, and a frame had room for four times a block. A payment's credit is over twice its entry. That of the end of a hold is up to 4.5 times, so even one update could be too large.

**Fix.** The first update is needed only for its tip, so it now has no news. A frame has room for five times a block.

**Tests.** `TestTheUpdateBeforeASpanHasNoNews` and `TestTheCreditsOfAFullBlockFitInAnAnswer` fail without the fix.

**Cost.** The bound on the memory of arriving answers is a quarter higher. Earlier releases read the shorter answer as before.
