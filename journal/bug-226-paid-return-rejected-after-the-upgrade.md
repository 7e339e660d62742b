# Paid returns and acceptances were rejected after an upgrade

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operator's tools. c7b185c had answered them with `ACSC`. The same bytes got `FF01` or `AG09` from e0575b3.

**Cause.** New checks ran before the transaction counted as identified, or as part of the search for its payment. So the log was never asked.

**Fix.** A transaction is identified by its keys, its amount and the names of its payment. All other checks come after that, and the comparisons that c7b185c lacked are in `Original.Agrees`. Either gives a fault, which rejects only after one look-up that every unsubmitted transaction passes.

**Test.** `TestInstantPayments`, part "checks that are new".

**Cost.** Every such rejection waits for a seal, and is `PDNG` in a stall.
