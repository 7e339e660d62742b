# 219: a validator said `complete` without its shares

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. A validator lost `volumes/`, and had every block whole. It said `complete` with 0 of 16 shares.

**Cause.** Only volumes that it had were counted as unchecked.

**Fix.** It is not complete until it has coded every volume that had ended when it reached the present, and all that the fleet calls safe.

**Tests.** `TestAKeeperIsNotCompleteBeforeItHasCodedItsSharesAgain`.

**Cost.** A validator whose coding falls over a beat behind the fleet's is not `complete` meanwhile.

**Not taken.** Going by the safe height alone fails if that file is lost too.
