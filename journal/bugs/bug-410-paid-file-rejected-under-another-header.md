# A paid file was rejected under another header

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the fixes. Its `ReqdExctnDt/DtTm` had no zone, and only the zone of `CreDtTm` had changed. A file with a time and a full memo was refused too.

**Cause.** The fix of 234 kept that time as an instant, by the header's zone, and counted it against the memo's limit.

**Fix.** The time is kept as it is written, and only if there is room.

**Test.** `TestWhatTellsOneTransactionOfAFileFromAnother` and `TestATimeTakesNoRoomThatDetailsNeed`.

**Cost.** None.
