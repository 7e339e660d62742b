# 857: empty validators never came level before a restart order

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** Step 3 of the guide never ended: validators on empty disks stayed at height 0 beside restored ones.

**Cause.** Their anchors had an amendment that was lost with the blocks, and had outlived the founding roster. They took no block without a head of that roster, which nobody had.

**Fix.** After the usual wait for a later one, such a validator takes the head of any roster that its anchor's has not outlived. Retired keys cannot forge that, and a validator whose own log ends there already goes by it.

**Test.** `TestEmptyValidatorsComeLevelWithBackupsThatLackAnAmendment` fails without it.

**Cost.** Not measured.
