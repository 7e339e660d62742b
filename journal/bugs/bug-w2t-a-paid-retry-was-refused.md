# W2t: a retry that had been paid was refused whole

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** In the black-box scenario `old-returns`, with seed 9417. A plain transfer and a return were `pending` during a stall. The transfer was then posted, and the return's payment passed the horizon.
Each retry got 410, "this call has submitted nothing". An application might have paid again under a new key.
The independent check of the promises found it.

**Cause.** A request's returns were checked before any of its keys was looked at, by a check whose verdict can change between two copies.

**Fix.** The 410 went with the second fix of [W2r](bug-w2r-return-of-an-old-payment.md). Two more refusals of that kind were left:

- If the payment was not in the gateway's history and no validator gave it, the request got 503, for good if all had pruned it. Now its keys are looked up first. It is refused only if none is logged or pending.
  Otherwise each chain gets its first answer or `pending`, and nothing is submitted.
- If every part of a request was refused, the first part's reason stood for all. So `not_returnable`, which is final, could cover a part that had been paid and had only met a full queue. Now it is given only if it is every part's reason.

What the first check calls `not_returnable` follows from the request and the payment alone, so no copy of that request has been submitted.

**Still refused whole.** A retry can get 429 from a full gateway, which says to send the same again. It can be refused for its token, or for a key's date at a gateway with a horizon, as is promised, after one without has taken it.
The guide now says that a refusal speaks only of its own call.

**Tests.** `TestARetryIsNotRefusedBecauseItsPaymentCannotBeRead`, on real processes, gets 503 without the fix. `TestNoFinalRefusalCoversAPartThatMayHaveBeenPaid` tests the choice of reason by itself; that case was found by reading.
The scenario was run again with that seed.

**Cost.** Reading a payment may take three quarters of the wait. In a stall, a new request whose payment cannot be read gets `pending`, and not 503, since nobody can say that its keys are new.

With pruned validators and no archive, the retry of a transfer and a return got both first answers, and a new return got 503. That was run once, on real processes.
