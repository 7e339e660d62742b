# 542: a validator served abandoned blocks that lay above a hole

Date: 2027-01-09. Commit: fc5dc35. Status: current.

**Found by** a model that tested the operator's tools. The newest disk had one damaged block below sound ones, and the fleet went on from below it.
That validator followed the new log and said `complete`, but kept and served the abandoned blocks. Its next start failed.

**Cause.** A sealed block was ignored if the store held one of that height, without comparing them.

**Fix.** A block at or below the highest is compared with the next that is held. If they are of two logs, the validator stops, names the file and deletes nothing, since that may be the only copy. It needs an empty folder.

**Test.** `TestABlockThatContradictsThoseAboveAHoleStopsTheStore` fails without the fix.

**Cost.** One read for each block that is replayed after damage.

A validator that returns by a checkpoint can meet the other log first, and said that retired keys had sealed one. It now names both causes, and says to keep the folder.
