# An audit keeps its keys in sorted runs

Date: 2027-01-08. Commit: f206fab. Status: current.

**Problem.** Each check of repeated keys read all earlier keys again, at 1 µs a key for each billion before it. By calculation, a follower
at 50,000 entries a second fell behind on day 37. The check must stay exact for keys of any age and form.

| Option | Cost of a key | Drawback |
|---|---|---|
| Compare dated keys only within their period | Constant | Does nothing for random keys |
| One hash table on disk | A random read and a random write | 200 MB/s of writes at 50,000 a second, even for dated keys |
| Pebble | A seek in each level, and its compactions | An estimated several µs, where 10 million entries a second on 32 cores leave 3 µs for everything |
| **Sorted runs, searched a batch at a time** | A copy each time the log grows fourfold, and a filter in each run | Logarithmic, not constant |

Only the last was built. A run is a B-tree in the keys' own order, with a Bloom filter for each leaf. Dated and counted keys touch
only the ends of old runs. Random keys touch filters all over them: 2 bytes for each old key in a check, and never more than one path in each run for a new key.
The 64 shards merge at different sizes, so the largest merge takes a 64th of the keys. Large merges run in the background, or 63 shards would wait for one.

    go test ./internal/service/audit -run '^$' -bench KeyLog -benchtime 1x

This is the processor's time for a key, in ns, in checks of 1.5 million. There are two runs, before and after merges went to the background, on three cores of a busy AMD EPYC, with the files in the page cache.

| Keys so far, millions | 0 to 3 | to 12 | to 48 | to 192 |
|---|---|---|---|---|
| Dated | 416, 243 | 451, 373 | 480, 426 | 546, 563 |
| Random | 316, 415 | 528, 561 | 677, 684 | 847, 822 |

**What it misses.** The aim was a cost that does not grow at all. Dated keys gain 45 to 110 ns for each fourfold growth, which by calculation gives 1 to 1.5 µs after ten years.
Random keys gain more, and once their filters outgrow memory each costs a read of the disk in every large run. Nothing beyond 192 million keys was run.

Progress is now of version 2. The 256 unsorted files of earlier versions are sorted into runs when the folder is opened, and deleted after the next save.
