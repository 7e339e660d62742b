# A search missed an acceptance by its own reference

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the books. Events showed the reference, and the search did not find it.

**Cause.** Only entries that move money by themselves were indexed by reference.

**Fix.** The ends of holds are too. The result is the hold with its end, once. The console checks such a result against the receipt of the end.

**Test.** `TestInstantPayments`, part "searches".

**Cost.** A posting for each end that has a reference. Events that an older release has indexed are found so only after the index is made again.
