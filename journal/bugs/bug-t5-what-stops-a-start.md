# T5: two kinds of damage stop a start, and nothing said what to do

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** The guide said that a damaged disk needs nothing. A validator did not start with a `roster.json` that was cut short, or when reading one of its marks, such as `tentative`, gave an error.
An independent tester of the operator's tools saw the first, and suspected the second.

**Cause.** Each refusal has a reason.

- A damaged `roster.json` does not say how late it was. Without it a validator speaks to the keys of its `roster_file` or of genesis, which may be the very ones that the copy had retired ([W8](bug-w8-retired-keys-and-validators.md)).
- A mark whose bytes are wrong counts as missing. One that cannot be read may be whole. Taking `tentative` for missing would keep the blocks of an unfinished restoration, and a later start that could read it would delete true ones fetched since.

**Fix.** Each error says what to do, and the guide names both, and when `roster.json` may be deleted. Ignoring the files was rejected, for the reasons above.

**Test.** `TestAStartThatADamagedDiskStopsSaysWhatToDo`.

**Cost.** Such a validator stays down until its operator acts.

**Tried by another.** On real processes, a `roster.json` that was cut short stopped a start, and so did `EIO` in `network`, `validator` or the newest segment. That tester judges that the new words weaken O3 by more than safety needs.
A weaker promise is no fix, so that stays open as [H5d](bug-h5d-damage-that-needs-an-operator.md).
