# 633: another process took the port of a validator that a test had stopped

Date: 2027-01-09. Commit: fba5c74. Status: current.

**Found by** a model that repeated the mesh's tests side by side. `TestAValidatorThatReturnsIsSentNoOldBatches` got `address already in use` in 1 run of 239.

**Cause.** It closes a port that the system has chosen on 127.0.0.1, and listens there again. Meanwhile the system may give that port to anyone. One other test of the mesh does the same. The product was right.

**Fix.** That validator has a loopback address of its own, as in the node's tests. No demand has changed.

**Test.** With 4,000 ports, and beside a process that kept taking 900 of them, the former test failed 236 times in 45 s. The new one passed all of 500 runs.

**Cost.** None.
