# H16: with no wait, a payment's later returns were never submitted

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** A payee sent a payment's second return with `wait=0s`, thirty times. It was `pending` each time, and was never logged. So was a pacs.004, and a return after one that had failed.
An independent tester of the clients found it, and saw in the code that a pacs.002 after a failed one would fare the same. It did.

**Cause.** A return finds its payment's next turn by submitting each in order, and hearing that it is taken. An answer finds its key in the same way. The client hears that from its own index,
but the wait had ended before even that answer, and each copy began at the first key again.

**Fix.** `Client.CommitBy` has a deadline for validators alone, and still returns what the client can tell by itself. The gateway gives it the end of the wait, and lets the search go on for up to
2 s more (ten rounds, if that is longer). A revocation still stops it. The rules of turns are as they were, so no more can be returned than before.

**Tests.** `TestARequestThatDoesNotWaitGetsPastKeysThatAreTaken` on real processes, for returns, a pacs.004 and a pacs.002; and the return with a past deadline in `TestOnRealValidators`.

**Cost.** Such a call may outlast its wait by that much. Mostly it is a pass of the client's loop for each earlier return, but with a horizon it may read the log again.
A payment with more returns than can be passed in that time needs a longer wait. Of several returns of one payment that are sent together with no wait, each copy may get only one logged.

**Not taken.** A least wait would make every return wait for its seal. A search in the background would submit after its caller had been answered, and would need a bound of its own.

**Tried by another.** With 897edaa and 3666960, on real processes, about 3,700 returns, in JSON and as pacs.004, raced through three gateways with waits of 0 to 150 ms, among kills, cuts and stalls. None was paid twice or after its refusal,
no payment was returned beyond its amount, and retries with `wait=0s` settled every one. An acceptance after a suspension got through with `wait=0s`. In six revocations during large requests, nothing was logged more than 0.05 s after the calls were broken off.
One call passed 1,000 earlier returns of a payment, or ten each of 1,000 payments. With 60 each, JSON needed five calls, and a pacs.004 got about 35 logged in a call.
