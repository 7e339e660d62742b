# H12: thawed validators were slow to give their committee its quorum (partly open)

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** On real processes at 3 × 4, with no stand-ins, two members of one committee were frozen for 80 s. After the thaw, its transfers waited 5.4, about 11, and 14.8 s in three runs, against 6.6 s allowed.
At 0305e46 one run took 6.7 s.

**Cause.** There are two. A thawed validator's first requests for blocks are often lost. It is late, which stretches its timers eightfold, and it doubled them on top of that: 2 s, then 4, then 8. And it replays
about 300 blocks a second, while a log with overdue bundles makes 20 a second.

**Fix.** It asks again within 2 s, which is the most that it waits when it is not late.

**Still open.** With that, a long freeze can still pass the bound: the replay alone takes over 5 s in that case. Checking only the last seal of each answer would shorten it, and was not tried.

**Test.** `TestAThawedValidatorSoonAsksAgainForBlocks`, which took 23 s before and takes 10 s now. Its part "within the bound" is expected to fail.

**Cost.** On a very slow link it may ask for the same blocks more often.
