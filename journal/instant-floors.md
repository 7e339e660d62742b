# What an instant payment must cost, and why it keeps four entries

Date: 2027-01-10. Commit: 537f0ad. Status: current.

**Problem.** [The last work](instant-rate.md) left `bench --via iso20022` believing some false statuses, and missed four targets: 84,000 payments a second with a p99 under 1 s, 140 µs of both gateways' CPU with 100 in a message,
400 µs with one, and 70 µs for one JSON transfer. A payment also logs four entries, where two were wanted.

## Every answer is checked

A pacs.002 has no proof, so only the log can show a false one. Of 18 lies that a proxy told, nine passed without `--audit`. An audit also read nothing of what a payee was told.
Now every such run ends with an audit, which also compares each delivery and the status of each acceptance. All 18 are found. `TestAnAuditFindsWhatAPayeeWasFalselyTold` has the payee's cases.

Comparing the payer's statuses with the payee's was the other option. It needs no log, but the two may be on different load hosts, and a lie told to both would pass. The audit comes after the waits are measured.

## Where it stands

These are three runs each of `scripts/instant.sh` on an idle 32-core AMD EPYC, old and new in turn. No answer was wrong or missing, and the new program's were audited.

| Offered a second | Before | Now | Both gateways' CPU, before | Now |
|---|---|---|---|---|
| 84,000, for 20 s | 66,600 to 72,000 settled; p99 6.1 to 8.8 s | **All settled; p99 686, 816, 974 ms** | 276 to 312 µs | 201 to 212 µs |
| The same for 14 s, with 32 threads for each gateway | | 75,000 to 84,000 settled; p99 2.3 to 3.6 s | | 226 to 273 µs |
| 30,000, for 8 s | p99 314 to 352 ms | p99 296 to 345 ms | 195 to 210 µs | 181 to 199 µs |
| 8,000, one in a message, for 6 s | p99 713 to 946 ms | p99 561 to 617 ms | 1,171 to 1,248 µs | 958 to 1,010 µs |

**The rate is met, narrowly, and the three targets for CPU are missed.** One JSON transfer still takes 120 to 125 µs on a busy machine.
The second row shows that the rate needs the change to `dev`, which now gives each of two gateways 14 threads. With 32 each, they and the load have far more threads than the machine has cores.
Gateways on machines of their own should need no such setting, but that was not measured. Nor was any run of over 20 s.

## The floor

This is a profile of both gateways with 100 in a message, after the changes below. No other function has over 2% by itself.

| Part | Share |
|---|---|
| `encoding/xml`, for a pacs.008 and a pacs.002 | 15% |
| Building, checking and digesting those trees | 17% |
| Decrypting and decoding memos, and writing a pacs.008 and two reports | 21% |
| The writer's goroutine, of which a third is seals at this low rate | 12% |
| Marking and sweeping garbage in the background | 9% |
| History, encryption, connections and the rest | 26% |

With warm caches and hardly any collection, all of package `iso20022` takes 50 µs for a payment, of which 15 are the parser's. In a gateway on a full machine it takes twice that, since a payment allocates about 42 KB.
The writer takes about 15 µs more, in a dozen steps, which is 60% of each writer's goroutine at the target. So with this parser and a tree for each message the floor is about 100 µs, and 140 is not far above it.

One payment in a message needs two requests of its own and part of a third. `net/http` and its system calls were 57% of a JSON transfer's 110 µs. So that alone nearly spends the 70 µs, and over a quarter of the 400.

## What each change gained

The machine was too busy for runs in turn, which differed by a quarter. So the two programs ran at the same time on the same three cores, two or three times, and only the ratios count.

| Change | Gain in the gateways' CPU | Kept |
|---|---|---|
| An element of 64 bytes in place of 104, members found by a table, kept HMACs, fewer contexts and buffers | 7, 9 and 9% with 100 in a message; 7 and 14% with one | Yes |
| The smaller element, the members' index and a cheaper sort, by themselves | 15% of `BenchmarkPayee` and a fifth of its garbage; none of `BenchmarkPayer` | Yes |
| No timer for a body that has room | 1 to 7% of a JSON transfer, which is within the noise | Yes |
| A map for the schema's members | It took longer than the search | No |
| Collecting once a second, and not three times | None | No |
| Profile-guided optimisation | None, for a build of three CPU minutes | No |
| [A reader that trusts its input](instant-floors.patch), as the bound on any parser of our own | 11 and 14% | No |
| Two entries, by sending an `InstrId` in place of the `TxId` | 2 and 4% | No |

The parser is the largest gain that is left. It stays the standard library's, since every caller's bytes meet it first, and a message that an earlier release took must still be read alike.
Package `iso20022` was again compared with its former self, on 21,000 mutated messages, and no key, memo, fault or delivered byte differed.

## The logged form stays

`bench`'s payment takes 397 bytes: 19 for its mark, 19 for its `TxId`'s claim, 337 for the hold and 22 for the acceptance. The hold's memo is 284 of those, and 154 of that is text which the entry lacks.
The memo repeats the accounts and the reference, but without them it would be padded to the same length. A payment with only a UETR has two entries already.

| Way to two entries | Saves | Why not |
|---|---|---|
| The hold carries both further keys | About 4 bytes | It is a new form of entry, which execution, receipts, every index, audits, both judges and the TypeScript verifier must read for ever |
| No mark | 19 bytes and one entry | After a memo key is lost without escrow, a copy with the same `TxId` and another UETR would be paid again |
| No claim | 38 bytes | That copy would always be paid again |
| Each writer derives the keys from the hold | 38 bytes | The keys that are taken would no longer be in the log. An audit could not show that one was taken twice, and a writer without the former memo key could not find them |

Each either weakens the rule of one verdict for an identifier, or changes how every reader finds a key. Neither could be made safe and tested across the switch in the time that protocol 6 had left, and the gain is at most 4% of the CPU and a tenth of the bytes.
So protocol 6 has no rule for this, and **the target of two entries is missed.** A later protocol could still add one.

## A copy with only a UETR, after a lost key

`TestIdentifiersOutliveAKeyThatIsLostWithEveryFolder` failed once during this work. It sends its copies in a map's order, and only a message with a derived key fetched lost taggers.
So a payment with only a UETR got `PDNG` if it came first, with the false advice that sending it again would not help. A gateway now fetches them whenever it cannot read a copy's memo, and the test sends that copy first. Without the change that failed in three of four runs.
