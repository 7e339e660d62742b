# 125: a committee that needs a thawed validator waits past the bound (open)

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it shows.** A model that tested under stress wrote a script for [H12](bug-h12-slow-after-a-long-freeze.md). A member misses 100 s of 40,000 accepted holds a second, and thaws as another dies. The bound is 8 s.

**Cause.** It must execute eight million entries before it votes. That alone took 8.3 s of its one thread, and grows with the freeze.

| Tried, once each, on a busy machine | A transfer waited |
|---|---|
| Nothing | 12.3 and 13.2 s |
| No pause between replayed blocks | 16.1 s |
| Asking for the next blocks while two answers wait | 20.2 s |

The machine's other load rose between those runs, so they show no gain, and do not show a loss. Neither change was kept.

**Why it is open.** No pace makes a replay of any length fit a fixed bound. The committee must get another member, or its lane another committee. Both are rules of the log.
The validators of a region that was cut off are late for the same reason, by reading. That case was not run again.

**Tests.** The script `test/known/scripts/stress/known-125-thawed-validator-is-needed.py` and the region's case of `TestFaultTable` are expected to fail.
