# 220: outputs were not synced

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** After exit code 0 and a loss of power, genesis, a configuration, exports and their guard were empty.

**Cause.** They were only written.

**Fix.** Small files go through `durable.WriteFile`. An audit syncs each file and its folder as it closes it.

**Test.** `TestWhatACommandWroteIsSyncedWhenItSucceeds` follows each command's system calls.

**Cost.** Two syncs for each file.
