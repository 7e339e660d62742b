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
