# 654: an account with a space after it debited the bank instead

Date: 2027-01-09. Commit: d79a3ef. Status: current.

*`pay` now refuses such a file whole: see [ambiguous rows](../ambiguous-rows.md).*

**Found by** a model that tested the connectors. `0:7 ` with a BIC was paid from the bank's settlement account, and the trimmed file then paid again from 0:7.

**Cause.** Any text that was not exactly an account of the ledger counted as one that a bank keeps itself.

**Fix.** One that would be the ledger's without its space gets `AC01`, once the log has been asked for it. Reading it as that account was not chosen: retries of what e0575b3 has routed would become conflicts.

**What failed.** At first `pay` refused such a file by itself. A clerk whose file e0575b3 had paid then trimmed it, and paid again. `pay` now leaves this fault to the gateway, but only where e0575b3 could have paid.
A model that tested the fix also saw a paid payment get `AC01` once it was padded, and the directory reject the trimmed copy for good. Space is now checked before routing, and such a copy is compared with a hold or a transfer alike.

It also had e0575b3 pay part of such a file. The rest got `AC01`, and the trimmed file paid all of it. A gateway that meets such a paid row now claims the trimmed copy's key, which then gets `AM05`:
`TestWhatAnOlderReleasePaidWithAPaddedAccountIsNotPaidOnceTrimmed`.

**Test.** `TestAnAccountOfTheLedgerWithSpaceAroundItIsIdentifiedAndNotPaid` fails without the fix.

**Cost.** A sender that pads such accounts must trim them.
