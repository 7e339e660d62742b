# 209: a rotten descriptor dropped blocks that were to stay whole

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. With one wrong bit in the middle volume, a validator deleted half of its whole blocks, which were a minute old. It also refused older blocks whose shares were sound.

**Cause.** The search among volumes took one that it could not read for an older one.

**Fix.** The search steps to volumes that it can read. Blocks are dropped only up to a volume that was read, and is old enough.

**Tests.** `TestALostDescriptorDropsNoYoungBlockAndHidesNoOther`.

**Cost.** A few more reads for each search, while volumes are missing.
