# 444: a validator said `complete` before its fetched pages were indexed

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested the fix of 217 found it. A whole copy was killed just after it said `complete`, and all lost volumes of profiles. It then counted 42 intact pages as missing.

**Cause.** The index of pages was saved only with a bookmark or a checkpoint, or after 256 MiB.

**Fix.** The scrub saves it within 5 s of a fetched page, and `complete` waits for that.

**Test.** `TestFetchedPagesAreVouchedForOnlyOnceTheyOutlastACrash`, which failed without the fix.

**Cost.** Up to 5 s more until `complete`.
