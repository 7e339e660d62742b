# A memo was encrypted to a key that an amendment had replaced

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested access found it. A payer's gateway that was 300 ms late sent a memo just after `amend submit`. Only the payee's old key could read it.

**Cause.** A client encrypts while it is up to 3 s behind. Only a rotation waited that out.

**Fix.** An amendment that replaces a processor's key is committed only after the same wait, in `Commit` and so in the gateway.

**Test.** `TestAnAmendmentOfAProcessorsKeyIsPendingUntilNoPayerCanMissIt`.

**Cost.** Such an amendment takes 3 s longer. A look-up, and `Submit`, tell of it at once.
