# W4u: a payer was shown another UETR, and a true answer got `NOOR`

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found both, with no fault.

1. A bank passed a payment on with the UETR that it had been given: to an account of its own, or with a stand-in. The return of that payment, and its debit in a statement, had another UETR.
2. A hold's reference had a character that XML cannot carry, and was delivered with a replacement character. An answer that repeated it got `RJCT` `NOOR`, so the hold lapsed.

**Cause.** The rule that gives a payee one UETR for each payment was applied to the payer too. And the answer was compared with the logged reference, and not with the delivered one.

**Fix.** A return and a debit show the payment's key whenever that has the form of a UETR (`ShowToPayer`). An answer is compared with the reference as it was written (`asWritten`).

**Test.** The part "identifiers as they were" of `TestInstantPayments`, on real processes.

**Cost.** A transfer between two accounts of one processor can have one UETR in the debit's statement and another in the credit's.
