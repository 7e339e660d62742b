# 202: a share that could not be read was replaced by an empty one

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. Reads of one volume failed for 12 s on 15 of 16 validators. Twelve then had an empty share, and the payments were gone.

**Cause.** A failed repair stored a bare descriptor after any error in reading the old one. The shelf did not tell a failed read from an absent file. A rotten descriptor also cost the sound share behind it.

**Fix.** A shelf calls a volume gone only if its file is absent or has wrong bytes. One function writes a descriptor without a fetched share. It leaves alone a file of which any read has failed, and keeps any shard that the true descriptor names.
That descriptor gives the offset of the share, so the stored one need not be sound. The log names the file, as `share_unreadable`. The keeper also returns to volumes that its start could not read.

**Tests.** `TestReadsThatFailForAWhileCostNoShare`, `TestARottenDescriptorDoesNotCostTheShareBehindIt` and `TestOnlyAnAbsentOrDamagedVolumeIsGone`.

**Cost.** Serving a shard opens its file once more.
