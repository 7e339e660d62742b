# 105: the log took amendments that only the commands refused (partly open)

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [old blocks proved by hashes](../old-blocks-by-hashes.md).

**How it showed.** A model read it. Any program could log an approved amendment with more joiners than could ever start, or one that replaced every holder of the log.

**Cause.** Only `amend` counted the validators that stay.

**Fix.** Under protocol 5 the log makes that count, with the same function (`ledger/staying.go`). Those who keep their keys and address must be a quorum of the new fleet, counted from the roster in force and from each pending one.

**Test.** `TestTheLogRefusesMoreJoinersThanCanStart` shows protocol 4 taking what protocol 5 refuses.

**Cost.** No program can re-key more than a third of a fleet in an epoch. `amend` never could.

**What the log cannot judge.** Who has pruned what, and how far a repair has come, are in no block. Two fleets with the same log may differ in both, so a rule of the log must refuse both or neither.
Refusing both would forbid removing any lost validator that might be an archive. Logging each validator's holdings would be a new feature. So `amend submit` and gateways still make those checks.

**Checked by a model that did not write it.** The argument holds only for today's form of an amendment. Protocol 5 could require validators' signed word that they are complete, or a flag for the risk inside the approved bytes.

Both were worked through, and neither was built:

| Idea | Why it would not close the rest |
|---|---|
| A flag for the risk inside the approved bytes | The log cannot tell when to demand it. Demanded always, it says nothing |
| Validators' signed word, in the entry | It needs new messages, and an override for a fleet whose holders are already lost. It is the roll call's word again, and as stale by the handover |

Every writer that ships is the Go client, which refuses any change of validators without `AcceptAmendmentRisks`. So what remains takes a threshold of approvals, and then an override or a writer of one's own.

A second model that checked this combined the two: the log could demand the signed word unless the approved bytes have the flag. An override would then take the approvers, and not one submitter.
The log's side of that was built, in code that was not kept: a removal needs the signatures of more staying validators than may be faulty. The validators' side was not built. It was not kept:

| Finding | |
|---|---|
| It does refuse the removal of 12 of 16 on approvals alone, and takes it with two signatures | |
| It equally refuses every harmless removal that is submitted as e0575b3's documents say, with `accept_risks` or `AcceptAmendmentRisks` | Those programs would break |
| In a fleet of 960 the signatures add 21 KB to each removal | Every receipt carries every amendment. Keeping them outside its hash needs a second encoding of the entry |
| The log counts signatures, and still cannot tell whether shares or archives were meant, or up to which height | It would repeat the check of `amend submit`, more coarsely, on the same validators' word |

No default path gains from it, since every one refuses already.

TestTheLogRemovesMostOfAFleetOnlyIfTheRestHasItsHistory is expected to fail. It shows the log taking the removal of 12 of 16 validators on approvals alone. It does not show the loss of blocks that can follow.

**Approvers now check.** When more validators leave than may be faulty, they may have the only copies of a block. `amend approve` then makes the submitter's check of old blocks through a gateway, or needs its own `--accept-risk-of-loss`.
With `--check` it makes all the checks, for any change. Making them always was not built: operators' keys are kept off the network, and the documents of 5151f1b8 promise that they can be.

**Cost.** A program that approves so large a removal offline now needs that flag.

**Tests.** `TestARemovalThatMayStrandBlocksIsNotApprovedUnchecked` tries each size of a removal, and `TestTheLogOutlivesTheRemovalOfAllItsArchives` has a real fleet refuse and then allow one.

**What is left. Status: open.** Without `--check`, a submitter can still stop the log, or strand blocks by several smaller removals in a row. Counting leavers across amendments, since the last that had the check, was built as [a patch](../removals-that-add-up.patch), and passes the test below.
But amendments have no dates, so it equally stops the harmless replacement of four founders one by one, by the manual of 5151f1b8: `TestALostDiskAfterEveryFounderHasGone` fails at the second approval. It was not kept.
An approver who is off the network holds the same amendments whether the last repair ended a year ago or has not begun, and that manual lets it approve in the first case.
`TestRemovalsThatStrandBlocksOnlyTogetherAreChecked` is expected to fail.
