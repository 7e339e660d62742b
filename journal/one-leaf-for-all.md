# One leaf for the signature, the payer and the payee was not built

Date: 2027-01-10. Commit: c541d35. Status: current.

**Problem.** Every validator hashes a transfer about seven times over: in the signed payload, in its leaf, in its bundle's tree and in its payee's. That is 2.8 blocks of SHA-256, and about 8.5 for an accepted hold.
A prototype let one leaf serve all of those. With other changes it took a transfer from about 320 ns to 250, and a hold from 1,000 to 730. It needs a new format of labels, receipts, updates and acceptances.

**Choice.** The format stays. It would gain about a tenth on a transfer, open the eleven questions below, and leave every verifier with a third format of receipts for ever.
It is the only known way to bring a hold near 700 ns, and most of that gain comes from acceptances that state their hold. Build it only if that target must be met.

One model reviewed the prototype, by reading it and by counting. Nobody attacked it, and the design below was never built.

## What it would gain

These are blocks of SHA-256 for each transfer, counted for the usual load in rounds of 50 ms. A block costs 25 to 30 ns, or 14 with AVX-512.

| Transfers a second | Mean run | Today | With runs, in bundles of 900; 2,048 |
|---|---|---|---|
| 50,000 | 3 | 2.85 | 2.72; 2.59 |
| 200,000 | 5 | 2.81 | 2.17; 2.13 |
| 600,000 | 8 to 9 | 2.80 | 1.95; 1.88 |
| 1,000,000 | 9 to 12 | 2.80 | 1.88; 1.80 |

That is 20 ns of hashing at 200,000 a second and 26 at 600,000, and perhaps 15 more for leaves that are no longer copied into two trees. A bundle whose runs all have one entry costs about 4.8 blocks, which is more than today.
An accepted hold would have about 4.5 blocks, and write 72 bytes in place of 100. The prototype saved 290 ns there.
An ISO 20022 payment would gain most, since its memo would be hashed once and not twice. That was never measured, and needs no sorting.

## The design, with the changes that the review asks for

The writer sorts its bundle by the other party. A *run* is up to 31 like entries with one party.

    leaf   = SHA-256(0xF0 ‖ salt ‖ entry)         salts from a random seed in the label
    run    = H("leaves", up to 31 leaves)           the label signs the wide root of the runs
    record = SHA-256(0xF1 ‖ outcome ‖ first position ‖ processor ‖ run ‖ any Hold or Balance)

Records replace leaves in the bundle's tree and the payees'. A rejection splits a run. The label has a version.

## What would have to be attacked

1. **Salts.** The prototype derives them from the grant, which is fixed for a generation. Anyone who once saw a label (a removed validator or auditor, or the holder of a protocol 3 receipt) then knows all *future* salts, and can test guesses against receipts. It needs a random seed in each label, which no receipt or credit shows. A lying writer can choose a weak seed, and so expose its payees' amounts; today it can only grind a signature.
2. **Leaf against record.** Both are untagged. A leaf begins with a kind (0 to 18) and a record with an outcome (0 to 20), and a writer chooses most of a leaf's bytes. Hence the first bytes above. They must still leave a plain transfer in one block (1+16+29 = 46), and a bare hold too (1+16+39 = 56, one byte over for the longest accounts).
3. **Privacy.** A receipt shows how long its run is: how many payments that payer's processor sent to that payee in one bundle, and whether a neighbour was rejected. Positions are sorted by payee, so the gaps between a payee's positions tell it the volumes of others. Today a receipt shows only the size of its tree. The guarantees' wording must change, or runs be padded.
4. **Receipts grow** by up to 30 hashes, and lose about one level of 15. Shared receipts need a new form. The prototype has none.
5. **Order.** The documents let a request's transfers be logged in any order, but the writer now keeps it, and users will have come to fund an account and spend it in one request. Sort only between entries of other kinds (open, freeze, permit, a revocation's attest), and never move a transfer past one that credits or debits the same own account.
6. **Chains** are not sorted by the prototype, so ISO 20022 traffic gets runs of one, the worst case. A chain must be one unit, whose party is its transfer's.
7. **Work.** `Bundle.Work` must charge for each run, or a processor alternates payees and costs 1.7 times what it pays for. Splits are chosen by the sender too (overdrafts).
8. **Arrival gets three times as costly** (every leaf is hashed before the signature can be checked), and that is before the committee's vote and for each copy that a writer sends again. Leaders must first refuse on the label alone. The run hashes must be kept with the bundle (32 bytes a run), and made again after `DecodeTrusted`.
9. **Completeness for a payee** now also needs each record's count, and its entries' contiguous positions. Try: a record with fewer leaves than its run, a split that hides a posted entry among rejected ones, an entry for two payees in one run, the authority's refusal, which tells two books, and lapses, which have no signed leaf.
10. **Stated acceptances** must cover partial acceptance, refusal, the authority's refusal, and a receipt without `hold_until` (the gateway's returns and its ISO 20022 answers may read that). A false statement must be `unknown_hold` and leave the hold open. Old acceptances stay valid for ever, so `Resolutions` stay too.
11. **The switch.** Bundles that were signed before it are logged after it, and a writer cannot sign a number again. So old labels must execute under the new protocol, as runs of one, and every verifier keeps both trees: Go, TypeScript, `test/check`, the vectors. That is a third format of receipts.

## A smaller step that needs no sorting

Let the label sign the wide root of salted leaves, keep that tree as the bundle's, and give payees (position, leaf). That is 2.35 blocks for a transfer, hashes a memo once, and brings a bare hold's leaf into one block. Items 3, 5, 6, 7 and 9 fall away.
A receipt must then prove its outcome apart, from a salted tree of the bundle's rejections, which has not been designed.
