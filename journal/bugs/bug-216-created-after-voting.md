# 216: `node create` took a validator that had voted

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** It succeeded after a failed look for the mark, and where only the service knew the mark's folder.

**Cause.** Any error meant no mark. A validator that was never created with a mark has only that of its starts.

**Fix.** A failed look is an error. A key that is not in genesis, and a genesis without a date, are refused.

**Test.** `TestAValidatorThatMayHaveVotedIsNotCreated`.

**Cost.** A network cannot be founded on a genesis of c7b185c.
