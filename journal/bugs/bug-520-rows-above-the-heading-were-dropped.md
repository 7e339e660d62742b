# 520: `pay` dropped rows above the heading

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**Found by** a model that tested the fixes to the connectors.

**How it showed.** A payroll with semicolons was sorted by name, together with its heading. `pay` said that 2 of 2 rows were posted, and exited with 0. Three of the five were not paid.

**Cause.** A line above the heading was split at its own first separator. So `Adams, Jo;1;0:7;1:1;100` had two cells, and passed for a title.

**Fix.** Once the heading is found, the lines above it are split again by its separator.

**Test.** `TestNoRowAboveTheHeadingPassesForATitle` failed before the fix.

**Cost.** A title with three cells by the heading's separator is refused.
