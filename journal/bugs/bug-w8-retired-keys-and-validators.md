# W8 and W13: retired keys misled validators

Date: 2027-01-05. Commit: 0305e46. Status: current.

*What this entry leaves open is mended by [the trust period](../trust-period.md), whose rules replace those for old seals here.*

**How it showed.** One liar with a quorum of retired keys put 15 forged blocks into a wiped validator's log, which then said `complete`.
That such keys replaced a running validator's state was [mended already](../retired-keys-and-witnesses.md), and `TestRetiredKeysCannotReplaceARunningValidatorsState` shows it.
Independent reviews of storage and of consensus found the forged blocks, and one that attacked the core found the replaced state.
Looking for the class found the other rows below. Each has a test, in `catchup/retired_test.go`, that failed first.

| What retired keys could do | Fix |
|---|---|
| Forge old blocks, of which backfill checked only the seals | A hole is filled from the top down, and a block is kept only if the one above names it |
| Leave the blocks of a false checkpoint on disk, when its restoration was given up | Those blocks are tentative. The store deletes them unless the restoration finishes |
| Keep false blocks, taken earlier, under a true checkpoint | Where the two logs meet, their hashes are compared, and the validator stops |
| Feed blocks to a validator that was behind, and had seen the later roster's head | Once the retired keys and f liars make a quorum, it is not current, and restores a checkpoint if there is one above it |
| Operators' keys: approve a false fleet, while their replacement was logged but not in force | A head must agree with every logged amendment |
| Operators' keys: capture an empty disk by answering first, after which it shunned the honest | It waits 2 s before it restores under a roster that it has not logged. If it hears two histories, it replays the log until that has the disputed amendment. If its restoration has begun, it stops once most peers show the other |

**What no validator can do.** A thief with both a threshold of old operators' keys and a quorum of the same time's validators' keys can make a log
that is as valid, byte for byte, as the true one. A validator whose own log ends before the two part has nothing to choose by. Nor has one that hears only the thief
until it has restored: the true log then looks to it just as the thief's does to the fleet. So destroy old keys of both kinds.
`TestBothKindsOfRetiredKeysCannotMisleadAnEmptyDisk` shows it, and is expected to fail.

That argument has been checked again. Each log retires the keys that sealed the other's handover, so swapping the names "true" and "false" gives a world with the same messages, and no rule can choose. Nor does counting
peers, since the thief's fleet can be as large. A validator could *stop* on hearing a proved rival, as a [new client](bug-w8c-new-clients.md) does. That would not take back what it served meanwhile. And by the same symmetry the thief
could then stop every true validator that has restored since the logs part, again at each restart, and so in time the whole ledger. So it does not.

**Cost.** Backfill reads the block on either side of each hole on the protocol's goroutine, and holds up to 16 stretches in memory. A restoration that a crash cuts short
fetches its blocks again, though not its chunks. An empty disk waits 2 s longer in a network that has had amendments. A validator that is behind when over a third of the fleet
is re-keyed may restore where it used to replay. A thief with old operators' keys can make an empty disk replay the log up to their replacement.
The data folder has one more small file. The model in `spec/roster.m` does not have these rules.

**Tried by another.** Three things broke, and are mended. With no liar, a replay could come to a roster that the head's had outlived, although the one at which it began was not. It then
stopped, and asked for no checkpoint, so a log that needed its vote stood still until it was restarted (`TestAReplayThatComesToAnOutlivedRosterGoesOn`). And a thief with old operators' keys could show both
rivals itself, parting at an amendment that the true log never came to. No head then counted again, so the validator had to replay the whole log (`TestADisputeEndsOnceTheLogContradictsBothSides`).
On real processes, seven validators with retention and under load went through three new keys while one was down, a blackout after which the quorum needed that one, and six lost disks with kills, amendments
and more blackouts. None stopped, and the audit had all 67,760 transfers. By reading, a liar without retired keys can make no rival and no stop.
But with each false seal it had an empty disk check every amendment again, on the protocol's goroutine, in search of a rival. Now only those that differ are checked (`TestAFalseSealHasNoAmendmentCheckedAgain`).
One more cost: a block that nobody has keeps all below it, in the same hole, from being fetched.
A further reader read those three changes for a false rival, a dispute that never ends and a missing head, and found none. It ran no new attack.

**The argument, checked by another.** It holds for a validator that knows only genesis. It did not hold for one that has lost its disk and kept its `roster_file` ([H5v](bug-h5v-stranded-validator.md)).
That one has something to choose by, but only its mesh read the file, and it restored the thief's balances. Now it refuses a head whose amendments contradict the note, and stops if its own log's do
(`TestBothKindsOfRetiredKeysCannotMisleadAValidatorThatNotedTheRoster`, in simulated time, and `TestTheProtocolIsGivenTheNotedRoster`). So the thief can stop such a validator by feeding it blocks, but not keep it on a false fleet.
A false log without an amendment still misleads it until it hears the true head, as before. The cost is that a validator that has noted a thief's roster refuses the true log until the file is deleted.

**Tried by another, the note.** In simulated time, a true note, ahead of the log or behind it, stopped no validator with an empty disk or a backup from before, during or after the amendment's wait
(`TestATrueNoteOfTheRosterStopsNoValidator`). By reading, only an amendment that is in force is noted, with its approvals in the logged order, and a note of another genesis is ignored.
The guide said to delete the note after any false log, which threw away a true one just when it was needed. It now says to compare it first.
