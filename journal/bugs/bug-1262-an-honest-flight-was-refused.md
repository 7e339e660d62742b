# 1262: voters refused an honest leader's longer flight

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** two of the simulator's 4,000 seeds. No release had it.

**How it showed.** With a window of four rounds, after a stall, every honest leader's header was refused for its flight, until one saw a queue and chose a shorter one. A payment waited 9.5 s.

**Cause.** `Admit` cut its upper bound down to the window less two rounds, or to the voter's flight without the stretched span. The leader's stretched flight was above both.

**Fix.** That bound is never below the flight of the widest span. It costs nothing.

**Test.** `TestNoAdmittedPaceKeepsAnHonestLeaderFromTheNextHeader` now draws a strain for each header too, and fails without the fix.
