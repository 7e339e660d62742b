# Drawing every option

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The problem.** [A forwarder panicked](bugs/bug-850-a-forwarder-panicked.md) in an eighth of all failovers, since no sweep forwarded. The simulator also never had a horizon, pruning, an anchor or the waiver.
The independent check never had a webhook, a directory, TLS, pruning or a preset, and always had the waiver.

**In the simulator.**

| Option | Verdict |
|---|---|
| Draw in every scenario | Every listed seed and planted bug would play another run. Many plots also count on whole disks and undated keys |
| One scenario, `options`, that draws for each process and then plays one of the usual plots | Chosen. A seed takes 0.4 CPU-seconds. CI plays 60 fixed seeds, and 60 that follow from the protocol's source |

The referee allows `forgotten` and a skipped feed only beyond the horizon, a refusal only at the limit on pending entries, and pruning only of blocks that enough archives have held. After a blackout without clients, the waiver alone must resume the log.

**In the independent check,** each of the eight gateways and each validator draws for itself, so one run meets most options. The flood stays with the defaults, since its size was chosen for them.

**The lists.** Two tests named `TestEachOptionIsDrawnOrListedWithAReason` fail for a new option. One walks the configurations that simulated processes are started with. The other reads the program's help and its template of settings.

**What it found.** One seed of 3,000 in the simulator missed the bound on waits, through the open bug [562](bugs/bug-562-a-joiner-is-seated-while-it-abstains.md), and is listed. Two runs of the check had returns that stayed pending for ever. That came from 583bc685, and 0ede29ec had already mended it.
The rest were mistakes of the tests:

| What failed | Why |
|---|---|
| Backfill never ended in 3 seeds of 600 | The draw had a pace of 1 MiB/s, which allows one block in 4 s. No setting gives that, so the draw begins at 128 |
| No validator voted at the check's start | Without the waiver, the start after the founding waits for a gateway. That one start has `--waive-silent` |
| An undated key was `forgotten` | It was linked to an old one, as the manual allows. The judge now takes that, unless the key had been logged |
| A forgotten chain seemed to be of the future | The judge took any key with a 7 in the place of the version for a dated one. It now reads the variant too |
| A gateway with `--keep-undated` had forgotten no event after a lost folder | It must read the whole log, and gets one segment, which stays while no more events come. The manual says that it reads all, so that rule is not applied to it |
| A webhook gave closures and permits | The judge does not replay those, and had never followed the prober's stream. The prober gets no webhook |

**Not done.** The black-box check and the hour's load draw nothing. No sweep has restart orders. An access log is written, and not judged.
