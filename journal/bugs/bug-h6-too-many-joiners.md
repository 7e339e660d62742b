# H6: too many joiners stopped the log

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Three validators were added to four, by the guide. All seven ran and caught up, and nothing was sealed again.
An independent review of security found it.

**Cause.** A seal of seven needs five. A joiner starts on an empty disk, so it cannot know that it has never voted, and [waits for its nonce to be sealed](../rejoining.md).
That needed its own vote. To let it vote at once would let any wiped validator vote twice.

**Fix.** `amend` refuses a change unless the validators that keep their keys and addresses make a quorum of the new fleet. Those that are re-keyed or moved
must be started anew, perhaps on an empty disk, so they do not count. Checking each amendment against the one before is not enough, since all that are
pending come into force together: one joiner and then two more would pass. So `amend propose` also checks against the roster in force.

**Offline.** `show` and `approve` are offline, and cannot tell who is down, or whether the amendment before is in force yet. They say how many
validators stay, and how many of those must be voting. The ledger takes what a threshold of operators has signed.

**Tests.** `TestAChangeMustLeaveAQuorumAsItIs` and, on real processes, `TestTooManyJoinersAreRefusedAtOnceOrInSteps` fail without the fix.
`TestTheLogGoesOnWithAsManyJoinersAsAreAccepted` makes the largest change that four validators are allowed, and pays before any joiner is up.

**Cost.** A large change of the fleet takes several amendments, and so several epochs.

**Tried by another.** On real processes, a proposal of two joiners was made without `amend propose`, on top of one pending joiner. `show` and `approve` took it, and the log stopped once both were in force.
`show` had asked for five voting validators when there were four. `--trust-journal` on one joiner started the log again, and all seven then voted.
The same happened with three amendments of one joiner each, which were all in force before any joiner ran.

**The roll.** Neither an offline approver nor a rule of the ledger can know who is up. So `amend submit` has its gateway ask every validator (`client/roll.go`), with two requests that
validators already answered. One counts if it has rejoined since its start, and has the gateway's last block. A quorum of the new fleet must count, and keep their keys and addresses
through all pending amendments and this one (`founding/readiness.go`). Other amendments, such as a suspension, ask nobody.

A liar that keeps silent counts as down. It can hold up only a change after which the log would need its vote, and never its own removal or replacement. One that answers and then
does not vote is a fault like any other, and so is a joiner until it votes: together they must stay within what the new fleet tolerates. A validator whose clock is wrong answers too.
`--accept-risk-of-stall` skips the check.

Its tests are `TestJoinersThatNeedEarlierOnesWaitUntilThoseVote` and, on real processes, `TestAJoinerIsRefusedUntilThoseBeforeItVote` and `TestAFleetCanReplaceAValidatorThatItHasLost`.
It costs the gateway a connection to every validator for a minute, and `submit` 3 s if any is silent. A refusal comes only after `--wait`. The gateway's API has one more call.

**Tried by another, the roll.** Every kind of change of a validator was made by the guide on real processes, one through the authority's gateway, and submitted twice. No honest one was refused. Two things broke.

A program that sent the approved entry itself asked nobody, and was not told. A gateway cannot judge the roll, since it does not know the pending amendments. So it now refuses a change of validators
unless the request has `accept_risks`, which `submit` sets after its check. The Go client refuses one without `Options.AcceptAmendmentRisks`. As with the flags, whoever holds enough approvals
can still choose the risk. The test is `TestNoWayRoundTheRollIsOpenByDefault`, on real processes. It costs such programs that one field.

After 4,000 roll calls with a token of `administer`, a payment waited 6 s, since they had used up the processor's quota at every validator. Calls are now half a second apart (`TestRollCallsArePaced`),
and the same payment took 0.1 s. One that gets no turn is answered 429, where it used to say that nobody was present.
