# A paid transaction was a duplicate once its texts were trimmed

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients, with space around a debtor's name, and with a memo that was nearly full. Each copy got `RJCT` `AM05`.

**Cause.** A debtor was compared untrimmed. A full memo has no room for the trimmed digest, and e0575b3 logged none.

**Fix.** A debtor is trimmed. If logged details have space around a text and no trimmed digest, their trimmed texts are compared with the copy's.

**Test.** `TestWhatTellsOneTransactionOfAFileFromAnother`.

**Cost.** That comparison covers what is carried and what is paid. So such a copy needs the same carried header, and an element that is only obeyed does not tell two apart.

The test was seen to fail without the fix.
