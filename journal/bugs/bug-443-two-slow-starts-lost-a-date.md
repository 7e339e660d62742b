# 443: two starts on a slow clock lost an anchor's date

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A model that tested the fix of 423 found it. A gateway started twice with a clock before genesis. With the right clock and an empty folder, it then needed an anchor.

**Cause.** The second start moved the date of genesis over the true one, in `FILE.ahead`.

**Fix.** That file never goes back. If it is the later, both files keep their dates.

**Test.** `TestTwoStartsOnAClockBeforeGenesisLoseNoDate`, which failed without the fix.

**Cost.** After two fast clocks, of which the first was the faster, the anchor is not renewed until someone deletes `FILE.ahead`.
