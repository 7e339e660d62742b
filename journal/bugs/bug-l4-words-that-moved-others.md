# L4: six ways in which a liar's word stopped or slowed the log

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Junk offers stopped all transfers, and a row of lying leaders stopped the log for seven minutes. The other four slowed it, some for good.
An independent review that attacked the core found it.

**Cause.** Each time, something that a liar merely said moved an honest validator's timer, room or allowance.

**Fix.** [The mechanisms that listened are gone](../bounding-liars.md), where that entry also has what failed.

| Attack | Test |
|---|---|
| Junk offers | `TestSourcesCannotTakeUpEveryLeadersRoom` |
| Forwarded hellos | `TestHellosCannotUseUpAMembersAllowance`, `TestUnderLoadOneGreeter` |
| A row of leaders | `TestARowOfLeadersCannotRideTheBackOff` |
| A draft of missing batches | `TestUnderLoadOneDraftOfMissingBatches`, `TestADeadDraftIsNotFetchedFromTheNextLeader` |
| An early draft | `TestUnderLoadOneEarlyDraft` |
| A silent source | `TestASourceThatPassesOnNothingGetsARival` |

**Cost.** Timeouts no longer double, so a network on which a height takes over 2 s seals nothing. The seal's leader stays until it is deposed, even if it is in a poor place.

**Tried by another.** The tests are as strict as the attacks that first showed this. Those of offers, hellos and the row of leaders passed with three seeds. One more
word does move others: a leader that dates its headers wrongly, little by little, leaves that error to its honest successors (L4a).
