# W5a: a statement called an account unopened while its gateway learnt again

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** `TestAGatewayOutlivesTheLossOfItsFolder` failed once, with "account 0:1 has not been opened, as of position 0".

**Cause.** By reading: the gateway began to learn the log again between a statement's check that it was current and its look at the number of accounts.

**Fix.** That number counts only if the same reading shows that the gateway is not learning. Otherwise the answer is 503 `learning`.

**Test.** None forces that race, so the fix has not been seen to matter. The test above meets it only by chance.

**Cost.** None.
