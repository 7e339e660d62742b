# 1405: a standby on a recent copy of the writer's folder consented to a second log

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core.

**How it showed.** Half of the processors kept a copy of the writer's folder, from 10 s before the validators' snapshots. Those were started with `--standby`, before the writers, and the snapshots resumed.

**Cause.** A copy kept the writer's sighting, so that a folder which has been moved still speaks. The guide said that no standby does.

**Fix.** A gateway that starts with `--standby` on a copy drops that sighting (`logcache/seal.go`). It can still show a lost seal.

**Cost.** A gateway that has taken over under `--standby` loses its say if its folder is moved during the blackout. A copy that is started without that flag is still a gateway that was [set back too](bug-101-unmarked-backups.md).

**Test.** `TestAColdStandbyOnARecentCopyDoesNotConsent` fails without the fix.
