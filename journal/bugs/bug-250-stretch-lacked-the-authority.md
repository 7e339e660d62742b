# A stretch's balances left out the authority's money

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books. The file added up to 40,000 less than was outstanding.

**Cause.** That account was listed only if an entry of the stretch named it.

**Fix.** It is also listed if it has money.

**Test.** `TestAQuietStretchHasAllBalancesAndNoFalseHash`.

**Cost.** None.
