# 218: a folder of volumes that could not be listed counted as empty

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested storage found it. After a blackout, one listing failed on all validators. None became `complete`, and an audit failed.

**Cause.** The error was swallowed.

**Fix.** The start stops and names the folder, as for every other.

**Tests.** `TestAFolderOfVolumesThatCannotBeListedStopsTheStart`.

**Cost.** A folder that can never be listed needs an operator.
