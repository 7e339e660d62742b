# A test of reopening, the audit's changes and the rule for commas

Date: 2027-01-10. Commit: b5bb1649. Status: current.

A model that had written none of this tested it on real processes: four validators, three gateways, epochs of 6 s and a checkpoint in each.

**Tried.** Eight callers closed, reopened, paid, held, froze and embargoed the same six accounts, in two runs. These had 27 faults: 8 wiped validators, 4 old disks, 4 blackouts, 3 pauses, 4 killed gateways and 4 wiped ones.
A separate model replayed the audit's entries. It agreed with all 94,030 answers, of which 2,674 were posted reopenings, and with 12,011 reads of accounts.
Each reopening was an event, 12 receipts verified, and 24 audits that stopped just before or at one had the right balances. An audit with `--changes`, killed or interrupted after each fault, equalled a fresh one.

`amend propose` was pointed at a validator 12 times just after its disk was wiped or rolled back. It waited each time, and each amendment was posted. With no quorum it failed after 60 s and wrote nothing, as did `tolerance`.
During a rolling upgrade from the real 537f0ad, `reopen` was refused until the switch, and that release's audit state was resumed.

**Mended.**

| Fault | Fix |
|---|---|
| Any 24 letters and digits counted as an identifier, so `12,50RF18539007547034123456789` paid 12. It had been refused before | Only hexadecimal digits and ULIDs count |
| With the amount last, `'12,50`, `$-12,50`, and `12,50` behind an unseen mark of direction each paid 50 | They are refused. Dropping the marks everywhere was wrong, since `12,50`, a soft hyphen and `2027` then read as an identifier |
| A stolen token with `administer` could fill the list of revocations for good, with made-up IDs | A gateway takes at most 1,024 that its token file does not name. A thief's own token is in some gateway's file, so it can always be revoked there |

**Left.**

- A thief with the processor's key writes to the log itself, and can still fill that list. Emptying it when the key is replaced would bring revoked tokens back. Keeping room for each new key is a new rule of the log, and a new field of the book.
- The authority cannot embargo a closed account, and gets no event when it is reopened. The guide now says so.
- An audit that is refused for adding `--changes` to an old state leaves an empty file, and a note that it is that state's. The next error names the note to delete.

**Not tried:** lying validators, partitions, restart orders, damage to an order's block, and the TypeScript client.
