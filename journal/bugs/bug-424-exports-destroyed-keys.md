# 424: an audit's export still destroyed some keys

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested storage.

**How it showed.** With exit code 0, it replaced a PEM key that had a comment or `openssl -text` before it, and a key that was named as the seals beside a raw log.

**Cause.** The guard looked for a key only at a file's start, and only in files that a flag names.

**Fix.** A key counts after any text, if there is more of it than a reference could hold. Every file that an audit opens is checked. Keys in DER or PKCS#12, which no command reads, are not recognised.

**Tests.** `TestAKeyIsFoundAfterOtherTextButNotInAnExport` and `TestNoFileOfAnAuditReplacesAKey`. Both were seen to fail without the fix.

**Cost.** None.
