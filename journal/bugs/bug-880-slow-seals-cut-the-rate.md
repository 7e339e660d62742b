# 880: slow seals cut the rate, while cores are idle (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested the system's limits delayed the links of eight real validators, until a height took 1.4 to 1.75 s. Two thirds of the cores were idle.
Of one processor's 100,000 transfers a second, 50 to 73% were carried. Of four processors' 7 MB a second, 50 to 71% were. Without the delay, all was carried.

**Cause.** There are two.

- A flight takes two heights, and the next is what was sealed in a `Span` of 1.8 s, plus two rounds (`internal/protocol/epoch/flight.go`). With heights of 1.5 s it dwindles.
  Batches cannot be fuller to make up for that, since `batch_work` is for each batch. Once the flight is whole, the budget of credit can bind next.
- Once an entry has waited for 2 s, a client accepts only an eighth of `MaxPending` (`client/inbox.go`). With slow seals every entry waits that long, so the rule never lifts.

**Status: open.** Make the `Span` at least two measured heights, and let the budget cover them. Voters check the pace, so the old and the new must still agree in a rolling upgrade. Make the client's 2 s follow the time that its bundles take.
On real validators, twice the `Span` carried 69% of the 7 MB, eight times the least budget 59%, and both 99%. Without the client's limits, 94 to 99% of the transfers were carried.

**Tests.** One is expected to fail. In `TestSealsOfOverASecondDoNotCutTheRate`, heights of 1.5 s carry 59% of the load. It passes with twice the `Span`, so it does not show the budget's part.

**The client's half is fixed.** An entry is late only after twice the time that bundles lately take: see [the journal](../bounds-that-follow-the-seal-in-the-client.md). In `TestALogThatIsSlowAndKeepsUpIsGivenTheWholeLoad` the client accepted 64% of the load, and now accepts all.
`TestALoadThatTheLogCarriesIsAcceptedAndAnOverloadIsNot` draws other loads and waits.
