# 836: a return named another customer after a lost key, and a camt.029 came without a recall

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that followed hunches about a faulty payee.

**How it showed.** After a key was replaced, a faulty payee's return named another customer. And its camt.029 was delivered although nothing had been recalled.

**Cause.** If the payment's memo could not be read, `refer` skipped the comparison and kept what the payee said. And only the payee's gateway looked for the recall that a camt.029 answers.

**Fix.** What cannot be confirmed is left out with a note: see [835](bug-835-false-amounts-in-a-report.md). The payer's gateway delivers a camt.029 only if its history has an earlier recall of that payment.
If the payment is beyond its horizon, it cannot tell, and delivers the message with a note. Reading the log again was rejected, since any payee could then hold up the payer's cursor.

**Tests.** `TestNoAmountOrAccountOfAnotherProcessorsIsBelieved` and `TestAFaultyPayeeIsNotBelieved`.

**Cost.** After a lost key, an honest return lacks the customer's account too, and the bank finds the payment by its UETR.
