# 490: a test took a header's identifier for a return's

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**Found by** CI, after two runs of the same code had passed. `identifiers as they were` found no UETR in a return.

**Cause.** The test's helper took the first message that *contained* `R-165`. Each header has `TIDEWATER-` and its position, and some thirty parts share one log. So another part's payment at position 165 matched.
The failed run's messages were not kept, so this was read from the code; its log had reached position 354. `R-1`, `R-110` and bare positions could match in the same way. The product was right.

**Fix.** The helper matches only an element's whole name or value, which is stricter.

**Cost.** None.
