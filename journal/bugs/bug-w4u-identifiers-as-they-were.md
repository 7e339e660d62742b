# W4u: a payer was shown another UETR, and a true answer got `NOOR`

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found all three, with no fault.

1. A bank passed a payment on with the UETR that it had been given: to an account of its own, or with a stand-in. The return of that payment, and its debit in a statement, had another UETR.
2. A hold's reference had a character that XML cannot carry, and was delivered with a replacement character. An answer that repeated it got `RJCT` `NOOR`, so the hold lapsed.
3. A payee's gateway with a horizon booked an old hold under a stand-in, where its other gateways had the payment's own UETR.

**Cause.** The rule that gives a payee one UETR for each payment was applied to the payer too. And the answer was compared with the logged reference, and not with the delivered one. A hold that had been forgotten was taken not to be the first with its UETR.

**Fix.** A return and a debit show the payment's key whenever that has the form of a UETR (`ShowToPayer`). An answer is compared with the reference as it was written (`asWritten`). A gateway that has forgotten any of the log cannot know which hold was the first without reading it all, so it leaves that UETR out.

**Test.** The part "identifiers as they were" of `TestInstantPayments`, and `TestAGatewayWithAHorizonStatesNoWrongUETR`, on real processes.

**Cost.** A transfer between two accounts of one processor can have one UETR in the debit's statement and another in the credit's. With a horizon, a payee's statement has no UETR for most holds.

**Tried by another.** Answers to seventeen awkward references were all taken.
For the third case, the first tester's script now gets no UETR from the gateway with a horizon, and some 1,900 entries of statements were otherwise the same with a horizon and without.
