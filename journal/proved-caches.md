# A gateway's folder, proved against the log

Date: 2027-01-04. Commit: 830364d. Status: current.

**The problem.** A gateway that was restored from a copy of its running folder dropped events and gave false statements, with
status 200 and while it called itself ready. Its history was a Pebble database with a record that said how far it reached, and it
believed that record. Separately, one flipped bit in a Bloom filter of the index of keys made a gateway hang, because every
lookup met the error and searched for the bit again. Both stores assumed that a folder is one that Pebble left behind. A backup
is often not.

To see how wide the class was, we wrote the test first. `TestHundredsOfDamagedFolders` copies the folders of two standbys under
load, after crashes and after clean stops, and restores the standbys from each other's copies so that their lives diverge. Each
seed then mixes up to three copies, damages up to four files, and starts a real gateway, which is never restarted. A third of the
seeds damage it again while it runs. Every event, every statement and a retry of every key is compared with the audit.

| 300 folders | Wrong events or statements | Did not come up | Right |
|---|---|---|---|
| Pebble (cd08507, waiting 15 s for a start) | 7 | 6 | 287 |
| A chain of files | 0 | 0 | 300 |

In the second run the gateway refused 190 files at its start, and met damage 164 times in the history and 79 times in the index.
The command is `go test -tags long ./internal/service/gateway -run Hundreds -v`. The log is short (5,202 events), and files are
made small to match. The hang needs a large filter, so this test did not reproduce it.

## The options

The hard part is the index. Its usual answer is "absent", and a lost table looks exactly like that.

| Option | Why not |
|---|---|
| Keep Pebble, and link each record to the one before | It would do for events. It cannot show that a key is absent |
| Keep Pebble, with a sum of all records' hashes that is checked at every start | Simple, but a start reads everything: about 400 GB for a day of the largest processor's keys |
| Keep Pebble, and hash its files | Compaction changes them in the background, and two lives of one database give different files the same name |
| Files that never change, listed in a manifest | The manifest is one more file that a backup can tear, and a copy made while running names files that it lacks |
| **Files that never change, and name their own two headers** | Chosen |

Only the last was built; the others were ruled out by argument. We prefer a library to code of our own, but found none that proves
absence from a folder it does not trust. The price is a small merge tree in `client/diskindex`.

A file covers the blocks between two sealed headers, so its contents follow from the log, whoever wrote it and when. Opening a
folder is finding the longest chain of files. A page's checksum depends on the file's random name and the page's number, so a
page from elsewhere is damage too. The client then proves the chain's last header against the log. There is nothing to repair:
damage only shortens the chain.

Two things turned up on the way:

- The stream of events was served before the stored header had been compared with the log. A folder from another log with the
  same genesis would have been believed for a moment. The history now answers nothing until a block has followed on from it.
- A gateway exited when it met damage, and relied on being restarted. The client's feed can now be rewound, so it mends itself.

## What it costs

One machine of 32 cores that was busy with other work (load average 23 to 63). Two runs each, alternating, except where one is shown.

| | Pebble | A chain of files |
|---|---|---|
| Look up and add a key, 10 million keys | 3.2 and 4.8 µs | 1.3 and 1.2 µs |
| The same, 150 million keys | not run | 1.5 µs, in 0.8 GB of memory, writing 360 bytes a key |
| Events stored a second | 830,000 and 812,000 | 1,308,000 and 1,497,000 before compression; 1,392,000 with it |
| Bytes kept for an event | 44 | 87 before compression; **59** with it |
| p99 through one gateway at 100,000/s for 30 s | 254 and 216 ms | 199 and 194 ms, before compression |

    go test ./client/diskindex -run - -bench . -benchtime 10000000x
    go test ./internal/service/gateway/history -run - -bench . -benchtime 300x
    tidewater bench --via http --processors 1 --committees 1 --committee-size 4 --accounts 1000000 --rate 100000 --duration 30s --burst 1

We had forgotten that Pebble compresses, and the first version doubled the history's size. It is still a third larger.

**Limits.** Damage costs everything after the damaged file, although later files may be sound. While the history is read again,
transfers wait as they do at any start, so a processor that cannot wait needs a standby. A damaged page that nobody reads is not
found. The largest merge needs as much free disk as the index takes. Nothing was measured with an index larger than the page cache.

## Old receipts

With retention on, only the archives have an old block, and nothing sealed says which validators those are. The client asked 32
validators at random, and so missed two archives among 60 about a third of the time. It now goes through the whole fleet
without repeats, asks up to 16 at once, and remembers who had what others lacked.
