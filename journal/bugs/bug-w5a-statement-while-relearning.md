# W5a: a statement called an account unopened while its gateway learnt again

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** `TestAGatewayOutlivesTheLossOfItsFolder` failed once, with "account 0:1 has not been opened, as of position 0".
That test found it; who ran it was not recorded.

**Cause.** The gateway began to learn the log again between a statement's check that it was current and its look at the number of accounts.

**Fix.** That number counts only if the same reading shows that the gateway is not learning. Otherwise the answer is 503 `learning`.

**Test.** `TestAStatementCallsNoAccountUnopenedWhileItsGatewayLearnsAgain` forces that race. A statement waits for a position, the client is sent back to genesis and kept there by killing
the validators, and only then does the history get that position. Without the fix it gives the very error above.

**Cost.** None.

**Tried by another.** The test gives that error without the fix, and passed five times under the race detector on busy cores. Nothing broke.
