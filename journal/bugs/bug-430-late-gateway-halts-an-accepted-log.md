# 430: a gateway's old folder halted a log that the scheme had accepted

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tried the fix of [101](bug-101-unmarked-backups.md), which had caused it.

**How it showed.** Operators gave up some blocks, and went on with `--trust-journal` and one survivor. Later a gateway started on its old folder. The survivor exited, and the log stopped.

**Cause.** Every validator that had resumed by itself stopped at a seal of the lost blocks.

**Fix.** Only that seal's signers stop. They are a quorum, so a log that nobody has accepted still halts.

**Test.** The survivor's case in `TestASealThatComesTooLateStopsTheSecondLog` failed before.

**Cost.** The gateway must reach more of the signers than the fleet can spare.
