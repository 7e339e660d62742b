# 880: slow seals cut the rate, while cores are idle

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested the system's limits delayed the links of eight real validators, until a height took 1.4 to 1.75 s. Two thirds of the cores were idle.
Of one processor's 100,000 transfers a second, 50 to 73% were carried. Of four processors' 7 MB a second, 50 to 71% were. Without the delay, all was carried.

**Cause.** There are two.

- A flight takes two heights, and the next is what was sealed in a `Span` of 1.8 s, plus two rounds (`internal/protocol/epoch/flight.go`). With heights of 1.5 s it dwindles.
  Batches cannot be fuller to make up for that, since `batch_work` is for each batch. Once the flight is whole, the budget of credit can bind next.
- Once an entry has waited for 2 s, a client accepts only an eighth of `MaxPending` (`client/inbox.go`). With slow seals every entry waits that long, so the rule never lifts.

**Fix.** There were two more causes, which showed once those were gone. [The journal](../a-slow-seal-slows-no-other.md) has the figures.

- Under protocol 7 the `Span` covers the last two heights, unless the leader sees a queue. Voters admit anything between the two choices. Protocol 6 keeps its rule, so that old and new programs agree.
- The least budget grows with the quickest of the last eight second phases.
- A writer booked only ten rounds beyond the gate, while a slow seal opens up to 36 and has them filled at once. It now books as many as the last headers closed.
- A leader drafted as soon as the first of those rounds was certified, so headers of 1 and of 35 rounds alternated. It now waits briefly for the rest.

**Cost.** A lying leader can keep the flight whole in a starved fleet, and can widen the budget by slow second phases, for as long as voters bear with it.

**Tests.** `TestSealsOfOverASecondDoNotCutTheRate` carried 59% of its load, and `TestSlowHeightsShrinkTheFlightOnlyUnderStrain` draws heights and strains.

**The client's half is fixed.** An entry is late only after twice the time that bundles lately take: see [the journal](../bounds-that-follow-the-seal-in-the-client.md). In `TestALogThatIsSlowAndKeepsUpIsGivenTheWholeLoad` the client accepted 64% of the load, and now accepts all.
`TestALoadThatTheLogCarriesIsAcceptedAndAnOverloadIsNot` draws other loads and waits.

**At a gateway,** `--max-pending` and stragglers capped the rate. [Both are eased](../a-gateway-in-400-mb.md), and `TestStragglersDoNotLetASlowLogRunDry` passes. With heights of 1.67 s one carried 94%, which still misses 95%.
`TestAGatewayHasRoomForItsLoadUnderSlowSeals` is expected to fail: of seven seconds of that load, the default `--max-pending` takes 93%.
