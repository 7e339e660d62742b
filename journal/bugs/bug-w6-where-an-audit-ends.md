# W6: one liar chose where an audit ended

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A liar showed a logged amendment with its approvals in another order. That twin is valid, and has another hash. The audit kept
the first roster that it heard, so honest validators' heights failed their check, and it passed at the liar's. An amendment that was approved and
never logged cut the audit off from those whom it re-keyed. One late "no such block" ended an audit too. The console kept a twin for good, and its look-ups failed.
Independent reviews of money and audits, of security and of consensus found it.

**Cause.** Approvals were taken for proof that an amendment is in the log. And the end of the log rested on whoever answered.

**Fix.** The audit asks every validator of every roster that it is shown, and checks each claim under its sender's own amendments. It reads to the
greatest height that a seal bears out. It exits with 0 only when a quorum of the roster that it has itself replayed has claimed no more. A source
that ends sooner is an error, unless another goes on. The console takes each plan's amendments afresh, and a look-up finds the roster by the hash in the
sealed header. Hashing only an amendment's terms would remove twins, but not amendments that were never logged, so the format stays.

**Other places,** by reading every use of a list of amendments. Validators, checkpoints, writers and receipts choose a roster by a sealed header's hash, and follow on only
from one that was sealed. `amend propose --status` can be shown a twin, and the ledger then refuses the proposal, which costs its approvals and nothing else.

**Tests.** `TestOneLiarCannotHideTheLogBehindATwinAmendment`, `TestAnAmendmentThatWasNeverLoggedHidesNoValidator`, `TestOneLiarCannotEndAnAuditEarly`,
`TestItTakesAQuorumToSayWhereTheLogEnds`, `TestANamedValidatorCannotChooseWhereItsAuditEnds`, `TestATwinAmendmentDoesNotStopLookUps` and `TestATwinAmendmentIsNotKept`.

**Cost.** An audit connects to the whole fleet, where it asked eight, and waits 4 s for any that is silent. Without `--until` it fails if no
quorum answers. It was not run against 960 validators.

**Tried by another.** On 120 real validators an audit took 0.4 s. With 20 killed and 20 frozen it passed in 4.5 s. With one more frozen it failed, as it should, and
`--until` still passed. `bench --audit` and `test/check` give `--until`, and the steps for a blackout run no audit. Nothing broke.
