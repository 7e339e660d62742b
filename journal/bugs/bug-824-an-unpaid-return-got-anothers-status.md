# 824: a return that was not paid got another's ACSC

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. Two returns had one `RtrId`, and named their payments only in the group's header, which the digest leaves out. The second payment was still a hold, and its return got the first one's `ACSC`.

**Cause.** While a hold's end was unknown, `isAlike` let its return match any logged return.

**Fix.** The wildcard is gone. `learnEnd` reads the entry that the logged return names, and the two match only if that ends this very hold.

**What else was weighed.** Saying that an open hold has no return is wrong if it is accepted, and a copy is paid elsewhere, between the two searches.

**Test.** `TestAReturnGetsOnlyItsOwnStatus`.

**Cost.** One more read, for a return of an open hold under a used identifier.
