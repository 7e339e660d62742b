# An empty cursor delivered every message again

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that followed up leads. `cursor=` began at position 0.

**Cause.** The framework takes an empty parameter for none.

**Fix.** An empty `cursor` or `after` gets 400, in every call.

**Test.** `TestInstantPayments`, part "cursors that are wrong".

**Cost.** A caller that began with an empty one must give 0.
