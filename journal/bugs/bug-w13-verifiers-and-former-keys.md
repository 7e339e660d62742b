# W13: former keys forged receipts for the verifiers

Date: 2027-01-05. Commit: f94e435. Status: current.

*What this entry leaves open is mended by [the trust period](../trust-period.md), whose rules replace those for old seals here.*

**How it showed.** A threshold of the founding operators' former keys approved an amendment that was never logged, and its fleet sealed a false receipt.
`tidewater verify` and the TypeScript verifier accepted it, and TypeScript did so even after a true one. A former fleet's keys could likewise seal any later position.
An independent review of changes of roster and keys found it.

**A verifier that knows only genesis cannot be helped.** Take two worlds with one genesis. In the first, the founders never change their keys, and sign a
receipt honestly. In the second, they change them, and a thief makes the same bytes with the old ones. The verifier has the same input in both, and must accept it in the first.
Only keys that were destroyed, or some knowledge later than genesis, can part the two.

**Fix, for one that knows more.** A verified header with its amendments is a landmark. A receipt is refused if its amendments part ways with a landmark's, or if an earlier
roster sealed it and it does not come before the landmark. `tidewater verify` takes one as `--known`. The TypeScript verifier and the console keep the lowest header of the
latest roster that they have verified, which former keys cannot change. The audit is under [W8](bug-w8-retired-keys-and-audits.md).

**Fix, for a former fleet's own time.** Its keys can also forge a receipt that lies before the landmark, and nothing in the receipt can show that. So a verifier that knows a later
roster counts the signers whose keys it has retired. If they are more than their fleet tolerated liars, the seal alone proves nothing. The offline verifiers then refuse the
receipt as unconfirmed, unless they are given the `log_hash` of its position by an audit or by the user's own gateway. The console asks the present fleet, and believes a header
that more of it give than may lie. It does so for all its look-ups. Walking the headers, as the Go client does, would not fit in a look-up's ten seconds on a long log.

**What the rule leaves.** Up to f retired signers count among their fleet's f liars, so that replacing one validator costs old receipts nothing (O7). With f liars besides, a
seal still needs an honest vote to commit. By reasoning, that lets them finish the seal of a header that was prepared and then abandoned, and of no other. The Go client refuses that too.
So does the console now: it asks the present fleet unless the signers whose keys are still in force make a quorum by themselves (`TestTheConsoleRefusesASealThatOneRetiredKeyHasFinished`).
So after even one key has been replaced, most older blocks need f+1 validators that hold them. The console asks 16 at a time.

**Offline, that gap cannot be closed.** It is outside the fault model: if liars and stolen keys of one fleet are at most f together, every valid seal is of the log, so the forgery takes f+1.
And take two worlds in which validator 2 of four has been re-keyed, and a verifier has genesis, a later receipt, and a receipt R that 0, 1 and 2 have sealed. In A, R is true. In B, only 0 voted to commit R's header, another
was sealed, and 1 has since added its own vote and that of the stolen key. R has the same bytes in both, since votes are deterministic. The later receipts differ only in hashes and signatures over headers that the verifier
lacks: a header names only the one before it, so nothing that the verifier can compute relates them to R. It must accept R in A, since older receipts still verify after an amendment, and so it accepts R in B.
The console's rule would refuse R in both. As a seal has little more than a quorum's votes, that would refuse most true receipts from before any one replacement. What parts the two is more input, which is what
`--log-hash` is. `TestAFewRetiredKeysCannotFinishAnAbandonedSeal` shows the gap, and is expected to fail.

**Tests.** `TestRetiredKeysCannotContradictAKnownReceipt`, `TestAFormerFleetCannotForgeAReceiptOfItsOwnTime`, the same forgeries in `sdk/typescript/test/vectors.test.ts`,
`TestAConsoleThatHasSeenTheLogRefusesAReceiptOfRetiredKeys`, and those of `internal/service/console/retired_test.go`.

**Cost.** Two flags. Once a third of a fleet has been replaced, its true receipts need a `log_hash` at a verifier that knows so; from genesis alone they verify as before.
The console cannot show them if no more than f validators hold their blocks. A TypeScript verifier or a console that is given a forged amendment before any true receipt then
refuses true ones, until it is started again.

**Tried by another.** The first fix left the console's look-ups open. One liar with a former fleet's keys could answer for an old position, and a console that had just started took
its block for the present one. Both broke, and the rule above mends them. The expected failure forged with keys that were still in force, so the test of that name is new.
On ten real validators, of which six were removed in three steps, a first receipt verified plainly through two steps, and after the third with `--log-hash`. The console confirmed it throughout.
A further reader gave `tidewater verify` empty, short, long, upper-case and wrong hashes, and each pair of the published receipts and forgeries as known and checked. Nothing broke. It read the console's poll and the TypeScript check, and ran neither.

**The arguments, checked by another.** Both hold, by reading, with one exception to the second. If R is of the old roster's last block and the known receipt of the very next, the known header names the true one,
and the verifiers do not compare the two. That would save one block at each amendment, and the argument stands for every other.

A third reader found no way past the console's stricter rule, but broke its poll at 960, on a simulated clock. Silent validators kept their places among the 16, and every witness's receipt was verified with all its amendments.
Either alone kept a true receipt from its 320 witnesses for more than a look-up's ten seconds. Now one that has had its time gives up its place, and only the first and the deciding answer are verified
(`TestALargeFleetGivesItsWitnessesInTheTimeOfALookUp`).

A fourth found that this passed over a seal that needs no witnesses. A liar that first gave the true header under a seal with a retired key could so fail the look-up of a block that few validators hold.
Such a seal is now verified whenever it comes (`TestASealThatStandsNeedsNoWitnessesAfterOneThatDoesNot`).
