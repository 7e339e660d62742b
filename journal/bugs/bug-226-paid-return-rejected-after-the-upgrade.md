# Paid returns and acceptances were rejected after an upgrade

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operator's tools. c7b185c had answered them with `ACSC`. The same bytes got `FF01` or `AG09` from e0575b3.

**Cause.** New checks ran before the transaction counted as identified, or as part of the search for its payment. So the log was never asked.

**Fix.** A transaction is identified by its keys, its amount and the names of its payment. All other checks come after that, and the comparisons that c7b185c lacked are in `Original.Agrees`. Either gives a fault, which rejects only after one look-up that every unsubmitted transaction passes.

An acceptance has no digest in the log, so a copy cannot be told from another. A first version thus gave `ACSC` to any answer that misfits a settled payment, which a tester found. Only a network that began with protocol 3 does so, and never for a mere question.

**Test.** `TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus`, and `TestInstantPayments`, part "checks that are new".

**Cost.** Every such rejection waits for a seal, and is `PDNG` in a stall.
