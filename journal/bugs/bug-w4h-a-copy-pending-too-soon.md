# W4h: a copy of a message was told `PDNG` before its wait had run out

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it showed.** On busy cores `TestOneTokenCannotFillAGatewayWithMessages` failed in 2 runs of 6. One of its copies of a pacs.008 was answered within seconds, though the hold was open and the wait two minutes.
No money was at risk, since `PDNG` means "send it again".
That test found it; who ran it was not recorded.

**Cause.** A copy meets a conflict, and is compared with the logged entry. The writer's result can come before the history has that entry. The gateway then asked validators, but only for the one second
that a lookup allows them. In the failing run that was traced, three such requests ran out.

**Fix.** If that gives nothing, the message waits for the history, for as long as its sender allows.

**Test.** `TestACopyOfAMessageWaitsForTheHistoryToHaveTheFirst`, which fails without the fix. The test that showed it is unchanged.

**Cost.** None.

**Tried by another.** The test fails without the fix, and passed five times under the race detector on busy cores. By reading, the new wait ends with the sender's, and holds no lock. Nothing broke.
