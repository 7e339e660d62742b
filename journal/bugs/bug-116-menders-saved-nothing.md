# 116: menders saved nothing on crowded machines

Date: 2027-01-10. Commit: da21acf9. Status: current.

*The wrong guess below [was right](bug-116-one-slow-mender-made-all-slow.md).*

**Found by** a model that read the counters of 240 real validators, of which 60 were wiped and 72 lied. The fleet received 4.8 to 5.9 shards for each that it repaired, where [the menders' own entry](../menders.md) has 2.3.

**Cause.** That entry's keepers had free processors, and all began within 4 s. Real ones begin minutes apart, and drift apart by their machines' speeds.

- A mender kept four volumes for a minute. It had forgotten a volume when the next asker came, and fetched it all again.
- A validator that had finished its own repair became a mender, ahead of the one that had the volume decoded.
- Known liars were asked again for each shard that no honest twin had. A liar that was asked as a mender fetched the whole volume before it lied.

**Fix.** A mender keeps 80 MiB of volumes, which is 16 among 240, for five minutes. It declines for as long after its own repair. One whose last shard was false is asked only once a gathering has failed without it.

`BenchmarkCrowdedRepair240` charges for slices and answers as a crowded machine does. The figures are shards received by the whole fleet for each lost one, with 1,900 volumes and one seed. Real keepers had about 0.025 of a thread.

| Liars | Repairs begin within | A keeper's part of a thread | Before | Menders keep more | And liars come last |
|---|---|---|---|---|---|
| False | 2 min | 0.025 | 4.28 | 2.30 | 1.75 |
| False | 4 s | 0.025 | 3.63 | 2.31 | 1.78 |
| False | 2 min | 0.12 | 3.77 | 2.30 | 1.78 |
| Silent | 2 min | 0.025 | 3.90 | 2.02 | 2.02 |
| Silent | 4 s | 0.12 | 2.84 | 1.71 | 1.71 |

The repairs took as long as before, since the budget bounds them. **The simulation comes to 4.3, and not to the real five,** and it has 0.25 requests to menders for each lost shard, where the real fleet had 0.37 to 0.55.
So real menders were slower still, or declined more. The fix has not been measured on real processes.

**Wrong guess.** Menders that take over 4 s were to be the main cause, and longer patience the cure. In the simulation they explain only the 0.5 between the first and third rows, and nothing once menders keep their volumes.

**Cost.** A mender holds its 80 MiB for five minutes in place of one, and a small fleet's now fills them too. With ten times the volumes, a mender still forgets them before late askers come.

**Tests.** `TestMendersSaveMuchOnCrowdedMachines` fails without the fix, where liars give false shards. `TestThoseWhoHaveMisledAreAskedBeforeARepairFails` guards the last resort.
