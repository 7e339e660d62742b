# Fetching 40 GB from peers that may lie or crawl

Date: 2027-01-04. Commit: cdee45d. Status: current.

**The problem.** A wiped validator needs 1.2 GB of balances before it can vote, and up to 39 GB of profiles and the whole log
after that. A third of its peers may be hostile, a quarter of the fleet may be doing the same, and it has under 2 GiB.

Lies are the easy part, since every piece has a sealed hash. The hard parts were choosing sources, and memory.

## Choosing sources

Each request goes to the peer that should answer it soonest, going by its past answers and by what it has in hand; another region
must be three times as quick. Fixed shares would give a crawler its share of the time. A timeout alone would not stop one that
answers just inside it.

The first version failed its own test, `TestBadSources`, in which the validator's whole region and half of the rest misbehave.

| Bad sources (simulated time, 41 chunks, 17 peers) | First version | Now |
|---|---|---|
| Lie, refuse, or send other blocks | 0.04 to 0.13 s | 0.04 to 0.13 s |
| Answer after 900 ms, just in time | 3.6 s | 3.6 s |
| Silent, or answer after 20 s | not done in 15 s | 3.1 s |

An untried peer at home always looked better than a good one abroad, so the last chunk visited the silent ones in turn, a timeout
each. With 240 in a region that would have been minutes. Now a task that has failed goes to a source that has just served, or
else to one at random, and to two at once when nothing else is waiting.

Peers keep two checkpoints. A refusal does not prove that one is gone, so a download is given up only once a sealed header names
a later one.

## Memory

The old state is dropped, and collected, before the next is allocated. We believed that this worked until the first run with
150 million accounts peaked at 1,944 MiB. The goroutine that asks for huge pages still held the state from genesis. It now starts
only once the validator is current, and the peak is 1,371 MiB, of which 1,144 are balances.

## Pace

[A later entry](catching-up-under-load.md) has the pace beside a busy log, and runs on real machines.

Old blocks are checked on the protocol's goroutine, so they are held to 128 a second or 32 MiB a second ([once 16](bugs/bug-t5-rate-of-backfill.md)), and profiles to
512 MiB a second. Both stop while the validator lags. At first they shared one budget, at 64 blocks a second, and 2.4 GB took
24 s, five times a plain copy: the profiles were waiting for 1,199 small blocks. The limit on blocks still decides when a
small state is complete, as the rows of 3.2 GB below show. These limits are guesses that the runs below did not contradict.

## Figures

One 32-core machine, busy with other work; single runs. Three sources and the target are real processes over TLS on loopback, and
the network is otherwise idle. The sources read from memory, and the target writes to a disk whose speed varied with its other
users. The plain copy sends the same files through one TLS connection to that disk. "Complete" includes the whole log.

    go test ./test/e2e -run '^$' -bench Restore -benchtime 1x -timeout 1h -sources /dev/shm -accounts N [-profiled P]

| State (those under 39.9 GB are scaled down) | Size | Voting | Profiles | Complete | Plain copy | Multiple | Peak memory |
|---|---|---|---|---|---|---|---|
| 150 million accounts, all with profiles (971ab1c) | 39.9 GB | 4.9 s | 157 s | 157 s | 122 s | 1.29 | 1,416 MiB |
| 18 million accounts, all with profiles | 4.8 GB | 2.3 s | 9.4 s | 11.0 s | 10.4 s | 1.05 | 270 MiB |
| 150 million; 3 of 60 processors with profiles | 3.2 GB | 5.3 s | 7.8 s | 25.0 s | 6.4 s | 3.9 | 1,371 MiB |
| 150 million accounts, all with profiles (0bcf522) | 39.9 GB | 8.7 s | 379 s | 379 s | 312 s | 1.22 | 1,434 MiB |
| 18 million accounts, all with profiles (0bcf522) | 4.8 GB | 4.6 s | 12.6 s | 13.3 s | 11.8 s | 1.13 | 252 MiB |
| 150 million; 3 of 60 processors with profiles (0bcf522) | 3.2 GB | 8.5 s | 10.9 s | 28.2 s | 7.7 s | 3.7 | 1,392 MiB |

The rows at 0bcf522 are every run made at that commit. By then a start presumed a busy log for its first few seconds, and voting
comes 2 to 4 s later. The full fetch took 2.4 times as long as before, but the plain copy took 2.6 times as long: both began fast and
then filled the disk at 60 to 200 MB/s, with the machine nearly idle. So we blame the machine and not the pacing, though we did not
run the old commit again to prove it. A slow disk flatters the multiple: at 512 MiB a second, 39.9 GB cannot take under about 75 s.

A quarter wiped at once, scaled down to 7 of 28 validators, 4 million accounts and 20,000 transfers a second (`tidewater dev
--accounts 4000000 --epoch 6s --checkpoint-epochs 2`, under `tidewater bench --rate 20000 --duration 60s --audit`): all voted again
within 3.0 s and had the whole log within 3.5 s. Over those 15 s, 99.3% of the offered rate was committed, and p99 rose from 274 ms
to 1.2 s. Every answer matched the audit. At full size it took more work: see [the wait](the-wait.md#a-quarter-of-the-fleet-wiped) and
[overload](overload.md). The scaled-down run was made before a start presumed a busy log.

## Pruning

| An archive shows that it holds a range by | Cost to the archive | Verdict |
|---|---|---|
| Saying so | None | Misses one that is wrong about its own disk |
| Hashing all of it with a nonce | 6.4 MB/s for each of up to 958 validators | Too much |
| Saying so, and producing two blocks chosen at random | Two blocks for each validator and checkpoint | Chosen |

Two samples catch gross loss, not a careful liar; against that, [more must answer than may be faulty](bugs/bug-d2-two-archives-were-all-the-history.md). A validator that itself prunes
claims nothing, so two cannot each rely on the other.
