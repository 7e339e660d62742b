# A portable receipt for every transfer

Date: 2027-01-08. Commit: 18aeb17. Status: current.

**The problem.** The headline figures counted results that the library had verified. A receipt for a third party took a question to
a validator and two pairings, so a gateway got about 450 a second. The busiest processor needs 84,000.

**The choice.** The client keeps the updates whose own votes it has verified, and cuts receipts from them. It hashes a bundle only when one of its
receipts is wanted. While it catches up it checks only a run's last seal, so it keeps none of those updates
(`TestOnlyUpdatesWithCheckedVotesAreOfferedForReceipts`).

All figures are from three cores of a busy AMD EPYC, which also ran four validators and the load. Each is the range of three runs.

| A gateway, in requests of 1,000 | For a second of its CPU | Bytes each |
|---|---|---|
| New transfers, `receipts=each` | 53,000 to 64,000 | 5,100 |
| New transfers, `receipts=shared` | 152,000 to 171,000 | 240 |
| Retries after a restart, shared | 86,000 to 94,000 | 240 |
| A payee after a restart, shared | 84,000 to 85,000 | 240 |

A path in a tree of fanout 16 is half of a whole receipt. So the shared form gives a group of leaves one path, with only the nodes that do not follow from them.
It is verified by turning it back into whole receipts, which leaves one set of rules in each language. `tidewater verify` checked 16,000 in 0.8 s of CPU.

**Old blocks.** A client does not know which block has a position. A new message could ask for the update by position, in one question. We use two old ones:
the first receipt gives the height and confirms the header, by the rules on retired keys, and `GetUpdates` brings the rest. That works with validators of c7b185c, and
one who wants a single receipt fetches no update. It costs a validator three reads of a block, where one would do. Callers who want nearby positions wait for each other's question.
A processor with one entry in each block gains nothing.

**A result without its receipt is pending.** The other option was a committed result with a field missing, which every caller would have had to look for.

**TypeScript** remembers the certificates that have held under a roster. It verified 13 receipts a second. It now verifies 800 to 1,250 whole ones, and 9,900 to 14,200 shared.

**A gateway's core, without receipts.** The aim was twice c7b185c's rate, and it is missed. These runs alternated.

| Transfers for a second of CPU | One in a request | 1,000 in a request |
|---|---|---|
| c7b185c | 9,300, 10,200, 10,200 | 208,000, 211,000, 206,000 |
| Protocol 4, keeping updates | 9,500, 10,400, 11,300 | 189,000, 203,000, 197,000 |
| With results written by hand | 10,000, 11,900, 10,400 | 233,000, 278,000, 245,000 |
| With decoders and drafts used again, too | 10,700, 11,900, 11,300 | 269,000, 293,000, 227,000 |

The last step is within the noise. Of a single transfer's CPU, `net/http` and its system calls take 39%, and all our handlers with their framework 42%. Twice the rate
would need an HTTP server of our own, which was not tried. In a batch, the client's loop takes 31% and parsing 20%.

**What went wrong.** The common text of a bundle's receipts was first held by a weak pointer, which a pure package may not use. And three tests of floods went on passing
while they no longer asked any validator: see [the changed tests](changed-tests.md).
