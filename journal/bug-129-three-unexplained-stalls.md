# 129: three stalls are unexplained (open)

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How they showed.** Each was seen once: [a new fleet](trying-it-as-a-user.md) that was not ready in 60 s, starved validators that changed views for 65 s, and [a soak](an-hour.md) that stalled for 20 s.

**What was tried.** Eighteen more fleets of four were started on busy cores, and each was ready within 6 s. A soak of 20 minutes had 50 faults on a busy machine, and its highest sample of the p99 was 7.8 s.
The starved validators were not tried again. No stall recurred, so there is no cause, fix or test.
