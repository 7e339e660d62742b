# H5: a change of roster stranded a gateway

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Once all founders had moved, a restarted gateway found nobody. Once the archives had moved, one that needed old blocks never got them.
With one founder left, one with a horizon took minutes to start.
Independent reviews of storage, of changes of roster, and of the client and the gateway found it.

**Cause.** A client dialled the founding roster until it had verified a later one, and could verify that only through validators that it could not reach.

**Fix.** A gateway saves the roster as `roster.json`, and starts from it. A source that has pruned the next block, or any source during a search, gives a hint: its approved
amendments say whom to dial, and nothing else (`follow/reach.go`). A liar can show an amendment that was never logged. So a hint lasts 10 s unless the client
is catching up by it, and the next is drawn at random among the sources of the 10 s after that. A request that many have failed to answer now goes to anyone again, since those
who could not be reached before may be the only ones to have it.

With an empty folder and no founder at its founding address, a gateway knows no address that answers, and nothing inside it can help. It then takes a copy of `roster.json`,
or a validator's `/plan` under that name. The second gives only addresses.

**Tests.** On real processes, in `test/e2e/operators`: `TestAGatewayStartsAfterTheFoundersHaveMoved` and `TestAWipedGatewayFindsArchivesThatHaveMoved`.
In `internal/protocol/writer`: `TestAFalseHintDoesNotHideArchivesThatHaveMoved`.

**Cost.** A liar with an approved amendment that was never logged can cost a learning client 20 s each time that it is drawn.

**Tried by another.** A thief's fleet could renew its own hint for ever ([H5a](bug-h5a-thiefs-hint.md)). The case of one founder and a horizon had no test that failed without the fix.
`TestAWriterWithAHorizonStartsFromOneFounder` does, among 28 validators.
