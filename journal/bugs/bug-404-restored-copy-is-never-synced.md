# 404: a restored folder was never synced

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A fleet was restored by the guide, confirmed a payment, and lost power. Files of the copies were then empty, and the log needed `--trust-journal`. A model that tested the operator's tools found it.

**Cause.** `rsync` does not sync, and the store syncs only what it writes.

**Fix.** `mark-restored` syncs every file of the copy, and so does a start that finds its folder to be one. A `sync` in the guide alone could be forgotten.

**Test.** `TestMarkRestoredSyncsEveryFileOfTheCopy`.

**Cost.** That command or start waits until the copy is on the disk.
