# H7a: with short timeouts, TypeScript never left a silent gateway

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** With `timeoutMs` or a signal of 8 s, every call went to a frozen gateway and timed out, beside a ready standby. An independent tester of the clients found it.

**Cause.** Only an attempt that failed by itself, after 15 s, counted against a gateway. One that ended with its call blamed nobody.

**Fix.** The time for which such calls have waited is added up, and the package moves on when it reaches `attemptMs`. Waits that overlap count once, and an answer clears the sum.
Reads and submissions have a sum each, so that a gateway that is cut off, and is never given the time to say `behind`, is left although it answers some reads.

Two simpler rules were rejected. Blaming every timeout would have impatient callers swing between healthy gateways, each deposing the other. Deriving `attemptMs` from `timeoutMs` would not
help with a signal, and would fail calls that now succeed late in their time.

**A hole in that fix.** An independent tester of it kept the package at a cut-off gateway for good, with a `status()` or a refused payment every few seconds, each of which cleared a sum.
A third sum is now cleared by no answer. When it reaches `attemptMs`, the package asks `/readyz` once, and moves on if that says 503. A sum for each route would not do: one route answers for a logged key and waits for any other.
The test is "a gateway that answers only some calls is left if it is not ready", and its twin keeps one that is.

**Tests.** In `sdk/typescript/test/gateway.test.ts`: "a silent gateway is left although every call ends before an attempt would" and "a gateway that answers reads is left if it is silent on transfers".
"Calls that are given up count once if they overlap, and not at all after an answer" guards against moving too soon.

**Cost.** If the log is so slow that no submission is answered before its caller gives up, the package changes gateways once in each `attemptMs`.

**Tried by another.** On real processes, calls with timeouts of 2 and 8 s left a frozen or cut-off gateway within 17 s. **At `a003319` they never left a cut-off one if it answered another call of the same kind every 3 s**, since that cleared the sum.
A `status` or a `lookUp` kept balances and receipts there, and a payment that was refused with 403 kept payments there, for all of 96 s. With a timeout of 60 s they left after 11 s. No answer was wrong.

**Tried by another.** With 080c758, on real processes, all 24 clients of that tester's script left the cut-off gateway: within 17 s with a timeout of 8 s, whatever it answered meanwhile, and within 12 s with one of 60 s.
A gateway that is slow but ready was not tried.
