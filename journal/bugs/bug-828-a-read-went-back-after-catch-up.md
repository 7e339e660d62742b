# 828: a balance was from before the position that `/v1/catch-up` had given

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls.

**How it showed.** In the last seconds of learning, a read that followed `/v1/catch-up` was of an earlier position.

**Cause.** The deputy answered that call, and only its results raised the floor of reads.

**Fix.** Every position leaves package `deputy` through one function, which raises the floor. `Present` also asks again if its client has begun to learn anew meanwhile, or if the deputy has been relieved.

**What else was considered.** The deputy's own progress as the floor needs no care in each call, but it falls if the deputy begins again.

**Test.** `TestNoReadIsOfAPositionBeforeOneThatADeputyHasGiven` draws its calls from a seed, and fails without the fix.

**Cost.** Such a read waits until the gateway's own client has that position.
