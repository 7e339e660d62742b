# 1522: after a busy minute, a learning gateway is slow to take fresh keys (open)

Date: 2027-01-10. Commit: 3b286218. Status: current.

**Found by** two models that checked the promises on real processes. The guide says that such keys are taken after a few seconds.

**How it shows.** After 6 million entries within a minute, a gateway on an empty folder took a fresh key in 4.5 s, and had learnt the whole log by then. Once those entries were 66 s old, it took 2.4 s.
A probe that pauses the gateway, as a slow machine would, measured 12 and 14 s. No answer was wrong.

**Cause.** The deputy takes keys of up to a minute's age, so it must read that minute first.

**Why it is open.** No fix was tried. A shorter horizon would leave more retries to wait for the whole log.

**Test.** None: it is a speed, which depends on the machine.

**Cost.** None, since nothing has changed.
