# A client whose stored log is contradicted

Date: 2027-01-08. Commit: 6c024fd. Status: current.

**The problem.** All four validators were restored from an older backup. A gateway that had a later header logged one line at INFO, discarded its folder, and gave 404 for a committed key.
That folder was the only sign that a sealed log had been replaced.

**Options.** A warning would leave the wrong answer. A mark in the folder would stop every later start, even once the true log is back. So the client only stops and deletes nothing,
and each start finds the contradiction again.

**The rule.** Only seals count, so liars cannot stop a client. It stops if the log has another header at its height, if the newest fleet has sealed the next height on another parent,
or if its fresh nonce is sealed below its height. The second also stops a client that is running, which used to drop its sources for ever. A fleet that is behind and seals nothing is waited for.

**What failed.** Stopping for every cursor that does not fit broke three cases with a horizon. A seek may be given a false header by retired keys, and nothing was answered from it. Such a cursor is still discarded.

**Left.** A folder that is older than its horizon is skipped without being compared. A killed gateway has not saved its last 15 s.
If the feed is behind the index, it gets the other log's blocks up to the index's height before the stop; a gateway is not ready meanwhile.

**The console** followed such a log without a word. It now keeps the last header that it has verified, and reads it again before each look-up. Without an auditor's key it has only status ports, so it compares
up to five of them with their own earlier blocks, one each second. Comparing one port with another would let a single liar raise the alarm. It takes two, unless only one is given. Nothing is kept across a restart.

**Tests.** `TestAStoredLogThatIsContradictedStopsEveryStartAndIsKept`, `TestARunningWriterStopsWhenTheLogIsReplaced`, `TestAFleetThatIsOnlyBehindIsWaitedFor`,
and on real processes `TestAGatewayKeepsItsEvidenceOfAReplacedLog` and `TestARunningConsoleSaysThatTheLogHasBeenReplaced`.
