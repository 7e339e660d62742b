# A deputy or a forwarder took nothing, for want of a key

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that followed leads, and one that tested access. After a rotation that posted and one that failed, a learning gateway took no dated key. With the HSM down, a gateway that had not forwarded yet paid nothing.

**Cause.** The deputy got the first key and the last, and the log named one between. The secret for forwarding was asked for at its first use, and never again after a failure.

**Fix.** The deputy gets the last key that the log has named. With `--forward` the secret is derived as soon as a generation is seen, and again after 5 s if it is needed and that has failed.

**Tests.** `TestADeputyGetsTheKeyThatTheLogHasNamed` and `TestForwardingBeginsWhileTheLongTermKeyIsDown`.

**Cost.** One signature for each generation, at each gateway with `--forward`.

Each test was seen to fail without the fix.
