# A file that e0575b3 had logged as early became a duplicate

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the fixes. The same bytes got `DT01`, and after the upgrade `AM05`.

**Cause.** The fix of 234 took a time over a minute after the logged one for another transaction's.

**Fix.** It allows for all that e0575b3 would have logged, in any zone.

**Test.** `TestWhatTellsOneTransactionOfAFileFromAnother`.

**Cost.** None.
