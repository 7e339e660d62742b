# Filters of keys take memory by the rate, and not by the keys

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**The problem.** The index of keys kept two bytes of Bloom filter for each random key in memory, up to 1 GiB. So a gateway without a horizon grew for days, beyond its 400 MB, and [the hour's soak failed](bugs/bug-127-the-cache-of-shards.md).

| Way | Why not |
|---|---|
| Map the filters into memory | They would still be resident, only outside the heap. And a page would be believed without its checksum, or else checked at each touch, which is most of a read's cost |
| A fixed room of 2 MiB | At 100,000 keys a second, every key would cost several reads from the first minute on |
| A fixed room of 32 MiB | A gateway with 1,000 keys a second would grow for hours, to save a hundredth of a core |
| **512 bytes for each look-up in a second, from 512 KiB to 32 MiB** | Chosen. The newest tables get it, since they are the smallest. A key costs one page of each other table's filter, from the system's cache |

Only the last was built. No file has changed.

These are CPU times from `BenchmarkAges` with random keys, in two runs each on a busy machine, with the files in memory. Its rate gives the largest room.

| Keys | A new key before, µs | Now | A look-up before, µs | Now |
|---|---|---|---|---|
| 3 million | 1.9, 1.8 | 1.7, 1.9 | 4.4, 3.9 | 3.9, 3.9 |
| 30 million | 2.8, 3.2 | 3.3, 3.6 | 5.2, 5.6 | 5.4, 6.5 |
| 100 million, once | 3.7 | 5.4 | 4.9 | 7.5 |

The second run of the new code also saved a quarter sooner, [for the gateway's memory](a-gateway-in-400-mb.md).

**The cost** falls on a busy gateway with over 16 million random keys, and grows with the logarithm of their number. The system must be able to cache the filters, or each of those reads goes to the disk. Before, that was so beyond 500 million keys.
No run had files beyond memory.

The history's sieves of keys were already bounded, at 16 MiB in all. But making one gathered up to 32 MiB of keys first. It is now sized from the first 4,096, which are hashes in order.
