# An old gateway

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

**The problem.** Each segment of events had its own index, so a search for a new UETR, or for a quiet account's lines, opened every one: 28 µs a file, and thousands of files a day.
Tables of over 2^26 keys had no filter, and a start read all the other filters. A horizon bounded this, but turned ISO 20022 off. A new gateway took no payment until it had read the whole log.

## Events

| Option | Why not |
|---|---|
| Pebble, or another database with a manifest | Not tried again. It [could not be proved against the log](proved-caches.md) after a copy or a mixed restoration, and [took 7.2 µs a key](key-index.md) |
| A filter for each segment | Still linear, and it does nothing for an account that is in most segments |
| A merged list of the segments that each account is in | Small, but each line of an old page would cost two searches, and a young one only one |
| **One index of all postings, in files that never change and are merged** | Chosen. It is proved by ending at the segments' last header, and is made again from them without the log |

The same rebuilding opens an older folder, so there is no separate migration to be cut short. Hashes of keys went from 31 bits to 61: at 300 million holds, one new UETR in seven
would have met a stranger's. Chunks went from 8 KiB to 2, and a segment's directory is searched from a guess. Together those two took a page from 4.6 ms to 1.4; they were not timed apart.

## Keys

Each table records the least and greatest of its dates, and of its numbers. A new key of those forms is beyond every old table. The tip's note of early keys could have done
that with no change of format, but one key from the future would then spoil every later table, and not just its own.

Every table has a filter, which is read in pieces when first needed. A random key must cost either memory or a read for each table; no index avoids that. The bound on that memory rose to 1 GiB.

## Measured

[The guide](../docs/internals/benchmarks.md#an-old-gateway) has the two stores by themselves. Before, at 30 million, a new UETR took 899 µs, a page 4.8 ms, opening the history 750 ms, and opening the keys 100 to 290 ms.

These are whole gateways, of two processors among four, in CPU time: medians of five, or three for the restart. The machine was busy, and tests shared the cores at the larger size.

| Entries in the log | 3 million | 60 million |
|---|---|---|
| A dated transfer: payer; payee, µs | 5.2; 1.3 | 6.0; 1.5 |
| A transfer with a random key: payer, µs | 6.4 | **8.0** |
| An instant payment: payer; payee, µs | 145; 654 | 173; 763 |
| A lookup, µs; a page, ms | 236; 2.2 | 270; 2.3 |
| A restart until ready, s of wall time | 0.19, and 0.64 in another run | 0.25 |
| With an empty folder: the first dated transfer; ready, s of wall time | | 5.1; 72 |

Three changes came after that run. A restart depended on how many events it replayed, so a clean stop now saves the balances: opening went from about 1 s to 20 ms.
With varints, an event cost 22% more at 300 million than at 30; with the lengths in one byte it costs the same. And a run's upper nodes and recent UETRs are kept in memory.

**The aim of a fifth more at a hundred times the age is missed for random keys.** Each tenfold adds about 1 µs, in merges and filters, so 300 million would cost about 35% more, and dated ones about 15%.
A start still reads one page of each segment, which adds 7 ms for 300 million events. No run had files beyond memory.

## ISO 20022 under a horizon

| Option | Why not |
|---|---|
| Date the key by the message's header | A retry under a new header would be paid again once the first was forgotten |
| Require a date in the TxId | The UETR must be a version 4 UUID, and also names the payment. With a new TxId, an old UETR would be logged twice |
| **Never forget undated keys, nor where their holds began and ended** | Chosen. Banks change nothing. The folder grows by those keys, but not by events and memos |

It is an option of its own, since a plain horizon promises a start that needs no old blocks.

## A new gateway

The writer could learn backwards while it follows the present. That needs a second follower inside it, and an index with a hole. A second client with a horizon of a minute needs neither:
two writers with different horizons were already safe. Reads wait for the last position that this deputy has given out, and it is shown the folder's last header, so it too refuses a log that contradicts that.
