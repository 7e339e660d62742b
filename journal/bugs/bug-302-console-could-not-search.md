# The console could not search with mutual TLS, or for a UUID

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested access and the books. Both searches got 502.

**Cause.** The console had no settings for TLS. A gateway's refusal to search for a UETR counted against the search for a reference too.

**Fix.** It takes the other commands' `--ca`, `--client-cert` and `--client-key` for gateways. A UETR that cannot be searched for is a gap.

**Test.** `TestOneAnswerHidesNoOthersResults`. The certificates have no test in the tree.

**Cost.** None.
