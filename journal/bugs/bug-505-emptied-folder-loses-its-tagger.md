# A folder that was emptied under its gateway stayed without its tagger

Date: 2027-01-09. Commit: a8b6240. Status: current.

**Found by** a model that tested the fix of bug 113. After the key was lost, later payments were not recognised.

**Cause.** The gateway remembered that it had written the file.

**Fix.** It compares the files twice a second, and writes any that differs.

**Test.** `TestATaggerComesBackToAnEmptiedFolder`.

**Cost.** A read of 96 bytes for each key.
