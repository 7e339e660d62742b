# Tokens with only `pay` were told amounts and accounts

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested access found it. Reports gave such tokens the amounts of a partial acceptance, and the payee's charges and account.

**Cause.** Reports were written without a look at the scopes.

**Fix.** Without `read`, every status passes `Status.Discreet`, which keeps only the codes of the payee's reasons.

**Test.** `TestInstantPayments`, in its part on tokens that only pay.

**Cost.** A payer that wants the payee's whole answer needs `read`.
