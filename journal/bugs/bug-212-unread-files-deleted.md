# 212: a gateway deleted files that it could not read

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** A gateway had stopped over a second log. One start with read errors emptied its folder, and it then gave 404 for a paid key.

**Cause.** A failed read counted as damage.

**Fix.** At a start, a failed read deletes nothing. It ends the start with code 1, unless other files reach as far. A running gateway reads those blocks from the log again, and keeps the file.

**Test.** `TestNoFailedReadCostsAPart` fails each read in turn.

**Cost.** A bad sector that a start meets needs the operator to move that file aside.
