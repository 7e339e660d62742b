# 106: rot after the first check stayed hidden

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** It was known from the fix of D1b. Blocks and profiles were read back once for each start. An archive went on vouching for a block that had rotted since, while others pruned on its word.

**Cause.** Nothing read an old block again unless someone asked for it.

**Fix.** `internal/runtime/store/patrol.go` reads all blocks and pages again and again, at 2 MiB/s. What it finds damaged is fetched again, as after a start.

**Tests.** `TestRotLongAfterTheStartIsFoundWithoutAReader`.

**Cost.** Up to 2 MiB/s of reading. A round takes six days for each TB. A rotten checkpoint is still only replaced by the next, and nothing joins the sound parts of a page that is damaged in every copy.
