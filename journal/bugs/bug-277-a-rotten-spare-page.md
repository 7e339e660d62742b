# 277: a rotten spare page kept a validator from being `complete`

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. A validator with coded profiles had `retention.whole` turned off, and one of its whole pages rotted. It was never `complete` again.

**Cause.** The store waited for a page that the replica has no reason to fetch.

**Fix.** The store does not wait for a page of which the validator needs only its share. Readers get that page from shards.

**Tests.** `TestRotLongAfterTheStartIsFoundWithoutAReader`.

**Cost.** None.
