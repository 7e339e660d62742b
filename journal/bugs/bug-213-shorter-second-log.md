# 213: a running gateway missed a shorter second log

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** The fleet was restored without its last 400 blocks. A gateway that had seen them said only that it might be behind.

**Cause.** A shorter log sends no update, and only updates were compared.

**Fix.** While no block comes, the client asks each validator that seems behind for its last header. A lower header with a later time is of another log.
It stops the client if its seal would make a receipt good, so retired keys cannot do it. The gateway saves both seals in `two-logs.json`.

**What is left.** If the lost blocks rotated the gateway's key, validators refuse it, and it gets no proof. It answers nothing.

**Test.** `TestARunningWriterStopsAtAShorterLog` failed before the fix. `TestAThiefCannotStopAWriterThatIsOnTheTrueLog` still passes.

**Cost.** In a stall, at most one small question for each lagging validator every 2.4 s.
