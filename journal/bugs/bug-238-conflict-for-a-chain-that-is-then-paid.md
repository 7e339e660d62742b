# A chain got `conflict`, and was then paid

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the gateway found it. The chain had a second return of a payment, and a key older than the horizon. A gateway without a horizon then paid it.

**Cause.** The first try claims turn 0, which was taken, so the chain's free keys got `Conflict`. That was about the turn, but `Returns.Commit` handed it out once it saw the forgotten key.

**Fix.** All of such a chain is `Forgotten`. The fix costs nothing.

**Test.** `TestNoAnswerContradictsAnother`.
