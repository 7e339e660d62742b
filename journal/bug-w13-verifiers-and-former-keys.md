# W13: former keys forged receipts for the verifiers

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A threshold of the founding operators' former keys approved an amendment that was never logged, and its fleet sealed a false receipt.
`tidewater verify` and the TypeScript verifier accepted it, and TypeScript did so even after a true one. A former fleet's keys could likewise seal any later position.

**A verifier that knows only genesis cannot be helped.** Take two worlds with one genesis. In the first, the founders never change their keys, and sign a
receipt honestly. In the second, they change them, and a thief makes the same bytes with the old ones. The verifier has the same input in both, and must accept it in the first.
Only keys that were destroyed, or some knowledge later than genesis, can part the two.

**Fix, for one that knows more.** A verified header with its amendments is a landmark. A receipt is refused if its amendments part ways with a landmark's, or if an earlier
roster sealed it and it does not come before the landmark. `tidewater verify` takes one as `--known`. The TypeScript verifier and the console keep the lowest header of the
latest roster that they have verified, which former keys cannot change. The audit is under [W8](bug-w8-retired-keys-and-audits.md).

**Still open.** Two thirds of a former fleet can forge a receipt that lies before the landmark, under the roster that truly was theirs. A receipt has no path to
a later header, so no rule on present receipts can tell. A fix would have each header commit to all earlier ones, and old receipts be fetched again with that path. That
changes the header, the checkpoint and the receipt, and was not tried. Meanwhile `tidewater audit --until` gives the true `log_hash` of any position.

**Tests.** `TestRetiredKeysCannotContradictAKnownReceipt`, `TestAConsoleThatHasSeenTheLogRefusesAReceiptOfRetiredKeys`, and the same two forgeries in
`sdk/typescript/test/vectors.test.ts`. `TestAFormerFleetCannotForgeAReceiptOfItsOwnTime` is expected to fail.

**Cost.** One flag. A TypeScript verifier or a console that is given a forged amendment before any true receipt then refuses true ones, until it is started again.
