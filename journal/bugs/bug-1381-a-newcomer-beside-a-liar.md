# 1381: a newcomer that sits out beside a liar stops its committee (open)

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** seed 880460 of the simulator's scenario `options`, one of 3,000.

**How it showed.** A bundle waited over 6 s, which is the bound for that network of one committee of four. No answer was wrong.

**Cause,** from the trace. An amendment seats a validator that started on an empty disk 0.2 s before. It has rejoined, so it casts no vote in its committee for a window of 48 rounds. Another member lies.
Two of four are then missing, and the slots of about 2 s are fenced. The liar's turn as leader comes on top of that. The referee counts only the liar as faulty. No drawn option is known to matter.

**Fix.** None was tried. Either the bound must allow a window for a member that sits out, or a validator that has never had a seat need not sit out. The first changes a promise, and the second a rule of agreement.

**Test.** The seed is listed as an expected failure.
