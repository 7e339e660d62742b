# 129: three stalls are unexplained (open)

Date: 2027-01-09. Commit: c88b187. Status: current.

**How they showed.** Each was seen once: [a new fleet](../trying-it-as-a-user.md) that was not ready in 60 s, starved validators that changed views for 65 s, and [a soak](../an-hour.md) that stalled for 20 s.

**What was tried.** Eighteen more fleets of four were started on busy cores, and each was ready within 6 s. A soak of 20 minutes had 50 faults on a busy machine, and its highest sample of the p99 was 7.8 s.
The starved validators' scenario, `unarchived` with seed 8301, ran twice more on one core beside the simulator, once at a low priority. Neither run broke a promise, and the longest wait was 8.1 s.
No stall recurred, so there is no cause, fix or test.
