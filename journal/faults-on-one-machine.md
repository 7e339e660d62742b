# The table of faults on one machine

Date: 2027-01-09. Commit: b5d2cc2. Status: current.

**Problem.** `scripts/faults.sh` had no cut region and no overload, each row began while the last one's victims were still catching up, and on one machine all validators shared all cores.

**A cut.** On loopback a packet does not say which validator sent it. `test/check` goes by the group of the process that dialled, which would have been a second rule beside the fleet's.
So each stand-in machine is a network namespace with an address, and runs the script as a real one does. They are routed and not bridged, since the kernel's table of neighbours is shared and holds about a thousand.
The same rule of `nft` then serves both, and each machine's traffic is its own. The kernel that this was written on has no `netem`, so regions have no delay between them.

**Stragglers.** A fresh network for each row would be clean, but machines cannot tell when the last audit has ended, and founding the fleet takes minutes. Waiting until all vote needs them to agree on a time.
So each fault has a fixed rest, and the table says how many voted at its end.

**Overload.** The load is open, so five times too much for 21 s would leave a backlog of 84 s, and every later row would measure that. Rows of an overload are therefore dropped if their client refuses them.
They count as an endless wait, so a quiet processor that is refused still shows.

**Bytes.** The table counts all messages, and not only those with bundles, so that no new kind of message can hide. Four validators had 1.19 at 200,000 a second: 0.93 in proposals and 0.25 from writers.
