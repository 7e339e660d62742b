# 220: outputs were not synced

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** After exit code 0 and a loss of power, genesis, a configuration, exports and their guard were empty.

**Cause.** They were only written.

**Fix.** Small files go through `durable.WriteFile`. An audit syncs each file and its folder as it closes it.

**Test.** None in the tree: it takes a loss of power under a real file system.

**Cost.** Two syncs for each file.
