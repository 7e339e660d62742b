# W5c: after a blackout, the console said that the ledger was empty

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the operator's tools killed four validators with 22 entries logged, and started two of them and a console.
It said "Nothing has been sealed yet", and answered a look-up of position 22 with 404, "the log ends at position 0".

**Cause.** `/blocks` listed only what a validator had seen sealed since it started. And the console took the last position that it had heard of for the end of the log.

**Fix.** A validator starts `/blocks` with the last blocks of its loaded state. Blocks from one that is not current count for their own time, and not as a sign that the log moves.
For a position beyond its picture, the console asks the validators for the receipt all the same, which also finds one that was logged a moment ago. If none comes, the answer is 404 only
if the console follows a current validator and the log has moved lately, and otherwise 502. The top line blames those who are down, and not those who wait for them.

**What the first fix got wrong.** Another independent tester, who tried to break it, started a console beside one validator that had been cut off at position 3, with 43 confirmed.
For 3 s it answered 404 and said "ok". That validator was still current, so its old blocks counted as sealed when the console first saw them. Now a block counts for when its
source learned of it, and for no more than the console's patience after its header's time. Ages go by the source's clock, which `/status` now gives. By the console's own,
a fast clock would call a healthy network halted. To discount only a source's first blocks would miss one that is catching up.
A third tester then showed that a source with a fast clock did the same, and that one whose clock had been set back passed for fresh. So the age is now the lesser of the two clocks', and a clock by which the block has yet to be sealed does not count.

**Tests.** `TestARestartedValidatorShowsItsLastBlocks`, `TestOldBlocksOfARestartedValidatorAreNoSignThatTheLogMoves`,
`TestOnlyNewBlocksOfACurrentValidatorShowWhereTheLogEnds`, `TestTheStatusHasTheTimeAtWhichItWasAskedFor`,
`TestOnlyACurrentValidatorTellsTheConsoleWhereTheLogEnds` and `TestThoseWhoWaitForAQuorumAreNotBlamedForItsLack`.

**Cost.** `/status` has one more field. A 404 takes a round of questions, and 2 s if a validator that is asked is down. An account's look-up still gets 502 until a quorum is back, since it
needs a checkpoint ([H14](bug-h14-audit-after-a-blackout.md)).

**Tried by another.** On real processes, with a lone laggard, a laggard beside a full log, and a wiped validator beside one, positions and totals were right or got 502, and the top line
named those who were down. One case failed, at `2220615`. A validator that is cut off stays current, and a console that has just started takes its old blocks for movement.
For its first few seconds it said "Every committee is on time", and gave 404 for a confirmed position that only the dead validators held. After 8 s the answer was 502.

At `0df33ae` a third tester got 502 in that case at once, but found that the answers now depend on the followed validator's clock. With that 10 s or 60 s fast, the console said
"Nothing sealed" while payments committed: throughout if it had only that URL, and for its first second if it had all four. The commit before said "ok". And when the cut-off
validator's clock was set back 60 s, a new console again gave 404 for a confirmed position.

At `aae8078` a fourth tester found those two cases right, and also a console whose own clock was 60 s fast or slow. Three others were wrong. A console that shares the fast clock of the validator that it follows
said "Nothing sealed" while payments committed. After all clocks had been fast and were set back, a new console said "Nothing sealed for 2562047h". And one whose clock was slow by about as long as its
validator had been cut off said "ok" for a few seconds, and gave 404 for a confirmed position. The last two came with the rule of two clocks.
Both are mended: the console's clock now counts only if the source's was far from the header's time, and then only for the top line and never for a 404. A block from the future means a stall. Each has a case in the test of new blocks.

**The first of the three.** A console that shares a fast clock with the only validator that it follows sees just what it would if the clock were right and that validator steadily behind. We first chose the false alarm,
since the other choice gives 404 for confirmed positions. That missed a third choice: it now says that it does not know, and gives both causes. If a console's clock is slow by just as much as its one validator is behind, its top line still says "ok" for a few seconds.

**The same mistake elsewhere.** A second in which the followed validator was paused was drawn as no entries: `200,0,0,197` under a steady load. It is now a gap, which later blocks fill by their own times.
"Nothing sealed" was said while the console was only waiting for an answer, and "a quorum seems to run" of validators that it did not watch. Health that was hours old was shown to a returning browser.
The page showed position 0, epoch 0 and leader 0 before any block, and called silent gateways idle. See `TestASecondHasOnlyTheRateThatBlocksShow`, `TestWhatTheConsoleHasNotHeardIsNoHalt`,
`TestOldHealthIsNotShown` and `TestASilentGatewayIsNotIdleAndItsWaitsAreNotLost`.
