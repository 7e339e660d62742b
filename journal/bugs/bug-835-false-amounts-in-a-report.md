# 835: a payee put a false amount and false accounts in the payer's report

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested with one faulty member. A payee answered a payment of 12.50 with a memo that it had made by hand. The payer's own pacs.002 then said 9999.00, from 0:666.

**Cause.** Only the payee's gateway checked an answer's `OrgnlTxRef`. The payer's checked that of returns and recalls, and there only the settled amount and the two parties' accounts.

**Fix.** One function, `confirm`, judges what another processor says of a payment in a pacs.002, a pacs.004, a camt.056 or a camt.029. Each amount and account stays only if the log or the payment's own details confirm it, and a note takes the place of any other.

**What the first try missed.** It left out all that it could not confirm. But a sound gateway carries an instructed amount or an agent's account unchecked, and the manual promises that no element is dropped. The test of the published schemas showed that.
Refusing them at the sender would let a sound bank's acceptances lapse, so the note quotes them as text.

**The same mistake elsewhere,** all mended: `Amt/InstdAmt`, `SttlmAcct`, an agent's account and an alias in any of those messages; a ledger's account as `SttlmAcct` in the header of a payment or a return;
a customer's account in a return's line of a camt.053; and [836](bug-836-unconfirmed-customers-and-recalls.md).

**Not checked.** Names, reasons, remittance text, and the sender's own charges and dates are its word, and the log has nothing to hold them against.

**Tests.** `TestNoAmountOrAccountOfAnotherProcessorsIsBelieved` draws 2,000 mixtures of lies and truths for every family. `TestAFaultyPayeeIsNotBelieved` has a payee with its own software.

`TestEveryElementOfThePublishedSchemasArrivesOrIsRefusedByName` now joins the lines of a note before it looks for a text, since one of over 105 characters takes several. It still needs the whole path and text, and now takes answers through this check too.

**Cost.** An answer that has an `OrgnlTxRef` costs the payer one more decryption. Gateways leave out what only repeats the payment, so few have.
