# The audit: speed, repeated keys, and where a log ends

Date: 2027-01-04. Commit: 21ed36f. Status: current.

All figures are from one 32-core AMD EPYC machine that was busy with other work (load average 27 to 48).

## Speed

The goal is a million transfers a second, five times the peak.

    go test ./internal/service/audit -run '^$' -bench BenchmarkAudit -benchtime 3x -cpu 6

It audits an exported log of 10 million transfers among 150 million accounts, sealed by 32 × 30 validators with real
signatures. The time includes genesis, one checkpoint, the check of keys and the sum of balances. It reads a file, not a
validator, and writes no exports.

| Version | Transfers/s |
|---|---|
| First (one run) | 848,000 |
| Payers' balances checked in a loop of their own | 1,240,000 |
| Proofs of possession on all cores | 1,440,000 |

I expected signatures to be the limit. They run ahead on other cores, and took 6 s of CPU in the first run. The limit was my
own line that looked at each payer's balance while decoding the entry: 5.1 s, more than the 3.8 s of execution, because each
cache miss waited for the one before. Hashing and bookkeeping have since [left the goroutine that executes](audit-on-all-cores.md).

## Repeated keys

The check must be exact, and a day at peak has 17 billion keys, so they are on disk. They were first dealt to 256 unsorted files, which each
check read again. [Sorted runs](audit-keys-in-sorted-runs.md) have replaced those.

A check runs every 30 s, or less often if that would take over a fifth of the time, and always before progress is saved or a
result is given. When another fault stops the audit, the keys are checked too. A repeat [no longer stops it](current-gateways.md#audits).

## Where a log ends

Validators differ in their seals, and in how many empty blocks they have after the last entry. So the raw log leaves seals to a
second file, and ends with the block that holds the last position. Cutting it inside that block would have made it exact, but
impossible to verify, since a seal covers a whole block. The log's hash is that block's header with the position, rather than a
hash of the file: it is exact inside a block, it needs no second pass, and a receipt is enough to compute it.

## Resuming

A validator's checkpoint would have served, but comes only every few epochs, and needs the blocks of its scan kept beside it.
An auditor may stop the world and trusts its own disk, so it writes a plain snapshot at any height (`chain.Snapshot`).

## What went wrong

- The connection pool tells of an outage once. The first fetcher waited out its whole timeout at each later visit to a dead
  validator, and doubled it; a test with dead validators was still running after 80 s. It now remembers who is down.
- A second reader, written from `docs/reference/formats.md`, found that a receipt for an issue left out account `0:0`, as a zero value.
- Changing every leaf of a receipt found that an empty Merkle path had two spellings, `null` and `[]`. It is now left out.
