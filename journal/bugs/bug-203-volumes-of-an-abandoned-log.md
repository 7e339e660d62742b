# 203: volumes of an abandoned log replaced new blocks

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. A fleet was restored from backups whose `volumes/` was newer than `log/`, or had survived. Forty payments then committed. Once whole blocks were dropped they were gone, and all said `complete`.

**Cause.** The keeper took the last volume on its disk for true, and coded on from there. The new blocks at those heights were never coded.

**Fix.** `internal/protocol/shares/tie.go` compares a volume with the log before the keeper claims it, builds on it or adopts it. A volume is foreign if it reaches beyond a log that is current, if its last block has another time or position,
or if the shards of its last run come out otherwise when they are cut again. Those hold the last header, which names all before it. A foreign volume is renamed and kept, and the keeper steps back to the one before.
If that last block is not whole, the validator fetches it, or takes a later head that over a third name. The first scrub also compares the end of every older volume whose last block is still whole.

**Tests.** `TestVolumesOfAnAbandonedLogReplaceNoBlock`, with 3, 6, 15 and 16 such disks, and `TestAChainThatLeadsThroughAnAbandonedLogDropsNoneOfItsHeights`.

**Cost.** A start cuts a shard or two, and reads one more block for each volume that is still whole. If an earlier program has already built on foreign volumes, their heights stay whole for good, and no validator is `complete`. The chain is not coded anew.

**Not taken.** The last header's hash in the descriptor would be simpler, but would change the format of shares, and every hash that claims name. Cleaning up in `mark-restored` would miss a copy that nobody marks.
