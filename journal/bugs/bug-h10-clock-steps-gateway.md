# H10: a gateway's clock stopped its payments, or made it drop events

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Forward steps of a gateway's clock by 5 s, 30 s and an hour stopped its payments for 11, 24 and 60 s on an idle log. With a horizon, a start with a fast clock dropped all events.
An independent test of faults and liars on real processes found it.

**Cause.** The writer chose slots, and the place from which to read the log, by the machine's clock.

**Fix.** Both [were mended already](../current-gateways.md#clocks). The client's clock counts only the time that passes, sealed headers bound the choice of slots, and a horizon is counted back from a sealed header.

**Tests.** `TestAStepOfTheMachinesClockDoesNotMoveTheClients` and `TestAFastClockMakesTheFeedSkipNothing` were there. `TestPaymentsGoOnAfterAForwardStepOfTheWritersClock` is new: in the simulator it
makes those three steps on an idle log, in the writer's own clock, and requires an answer within the bound. No real machine's clock was stepped.

**Cost.** None.
