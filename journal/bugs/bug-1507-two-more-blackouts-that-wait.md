# 1507: two more ways for a sound fleet to wait after a blackout (partly open)

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the core on real processes. Both needed the waiver.

**Sixteen standbys.** A validator looks for a writer's standbys among the last 17 folders that have spoken, and a gateway on an empty folder took one of those places. It takes none now:
`TestAGatewayOnAnEmptyFolderTakesNoPlaceOfSixteenStandbys` fails without that. It costs nothing. An eighteenth folder that has an ID is beyond the stated limit.

**A takeover that was not seen.** A main gateway takes over at each start. If it loses power within about 0.3 s, and the validators go on for a little longer, their log has a generation that its folder has not seen. It then has no say.
A second power cut soon after a first can do that to all processors at once.

**Why that is open.** The folder could note the generation that it is about to claim. But a standby may have won that very generation, and its writer's consent would then seal [a second log](bug-1361-a-replaced-writer-consented.md).
Validators would have to compare the writer's key too, and a word has no room left for it.

**Expected to fail.** `TestAWriterThatDiesInItsOwnTakeoverKeepsItsSay` shows it. So does [the independent check](../changed-tests.md#the-independent-checks-second-blackout), when its second blackout falls in that moment.
