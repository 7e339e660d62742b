# 123: a leader of the seal can leave out three committees (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

[A seed of the simulator](seeds-that-passed-by-luck.md) showed it. One committee's lost batches count only so often against that leader, since they may be the committee's fault.
Counting them all [was tried, and failed](bug-124-what-liars-do-to-leaders.md). No test shows it now.
