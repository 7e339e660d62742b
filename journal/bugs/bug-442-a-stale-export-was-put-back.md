# 442: a failed audit put back a stale export

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested the fix of 406 found it. A follower left a longer copy behind. A later audit that failed wrote that over the newer export.

**Cause.** Any longer copy was taken for this run's.

**Fix.** A run always makes its own copy, under a second name if a longer one is there, and puts back only that.

**Test.** `TestAnAuditThatFailsPutsBackNoOtherRunsCopy`, which failed without the fix.

**Cost.** Room for a second copy.
