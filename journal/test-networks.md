# Running 4 to 960 validators as processes

Date: 2027-01-04. Commit: 990bebe. Status: current.

*The rule for the length of a round has changed with [waves](waves.md): see `paceFor` in `devnet/shape.go`.*

**The problem.** `tidewater dev` must resume a ledger after everything was killed, several test packages run
networks at once, and the same code must start 960 processes on one machine, or four on each of 240.

## Ports

Validators' addresses are in genesis, so a port must stay free while its process is down.

| Option | Outcome |
|---|---|
| Ask the system for port 0 | Gives a port from the range of outgoing connections. Any dial may take it while the validator is down |
| A loopback address of its own for each network | No collisions, but only Linux routes all of 127/8 by default |
| Probe for free ports below that range | Two networks can choose the same ones while one of them is stopped |
| The same, with a claim that lasts as long as the network's folder | Chosen: a symbolic link for each block of 32 ports |

## Processes that are left over

Files of PIDs go stale, and miss a validator that someone restarted by hand. Processes are instead found by their
arguments, which name files in the network's folder. `dev` stops any that it finds before it resumes; adopting
them would have left it with processes that it cannot wait for. On Linux its own children die with it. The same
search is all that `tidewater host` needs to stop, kill and wipe background validators, with no daemon.

## Ready

Waiting for every validator would hang on one damaged disk. Waiting for a bare quorum would hand tests a network
that cannot bear their first fault. `dev` waits for all, or for a quorum and ten further seals.

## The length of a round

Validators that share a machine spend most of their time on signatures, whatever the load. Taking that as 8 ms a
round, and 0.7 ms more for each committee, `dev` slows rounds until they would fill half of the cores: 4 × 7 gets
300 ms on two cores, and 32 × 30 gets 1.8 s on 32.

That estimate is low. `tidewater bench --rate 5000 --duration 5s --cost` on 4 × 7 gave 0.113 core a validator at
200 ms: 23 ms a round, not 11. The machine was busy, and some of that is load.

## At full size

`tidewater dev --committees 32 --committee-size 30 --processors 60 --accounts 1000000`, on 32 cores that other work
kept at a load average of 30, was ready in 51 s. Founding took 3 s. The machine then had 10,283 threads and 36 GB
in use. Children get `GOMAXPROCS=2` there, since PIDs are limited to 32,768 and each thread takes one. Ten rounds
of the wait, 18 s, were the validators' own: each waited for the fleet to move before it trusted its journal.

For many machines, every host derives the network from a seed, in place of one that makes the keys and copies
them out. For 960 validators, `tidewater host found` took 0.46 s on two cores.
