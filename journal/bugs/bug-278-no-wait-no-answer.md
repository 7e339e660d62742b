# With `wait=0s`, a logged key was always `pending`

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the gateway found it: 50 of 50 retries of a paid key were pending, and reads got 503.

**Cause.** The wait had ended before the client's loop could answer.

**Fix.** A submission is told what the client knows after one step, as returns were. A read gets at least 250 ms.

**Test.** `TestWhatAGatewayKnowsNeedsNoWait`.

**Cost.** A read that cannot be answered takes 250 ms to say so.
