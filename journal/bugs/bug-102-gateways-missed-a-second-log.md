# 102: gateways, feeds and consoles missed a second log

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that checked every promise. The limits page had listed it.

**How it showed.** A gateway confirmed a payment and was killed. The fleet went back to older copies. The gateway started, and gave 404 for that key.

| Cause | Fix |
|---|---|
| The folder's cursors are saved every 15 s | The index writes the last seal before the answers leave: `logcache.SealFile` |
| A folder older than its horizon was compared for 2 s, and silence passed | It waits for the header, or until a quorum says that it is pruned |
| A lagging feed got all blocks up to the height of the other cursor | `chain.Place.Excludes` also compares times and positions, which shows a restored log at its first new header |
| The console stored nothing | With an auditor's key, it keeps the same kind of file |

One part, `follow.Witness`, now holds every header that a client knows against all that it hears. It replaces three separate checks.

**A loss of power** took the last second's seals, and could tear the only one. Each is now durable before the answers leave, in one of two slots by turns.

**Two logs that were sealed side by side** show no difference in time or position, and still fed a lagging feed. A Go feed now gets nothing until the index's header is proved.
Beyond 32 MiB it reads those blocks again, as for [bug 111](bug-111-true-return-shown-as-a-payment.md). A gateway's history takes them at once, as before.

**A console without a key** verifies no seal. It keeps what each status port showed last, and holds that port to it after a restart: `TestARestartedConsoleWithoutAKeyRemembersWhatItHasShown`.

**No fix.** A gateway that has lost its folder has the same inputs as a new one, apart from its anchor, which it compares. And nothing can be compared with a header that every validator that answers has pruned.
A later header's history does not help: the path from the pruned header needs the hashes of its neighbours, which went with their blocks. So the two logs give that gateway the same answers, apart from hashes that it cannot open.

**Tests.** `TestTheLastSealAloneShowsASecondLog`, `TestALaggingFeedGetsNothingOfASecondLog` and `TestAnOldStoredLogIsPassedOverOnlyIfMostHavePrunedIt` failed before the fix.
`TestARestartedConsoleRemembersWhatItHasShown` did too. `TestTheLastSealOutlivesAKillAndNeverGoesBack` covers the file.
`TestAKeptSealIsOnTheDisk` and `TestALaggingFeedWaitsForTheHeaderThatTheIndexHas` were seen to fail without their parts.

**Cost.** A block's answers wait for one small synced write.

The pruned header has since been mended: validators [keep its hash](../old-blocks-by-hashes.md).

A model that checked this found that it holds only if no copy exists. The comparison ends once a quorum has pruned the block, although an archive may later have it. Keeping that place on disk, and asking again, is untried.
