# 888: 960 validators were slow to return from a blackout (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested 960 validators killed them all for 5 s, on a log of 53 million transfers with no checkpoint yet. The first receipts came 32 s after the restart, against a target of 12.
Waits reached 52 s, where 46 s are promised at the very worst, and the backlog had not gone after 50 s. That was [one run](../../results/fleet/README.md#the-highest-rate-overload-and-a-blackout), just after an overload in which about seventy validators had fallen behind.

**Cause.** It is not known. The run had no trace, so the 32 s cannot be divided among loading, connecting, catching up and the first seals. It did not repeat on 240 validators:
with 15 million accounts and 100,000 transfers a second, the first receipts came 7 to 13 s after a real loss of power.

**Status: open.** Repeat it with `scripts/record.py`, and time each of those stages before changing anything. Four validators that load 150 million accounts on two cores are the first suspect.

**Test.** None shows it yet. The simulator's validators load their disks in no time, and without a cause there is nothing smaller to aim at. A test that was made slow by hand would show only its own delay.
