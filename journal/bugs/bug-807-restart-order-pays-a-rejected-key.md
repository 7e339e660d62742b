# 807: after a restart order, the guide and `pay` paid what had been rejected

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other systems' reported failures.

**How it showed.** A payment got `insufficient_funds`, and its bill was paid under a new key. An order gave up both. The guide said to send every missing key again, so both were posted. `tidewater pay` did the same with a row, and exited with 0.

**Cause.** An order frees the keys of rejections too. The log cannot know them, so only the sender's own records can keep such a key from being used again, and neither the guide nor `pay` asked those.

**Fix.** The guide has a table of what to send again, by the answer that each key had: rejections, holds, answers, returns, deadlines, openings and a thief's keys.
`pay` now sends no row again once the run has its result, so an order in the midst of a run does no harm. If the log has been restarted, it reads the earlier results first, and marks as `withheld` each row that they show as refused before the last order, [unless the log has it](bug-1123-pay-withholds-a-paid-row.md).

**Also considered.** Passing over every row that the results show as failed would block a file that had been tried on a test network. Repeating the old result in place of `withheld` would claim what the log may no longer say.

**What remains.** The results are the only record, so `pay` cannot know of a rejection if they are gone.

No fix can mend that. In one run a row was rejected, and the block, the gateway's folder and the results are gone. In another, the same file was written at the same time and never submitted.
`pay`, the gateway and the validators hold the same bytes in both. The second must be paid, since the guide has every lost row sent again and nothing marks a file as new. So the first is paid too.

**A run that outlasted the disaster** had read the results before the order, and withheld nothing. If earlier results exist, a run now asks for the log's position whenever it has had no result for 5 s, before it sends again.
No order is made that quickly. It costs one call for each retry in a stall. `TestARunThatOutlastsADisasterPaysNoRowThatWasTurnedDown` fails without that.

**Test.** `TestNoRowThatWasTurnedDownIsPaidAfterARestartOrder` draws outcomes and orders, between runs and within the first, for a CSV and a pain.001. It failed without the fix for 59 seeds of 60.

**Cost.** On a log that has had an order, each run reads its earlier results. A pain.001 that is sent again goes in more parts, since it leaves out the rows that are final.

**Expected to fail.** `TestARowThatWasTurnedDownIsNotPaidOnceTheResultsAreGone` shows the row that is paid once the results are gone.
