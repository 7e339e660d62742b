# 121, 123 and 124: what liars can do to leaders (partly open)

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How they show.** All in the simulator: see [a leader that orders only overdue bundles](bug-l7-only-overdue-bundles.md) for 121, and [the seeds](seeds-that-passed-by-luck.md) for the others.

**Fixed, of 124.** If the drafts of second tries were lost, a committee that withheld its commits cost two leaders their places at each height, and was never benched.
A successor left out every batch only if it had seen a second try fail. It now also does so if a leader has failed at that height, and the committee can be benched. `TestACommitteeThatSwallowsSecondDraftsIsBenched` fails without that.
It restores the earlier workload of `TestASecondTryThatIsSpoiltIsFollowedByOneWithoutBatches`.

Doing so after any failure held up the other lanes when no bench could end it, which `TestALaneThatWithholdsItsCommitsStopsNoOther` caught.

**Cost.** If a leader dies and its successor needs a second try, that height's bundles are all sent again.

**Open.**

| Bug | What was tried |
|---|---|
| 123: a leader of the seal may leave out three committees | Counting every wrong against it, whatever the committee. `TestALeaderThatLeavesOutBatchesIsDeposed` then fails: one committee whose slots are fenced deposes an honest leader |
| 124: deaf successors stretch a tenure to 2.45 s | Nothing. Search seed 9205223 is kept as a plot, and `TestDeafSuccessorsStretchNoTenure` is expected to fail |
| 124: shunning leaves a scar | Nothing. Seeds 7200847 and 9205373 now draw other plots, which pass, so no test shows it |
| 121: a leader that takes no bookings stays | Nothing new. Members could depose one that orders only what they watch, but a processor that alarms all its bundles would then depose honest leaders of a quiet lane |
