# 1420: when too few remember an outage, wiped validators want all its blocks whole (open)

Date: 2027-01-10. Commit: 47d9c14b. Status: current.

**Found by** a model that read the code, and confirmed with simulated keepers. It has not been shown on real processes.

**How it showed.** Nine of 28 were silent, and the others dropped blocks on [extra shards](../extra-shards.md). Ten of those then lost their disks, and stayed away until their claims were stale.
They took no descriptor and no safe height, so their validators would fetch every block whole. With nine wiped, all were repaired from shards. The survivors served every block in both cases.

**Cause.** Descriptors and the heights that excuse whole blocks are taken only from more validators than may lie. Nine could all be liars.

**Why it stays.** No change was built. To believe fewer would let liars name false shards, and leave a validator `complete` without the history. Whole blocks prove themselves, so they are the safe way.
It takes two thirds of a fleet that are silent, lying or wiped at once, and costs traffic and disk.

**Cost.** None, since nothing has changed.

**Expected to fail.** `TestWipedValidatorsNeedNoWholeBlocksOfAnOutageThatFewRemember`.
