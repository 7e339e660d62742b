# The console hid results, and showed an earlier answer under a later query

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the books and access. A gateway that said `more` with no progress emptied the page for all. A slow search's answer replaced that of a later look-up.

**Cause.** The page was cut at the lowest position that any gateway named. The browser showed whichever answer came last.

**Fix.** Such a page counts as that gateway's failure. The browser drops any answer but the last query's.

**Test.** `TestOneAnswerHidesNoOthersResults`. The browser's part has no test in the tree.

**Cost.** None.
