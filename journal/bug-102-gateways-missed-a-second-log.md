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

**Not built.** A sync before each answer would add a disk's wait to every payment, to cover a gateway's loss of power in the last second before a fleet is set back.
Holding a feed until the higher cursor is reached needs unbounded memory. So two logs that were sealed side by side can still feed it until then.

**Tests.** `TestTheLastSealAloneShowsASecondLog`, `TestALaggingFeedGetsNothingOfASecondLog` and `TestAnOldStoredLogIsPassedOverOnlyIfMostHavePrunedIt` failed before the fix.
`TestARestartedConsoleRemembersWhatItHasShown` did too. `TestTheLastSealOutlivesAKillAndNeverGoesBack` covers the file.

**Cost.** One small write for each block, and a sync each second beside the answers.
