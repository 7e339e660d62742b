# 109: the switch to protocol 4 made archives drop whole blocks

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [old protocols only replay](../old-protocols-only-replay.md).

**How it showed.** It was known, and the guide to upgrading warned of it. An archive needs no setting under protocol 3. After the switch it dropped coded blocks after a day, as any other validator does.

**Cause.** An archive is named only in the configurations of others.

**Fix.** Under protocol 3, a validator that a voting peer asks for its holdings, and then for samples, notes that in the file `archive`. It then acts as with `retention.whole`, unless it has `retention.keep` or archives of its own.

**Tests.** `TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold`.

**Cost.** A liar can ask before the switch, and so make a validator go on keeping every block until its operator sets `retention.keep`. An archive forgets with its disk, and one that has switched under an earlier program is not marked.

**Not taken.** Keeping all on every validator without a setting would end coding by default in every upgraded network. Marking under protocol 4 too would let a liar fill disks that were sized for shares.
