# 270: a log that stopped at a handover could not be started again

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** The log stopped as a fifth validator joined. The joiner and a wiped one took anchors, as the guides say, and stayed at height 0. A model that tested the operator's tools found it.

**Cause.** Their anchor named a roster that had sealed nothing. It had outlived genesis, so they waited for a head of that roster, and ignored the only head that there was.

**Fix.** The anchor also names the handover's header. A head with that hash is true whoever shows it, and now counts once no later one has come for the time of a resumption.
Without that wait, a liar could show an old handover first, and let a thief of the founders' keys feed blocks meanwhile.

Having `/plan` show the roster before was not built. Operators switch keys when `/plan` shows the amendment, so a stall that needs the new key would never end.

**Test.** `TestAnEmptyDiskCatchesUpWithALogThatHasStoppedAtAHandover`.

**Cost.** A validator that hears only such a thief, and has a state from after that handover's checkpoint, now stops at the contradiction, where it would have waited.
