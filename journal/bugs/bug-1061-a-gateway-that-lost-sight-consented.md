# 1061: a gateway that lost sight of the log as the snapshots were taken consented (partly open)

Date: 2027-01-10. Commit: 1291c4ac. Status: current.

**How it showed.** A model that tested the fix of [801](bug-801-spare-gateways-consented.md) sealed a second log in two ways. Running standbys were cut off as the snapshots were taken, as when a second site loses its link, and spoke first afterwards.
Or the main gateways died at that moment, their standbys took the payments, and the mains were started first.

**Cause.** To a client, a cut and a blackout look alike: its links fail, and no block comes.

**Fix.** A standby has no sighting, even while it runs. If the writer is cut off and nobody takes over, its processor has been given no later receipt.

A writer that died, or was cut off and replaced, has just the folder that it would have after a blackout. [1361](bug-1361-a-replaced-writer-consented.md) mends that for standbys that ran beside it, and has what is still open.

**Tests.** `TestAFolderVouchesOnlyForWhatItWatchedAsTheWriter`.

**Cost.** A processor whose writer is destroyed in a blackout is silent, although its standby survives. So is one whose standby wrote last and was stopped, for a minute: [1143](bug-1143-a-main-gateway-had-no-say.md).
