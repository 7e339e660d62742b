# L6a: forged sums hid the rows that a leader lacked

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Lying aggregators passed nothing on, and forged their rows' reports, but only so many that the leader stayed short of a quorum. At 16 × 16 an honest leader lost
its turn. At 32 × 30 three blocks took 4 s in place of 1.8 s.
Who found it was not recorded.

**Cause.** A leader checked no sum until it had a quorum, and went after only the rows that it had not heard. So it found the missing rows one or two at a time.

**Fix.** It checks the sums that it has each time that it goes after votes.

**Test.** `TestForgedSumsCannotHideTheRowsThatALeaderLacks`.

**Cost.** One check of a signature for each such try, and none while votes come in time.

**Tried by another.** The change was read for a sum below a quorum that could later pass for one, and none was found. 60 new seeds of `aggregators` passed.
