# An hour's load, and what an idle network writes

Date: 2027-01-05. Commit: 723db4f. Status: current.

**Problem.** No run had lasted much over five minutes, so a leak of a file for each epoch, or of a megabyte a minute, could not have been seen.
`test/e2e/soak` runs for as long as it is told. [Its first hour](past-runs.md#an-hour) gave no wrong answer, and **failed on the heaps of an archive and of a gateway
without a horizon**, which gained 2 and 6 MiB. That is not mended, and the limits have not been changed.

| Question | Options | Choice |
|---|---|---|
| Where | In the independent check, or beside it | Beside it. The check keeps its whole record and judges afterwards. This judge follows the audit, and forgets what it has confirmed |
| Whom faults restart | Everyone, or some | Some of each kind are only ever paused, since a restart hides a leak |
| What is growth | A fitted slope, or medians | The medians of the second and last quarters, which faults and the collector's teeth do not move |
| Which memory | Resident, or the live heap | Both. A validator touches memory at its start, and the archive's rise was too small to stand out in the first |
| How to hurry time | More load, or shorter cycles | Epochs of 10 s, small files, and two minutes of retention |
| In CI | A short form, or none | Only the tests of its rules. Growth needs twenty minutes, and the check covers random faults |

## What went wrong

- The first load dated its holds from a monotonic schedule. The machine's clock was apparently set forward during a trial, and every later hold expired.
- That trial also ended in a stall of 20 s, which began just before two validators were wiped. Its logs were not kept, and the cause is not known. The test now keeps them,
  and plots the machine's own fsyncs and clock steps.
- With two archives, the test waited for a wiped one to be whole. That takes longer as the log grows, and nobody can prune meanwhile. We stopped that run after twelve
  minutes, and added a third archive. Operators should do the same.

## An idle network

Over twelve idle minutes, the logs of `tidewater dev`'s 28 validators grew by 57 KB a second: 2 KB each, or 4.9 GB a day in all.

| Option | Verdict |
|---|---|
| Prune by default, keeping minutes | `audit --validator` would fail for all but the archives, soon after a start |
| Prune by default, keeping an hour | Retention counts blocks, so that is twenty idle hours, and by arithmetic about 4 GB |
| Seal less often when idle | It changes every network's timing, for the sake of a trial |
| **Say so in the README and the guides** | Chosen |
