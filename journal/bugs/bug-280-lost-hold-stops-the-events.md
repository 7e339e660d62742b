# A hold that no validator gave stopped the events

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the gateway. The only archive was down, and a hold from before the horizon was refused. Events, webhooks and statements stopped there.

**Cause.** The end of a hold is shown with the hold's reference, and the gateway waited for that without limit.

**Fix.** Once no validator has given any such hold for 10 s, while the gateway gets fresh seals, the end is shown with `reference_unknown`. A camt.053 has a note, and a search gives the end by itself.

A first version asked within the caller's wait. A validator that is down is awaited for 30 s, and a stream waits for 15, so the asking now outlives the call. The client also asked twice in turn, which doubled the wait.

**Tests.** `TestEventsSayWhatNoValidatorGives`, `TestTheEndOfAHoldThatNobodyGivesIsShownWithoutIt` and `TestAHoldIsFoundToBeLostThoughEveryCallerGivesUpFirst`.

**Cost.** A consumer that reads during the outage does not get that reference. Each such hold delays the events by about 30 s.

The first test was seen to fail without the fix.
