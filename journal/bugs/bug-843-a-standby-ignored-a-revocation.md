# 843: a standby ignored a revocation in a stall

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** After 12 s of a stall, a standby answered `token revoke --confirm` with 503, and the token went on working there.

**Cause.** A standby that gets nothing from the log refuses work before any handler runs.

**Fix.** A revocation is noted first, and only its logging is refused. The gateway logs it once it is current.

**Test.** `TestARevocationEndsInTimeAndIsObeyedWhateverIsBroken` breaks the link, the disk and the log in turn, and fails without the fix.

**Cost.** That standby takes over once, after the stall.
