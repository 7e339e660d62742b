# 121, 123 and 124: what liars can do to leaders (partly open)

Date: 2027-01-09. Commit: c88b187. Status: current.

**How they show.** All in the simulator: see [a leader that orders only overdue bundles](bug-l7-only-overdue-bundles.md) for 121, and [the seeds](../seeds-that-passed-by-luck.md) for the others.

**Fixed, of 124.** If the drafts of second tries were lost, a committee that withheld its commits cost two leaders their places at each height, and was never benched.
A successor left out every batch only if it had seen a second try fail. It now also does so if a leader has failed at that height, and the committee can be benched. `TestACommitteeThatSwallowsSecondDraftsIsBenched` fails without that.
It restores the earlier workload of `TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches`.

Doing so after any failure held up the other lanes when no bench could end it, which `TestALaneThatWithholdsItsCommitsStopsNoOther` caught.

**Cost.** If a leader dies and its successor needs a second try, that height's bundles are all sent again.

**Open.** [121](bug-121-a-leader-that-takes-no-bookings.md) and [123](bug-123-three-committees-left-out.md) have entries of their own. The code of these attempts was not kept.

| Bug | Tried | What happened |
|---|---|---|
| Deaf successors stretch a tenure past 2.4 s | Wary voters give nearer successors half their time, or none | No change |
| | A successor's time no longer grows with the fleet's pace | The saved plot passes, and so do 60 seeds of it, of which 5 had failed. But with eight liars in a row, at least 8 of 30 still fail. It also gives a busy fleet's honest successors less time, which was not measured under a real load. It was not kept |
| Shunning leaves a scar | A first forgery costs 3 s, and not 30 | Seed 9205373's plot uses 12% of its limit, and not 76%. But a liar need only forge twice, and gets one more forgery in each half minute. It was not kept |

A trace shows what stands in the way. Voters answer callers strictly in turn, one in 160 ms, so that a liar further on cannot take the seal from an honest one. So k deaf callers keep a leader for about 1.15 + 0.16k s, which is over 2.4 s from eight on.

The published bound allows a tenure for each of those successors. `TestDeafSuccessorsStretchNoTenure` is expected to fail.
`TestShunningLeavesNoScar` may: its plot fails at e0575b3, and passes now with nothing mended.
