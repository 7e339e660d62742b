# 1405: a standby on a recent copy of the writer's folder consented to a second log

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core.

**How it showed.** Half of the processors kept a copy of the writer's folder, from 10 s before the validators' snapshots. Those were started with `--standby`, before the writers, and the snapshots resumed.

**Cause.** A copy kept the writer's sighting, so that a folder which has been moved still speaks. The guide said that no standby does.

**Fix.** A gateway that starts with `--standby` keeps only a sighting that a standby made in that very folder (`logcache/seal.go`). It can still show a lost seal.
The first fix dropped only a copy's. A second tester then sealed a second log with a snapshot of the writer's volume, which is no copy, and with a copy of a folder of 5151f1b8.

**Cost.** A gateway loses its say if it is first given `--standby` during a blackout, or has that flag and is moved or upgraded during one. Each slot of the seal's file has 33 more bytes.

**Left.** A copy that is started without that flag, and a snapshot of the volume of a standby that had taken over, are gateways that were [set back too](bug-101-unmarked-backups.md).

**Tests.** `TestAColdStandbyOnARecentCopyDoesNotConsent` and `TestAStandbyKeepsOnlyASightingThatAStandbyMadeInItsFolder` fail without the fix.
