# 541: killed audits left drafts of checkpoints for good

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**Found by** a model that tested audits, as a lead: interrupted ones left `.partial` files. On real processes only `SIGKILL` did, and the next run replaces a draft of balances.
By reading, a checkpoint's draft stayed, at up to 1.2 GB each. No program takes one for a checkpoint.

**Cause.** Its name was random, and nothing knew whether its audit still ran.

**Fix.** A draft is written under a shared lock on its folder, and named after its audit's `--state`. An audit that finds the folder free deletes the earlier drafts of its own kind.

**Test.** `TestOnlyTheDraftsThatNobodyWillFinishAreSwept` fails without the fix.

**Cost.** None. Drafts that e0575b3 left must be deleted by hand.
