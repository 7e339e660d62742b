# Commas, revocations, returns and limits, as a tester met them

Date: 2027-01-10. Commit: aeb17022. Status: current.

A model that wrote none of this code tested it on real processes, with 4 validators and a steady payer.

**Found and mended.** Each has a test that fails without the fix.

- **A stray comma changed an account or a key.** Under `to,reference`, the short row `1:23,45` paid `1:23`. Under `key,reference`, `4,72` was paid with the key 4, so the mended file would have paid again.
  [The rule for the amount's neighbour](one-rule-for-commas.md) now holds for every required column, and an error offers quotes only after trying them on the row.
  It costs refusals of bare numbers in an optional column right beside a key or an account. The usual order of columns has none. `TestNoInsertedCommaChangesAKeyOrAnAccount`.
- **A quoted amount passed for a reference.** Under `reference,amount,note`, the row `"1,250",17` left out its reference and paid 17. `TestAQuotedAmountWithACommaDoesNotPassForAReference`.
- **A stolen token could take a replaced key's room to revoke.** A list that was filled with repeats of one ID counted as one stranger, so a gateway took 1,023 more made-up IDs.
  It now takes none into the last 1,024 places. `TestAStolenTokenCannotTakeTheLastRoomOfAListOfRepeats`.

Two tests in `commas_test.go` had taken rows such as `1:2,50` before a reference for sound. They now quote those accounts and keys. One row that quotes could not cure now is cured by quoting its key and accounts too.

**What held.**

| Subject | Tried | Result |
|---|---|---|
| Revocations | The real 537f0ad, a rolling upgrade, the switch to 6, 21,000 of a thief's revocations and a new key. Three gateways, two with a stale token file. A freeze, kills, wipes and a restart of everything | All gateways refused the same tokens. None of the thief's was logged again, and the audit had all 14,950 payments at their positions |
| Returns | 200 true and false ones against a model, at four gateways, one with a horizon of 5 s. Wipes, and freezes of the whole fleet | 7,548 verdicts were right. A stranger got only 403 or 503. The sender of a failed transfer gets 403 too, since that is no event |
| Limits | The same run | 2,779 answers had the caller's own, and no others |
| Files | 121 variants of two files | Each was read rightly, or refused with its cause |

Not tried: pruned blocks, how long a check far back delays other readers, and TypeScript's `checkReturn` under faults.

**Second readings.** The rewritten `commas_test.go` caught five of five planted flaws, and that of 38b4ce9 caught two. Its tables have one row, which is enough for a rule that reads no other.
The count in 3773c568 is sound: with the fix taken out, the gateway keeps 18,435 revocations and the test fails.
