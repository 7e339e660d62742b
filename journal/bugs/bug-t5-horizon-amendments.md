# T5: a gateway with a horizon took no amendment

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** The guide says that any processor's gateway can submit an amendment. One with a horizon answered `undated_key`, however often the command was repeated.
Independent reviews of money and audits and of changes of roster found it.

**Cause.** The entry's key is a hash of the amendment, so that repeating the command gives the first result.

**Fix.** If the gateway refuses that key, or takes it for a date in the past or the future, `amend submit` uses a fresh dated one. An amendment names the roster that it changes, so it applies once under any key.

**Test.** `TestAGatewayWithAHorizonSubmitsAmendments` in `test/e2e/operators`.

**Cost.** Through such a gateway, repeating a command that has succeeded logs an invalid entry, and the error says that it may be logged already.
