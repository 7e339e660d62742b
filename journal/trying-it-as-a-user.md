# Trying it as a user

Date: 2027-01-08. Commit: 6ce17e4. Status: history.

A model that had written none of the code tried the guides on real processes, mostly with four validators, and with inputs of its own.

## Safe by default

**Failed, and mended.**

- Two stray quotes in a CSV, such as ditto marks, made the rows between them one cell. `pay` left those out, and exited with 0.
- TypeScript sent `NaN` and invalid dates as null. A partial acceptance then paid in full, and a hold at once.
- An empty `--tls-client-ca`, `--access-log`, `--anchor` or `--to` counted as not given.
- An authority that was commented out at the end of its file stayed trusted.

**Not mended.** An unusable file of authorities keeps the last ones, unlike a token file. A kill can cut the access log's last line.
With a recent genesis and no anchor, `verify` takes a receipt that a grown fleet's founders have forged.

**Held.** Anchors and the trust period; a contradicted log; false returns; undeclared accounts; killed and restored exports; text in PostgreSQL and CSV; private receipts, memos and `TxId`s;
tokens; the console and finished periods in a stall; payers' turns; proxies, DNS, secrets, certificates and alerts. Of 1,512 elements drawn from five ISO 20022 schemas, each was carried or refused,
but for messages' own identifiers and totals, settlement dates and times, and a pain.001's UETR, which becomes a note.

**Not tried.** A stolen memo key against the raw log, expiry in the Go and TypeScript verifiers, an unreadable file at a start, a browser and a spreadsheet program.

## A processor's day

**Held.** Five forwarding gateways were killed, paused, wiped and restored for 90 s, while copies of each request raced. Results, net positions, statements, warnings, searches, webhooks
and access logs agreed with an audit. Routing, inquiries, recalls, partial acceptance, mutual TLS, the outbox, the Go example and a fleet restored from backups worked. A million rows took 8.7 s, in one run on three cores.

**Failed.** Only as above. **Not tried.** Kubernetes, and the split of the gateway's code.

## Upgrades

**Held.** A ledger of the real c7b185c was killed under load, opened, switched, re-keyed and wiped at its gateways. Every old request kept its first answer, and the audit resumed.
A rolling upgrade from a build that knew only protocol 3, with one kill, lost none of 98,100 transfers, and none waited over 0.62 s. Older programs stopped, and changed no file.
A receipt showed one entry, and could leave out known amendments. An operator joined, and one with no validator could not approve.

**Failed.** An idle `dev` should grow by under 1 GB a day. With coded history, nine minutes gave 1.8 GB a day: 1.0 of shares, 0.7 of whole blocks, which go after a day, and 0.1 at gateways.
An idle block's share is larger than the [packed block](idle-log.md).

**Not tried.** A crash at every write of the switch, pruned folders of c7b185c, a block that exists only as votes, and the tuning of pacing.

## From a fresh clone, on two cores

At abfda84, `go test ./...` passed in 13 min 26 s with an empty build cache, on a busy machine. Its slowest package took 240 s.
At f4d771b, a payment and its receipt worked from `go run`, the unpacked Debian package, `go install`, the packed TypeScript package and the Go example.

One new fleet of four was not ready within 60 s, with one validator unreachable or catching up. Its log was not kept, so the cause is unknown.
Other tests were taking ports meanwhile. The next 148 starts, some with a late validator, each took under 6 s.
