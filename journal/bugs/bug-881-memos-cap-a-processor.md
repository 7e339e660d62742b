# 881: the room for memos keeps a processor below its peak (partly open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** Under `--preset instant`, one processor offered 84,000 payments a second with memos of 350 bytes, while receipts took 0.7 s. About 60,000 a second were logged, with a p99 of 12.4 s and most cores idle.
Two processors carried the same load with a p99 of 0.9 s, and so did one whose limit was patched to 128 MiB. The preset is meant for 84,000 a second from one processor.

In some runs, sixty processors in one benchmark also fell behind without end. The busiest one's bundles then took 0.5 to 1 s, and its unanswered bytes stayed at the limit.

**Cause.** A client, or one token of a gateway, may have only half of `maxBulk` in unanswered memos (`client/inbox.go`). That is 16 MiB under every preset, so the peak needs receipts within about half a second.

Two things slowed the sixty. Their clients shared one heap, of 8 GB, whose collections stopped the busiest one's loop. And a writer takes its own pause for a queue on the link, and then books its bundles further ahead.
Patching out either the limit or that booking alone did not end it.

**Fix.** The room follows the processor's quota and the time that its bundles take, and so do a gateway's bounds on bodies. A writer's own pauses no longer count as a queue, and room is checked before encrypting.
A client keeps few updates until one is looked for. The finder's first script now carries 84,000 a second, with a p99 of 1.3 s. [The journal](../bounds-that-follow-the-seal-in-the-client.md) has the figures.

**Cost.** Pending memos can take up to twice the memory with the usual quota, and eight times with the largest. The first receipts after a minute without any may have to come from validators.

**Tests.** `TestAClientTakesItsPeakOfInstantPaymentsAcrossRegions`, `TestTheRoomForMemosFollowsTheQuotaAndTheTransitWithinLimits`, `TestTheRoomForBodiesFollowsWhatTheLogCarries`,
`TestOnlyTheLinksPartOfAnAnswersTimeShowsAQueue`, `TestARefusedSubmissionIsNotPrepared` and `TestFewBlocksAreKeptUntilOneIsLookedFor`.

**Still open.** The sixty processors, and that rate through a gateway. No test shows either, since they depend on a machine's cores.
[At a small size](../a-gateway-in-400-mb.md), sixty cost no more CPU than before this fix, and a gateway's CPU for a memo has fallen by a fifth.
