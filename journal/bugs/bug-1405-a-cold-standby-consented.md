# 1405: a standby on a recent copy of the writer's folder consented to a second log (partly open)

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core.

**How it showed.** Half of the processors kept a copy of the writer's folder, from 10 s before the validators' snapshots. Those were started with `--standby`, before the writers, and the snapshots resumed.

**Cause.** A copy kept the writer's sighting, so that a folder which has been moved still speaks. The guide said that no standby does.

**Fix.** A gateway that starts with `--standby` keeps only a sighting that a standby made in that very folder (`logcache/seal.go`). It can still show a lost seal.
The first fix dropped only a copy's. A second tester then sealed a second log with a snapshot of the writer's volume, which is no copy, and with a copy of a folder of 5151f1b8.
A third did so with a copy that was started with `--forward`. Such a gateway now drops a copy's sighting too. So it does on a folder of 5151f1b8, which may be a copy. Upgrading half of the processors' forwarding gateways during a blackout therefore needs the waiver.
That tester also found that the second fix erased the folder's ID, so a blackout waited for a deposed gateway that had been given `--standby`. It keeps the ID now.

**Cost.** A gateway loses its say if it is first given `--standby` during a blackout, or has that flag and is moved or upgraded during one. Each slot of the seal's file has 33 more bytes.

**Open.** Three spares still consent: a copy that is started with neither flag, a snapshot of the writer's volume that is started without `--standby`, and a snapshot of the volume of a standby that had taken over.
A snapshot has the very bytes that the original would have after a blackout, and that must go on without operators. A copy is also how a folder is moved. `TestAStandbyOnASnapshotOfAnothersVolumeHasNoSighting` is expected to fail.

**Tests.** `TestAColdStandbyOnARecentCopyDoesNotConsent` and `TestAStandbyKeepsOnlyASightingThatAStandbyMadeInItsFolder` fail without the fix.
