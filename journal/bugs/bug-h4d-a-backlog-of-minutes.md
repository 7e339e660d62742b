# H4d: a gateway took on a backlog that a slow log needed minutes for

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** CI found it: the fault `overload` broke its rule, on a machine whose other stages took a part of the validators' core. CI's summary kept only the rule's name, so we do not know how late the answers were.
The same seed had needed 98 s of its 120 here. With 55% of that core taken away, the fault failed at will, as [H4b](bug-h4b-overload-on-a-shared-core.md) records.

**Cause.** A gateway accepted up to `--max-pending` entries, 524,288, however slowly they were being logged. That is half a second's work for a full fleet, and over a minute's for a starved one. The flood left about
900,000 entries at the gateways. Every one of them had been accepted, and every later transfer waited behind them. H4b called this a lack of capacity, but it was the gateway that chose to owe so much.

**Fix.** The bound now follows the age of the backlog too. While the oldest unanswered submission has waited for over 2 s, the client library accepts another only if its sender has less than an eighth of `MaxPending` unanswered,
or less than 65,536 if that is more. Otherwise it gives `ErrOverloaded`, and the gateway 429, with nothing submitted. A burst to a log that keeps up is accepted as before. A liar that holds one entry back
gains only the lower bound, which is more than most processors ever have pending.

| The validators' core | Before | With the fix |
|---|---|---|
| Whole | drained in 44 s | drained in 17 s |
| 55% taken away | 52 and 24 requests unanswered after 120 s | drained in 46 s and 53 s |
| 65% taken away | not run | drained in 76 s |
| 75% taken away | not run | **15 requests unanswered after 120 s** |

With a quarter of one core, 28 validators log fewer than the 2,000 a second that the check goes on sending, so no backlog can drain. The record of the run that took 46 s was deleted while it was judged, so only its time counts.

**Tests.** The fault `overload` is unchanged. It now builds a smaller backlog, because the gateways refuse more of it. `TestABacklogThatIsLateGrowsNoFurther` fails without the fix, and
`TestOnlyABacklogThatIsBothLargeAndLateRefusesMore` holds the rule's edges. CI's summary now prints how a rule was broken.

**Cost.** In an outage, a busy processor gets 429 after 65,536 entries, and not after 524,288. A processor that needs more in flight while answers take over 2 s must raise `--max-pending`.
What arrives in the first 2 s of a flood is still accepted, up to `--max-pending`. No format changes.

**Tried by another.** At 0c9646c, `overload` passed with seed 7: 1,794,048 were offered, 336,873 logged meanwhile, and the rest of what was accepted was answered in 18 s. No refused transfer was logged.
Then one token sent batches of 16,384 to slow validators, and another sent one transfer a second. In three runs the second got 429 for 82 to 88% of its calls, and at 0b86ed1 for none.
It was not shut out: with retries, all its transfers committed, after 25 to 27 s at most, against 22 to 32 s before.

That was a new fault, and is mended: the lower bound now counts each token's own backlog (`client.Backlog`), so a token with little pending is refused only at `--max-pending`, as before. `TestABacklogThatIsLateGrowsNoFurther` has the case.

**Tried by another.** At c260bde, a second tester paused two of four validators, four times. A token got 429 at 65,536 entries, also when they were copies of one batch, and again at that number in a later pause. Another token was still accepted.
The payee got exactly the 655,368 transfers that had been accepted. **But the bound is now each token's, so eight busy tokens have the whole backlog again:** they were accepted up to 507,904.
With 28 validators on one core, a flood of 20 s had 33 batches accepted under one token, and 59 and 62 under eight, against 30 before this change. A quiet token got no 429, and waited up to 13 s and 24 s; before, it got 234, and waited up to 26 s.
