# 868: a waiting validator did not say why

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that checked the promises restored snapshots, and three validators of four had no `waits`.

**Cause.** The reason was worked out only by a validator that could otherwise have resumed. One whose own vote was in the lost seal could not.

**Fix.** Such a validator counts its witnesses too, and says `operators`. One that has lost its votes, and is shown no seal, says `validators` after 10 s without a block.

**Tests.** `TestALaterSealKeepsAValidatorFromResuming` and `TestOnlyWholeDisksGoOnWithoutAnOrder` require a reason from every validator that waits.

**Cost.** None was seen.
