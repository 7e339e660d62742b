# 881: the room for memos keeps a processor below its peak (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** Under `--preset instant`, one processor offered 84,000 payments a second with memos of 350 bytes, while receipts took 0.7 s. About 60,000 a second were logged, with a p99 of 12.4 s and most cores idle.
Two processors carried the same load with a p99 of 0.9 s, and so did one whose limit was patched to 128 MiB. The preset is meant for 84,000 a second from one processor.

In some runs, sixty processors in one benchmark also fell behind without end. The busiest one's bundles then took 0.5 to 1 s, and its unanswered bytes stayed at the limit.

**Cause.** A client, or one token of a gateway, may have only half of `maxBulk` in unanswered memos (`client/inbox.go`). That is 16 MiB under every preset, so the peak needs receipts within about half a second.

Two things slowed the sixty. Their clients shared one heap, of 8 GB, whose collections stopped the busiest one's loop. And a writer takes its own pause for a queue on the link, and then books its bundles further ahead.
Patching out either the limit or that booking alone did not end it.

**Status: open.** No fix has been tried in the product.

**The fixes to try.** Scale the limit with the processor's `batch_work`. Leave a writer's own pauses out of its answers' times. Check for room before encrypting, since a refused submission is encrypted first.

**Test.** `TestAClientTakesItsPeakOfInstantPaymentsAcrossRegions` is expected to fail. A client refuses some of the 58,800 payments of 0.7 s, and takes them all if their memos are short.
No test shows the sixty, since that depends on a machine's pauses, and came only in some runs.
