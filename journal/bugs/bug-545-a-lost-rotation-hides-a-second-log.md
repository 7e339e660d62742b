# 545: a lost rotation hid a second log from its gateway

Date: 2027-01-09. Commit: 7265211. Status: current.

**How it showed.** A model that tested operators' tools rotated a processor's key, and then restored the fleet from older backups. That gateway reported no second log.
It answered 503 `wrong_key`, and said that its key had been rotated away or was not on the roster yet. Neither was true, and no guide had the case. e0575b3 does the same.

**Cause.** The new log wants the former key, which the rotation has deleted. Validators refuse the present key in the handshake, so the gateway got no header to compare, and could show none.

**Fix.** A refused client now does what a refused validator did ([271](bug-271-last-seal-is-shut-out.md)): it dials again, with its last seal in its certificate (`mesh/introduction.go`).
A validator that may be behind takes that as any client's seal. If the seal verifies and its own log contradicts it, it answers with the earliest seal that does, and closes. A later one could be by a roster that the client never saw. The client judges that as it does any other, and stops with the proof.
The second dial uses a key that is nobody's, so it is never let in, and needs no HSM. Validators of e0575b3 refuse it as any stranger.

The refusal's message names this cause too, and [the guide](../../docs/operate/recovery.md#a-lost-rotation) says how to get a key that the new log takes.

| Other option | Result |
|---|---|
| Keep each replaced key beside the key file, and dial with it when the present one is refused | Built, in code that was not kept. The gateway stops with the proof. But a replaced key reads old memos, and [must leave the disk](bug-580-a-kill-left-the-replaced-key.md): six tests of rotation fail. It also cannot help a gateway that was given only the new file, or a key that an amendment replaced |
| Stop when validators refuse a key that the stored log names | Not built. That is only their word, and a standby that was cut off by a later rotation sees the same |
| Answer any true seal with the header of its height, or the head | Not built. Whoever held one receipt could then watch the log's positions |

**Two holes in the first version,** which a model that tested it found. Machines that had already resumed from snapshots did not hear the seal, and went on. They now do.
And a seal was verified from the validator's present roster, which failed if both logs had amendments of their own. It now begins at the last that they share. So a thief of a retired quorum's keys could learn headers, which every receipt shows too.

**A third was in the fix of 101,** and needed no rotation. A gateway stopped at the nearest validator's proof, before those 40 ms away had its seal, so they went on (4 runs of 6).
A contradicted client now sends its seal to the whole fleet, and keeps its connections for 5 s (`client/testimony.go`). It takes no work meanwhile, and is not ready: at first `/readyz` still passed, which only its finder's script checks. `TestAContradictedClientStillShowsItsSealToASlowerValidator` fails without that.

**Still open.** As in 102, pruning may leave no block that the client can compare and verify. And a folder that e0575b3 wrote last has no seal, so a gateway that is refused from its first start on can show none.
*Under protocol 6, [its silence keeps the second log from beginning](../silence-is-not-consent.md).* Answering a bare hash with a header would tell any stranger any header.
A model that checked this named a fix that is untried: validators say only that the hash is not theirs, and f+1 such words stop the gateway, without a proof.

**Tests.** `TestARefusedClientLearnsOfASecondLogAndNothingElse`, `TestARefusedClientsSealReachesAValidatorThatMayBeBehind`, `TestAContradictionReachesBothSidesWhateverTheirAmendments` and, with real programs, `TestAGatewayWhoseRotationWasLostFindsTheSecondLog`. The finder's script passes.

**Cost.** A contradicted gateway exits 5 s later. A client that has a seal makes two handshakes for each refusal. Strangers can have a validator verify a seal and read two blocks, within a tenth of one thread for all of them.
The holder of any receipt can now show its seal to a validator that is not current, as only members could.

**The former key could spend again.** A restart order trusts the keys of the block that it keeps, so it undid a rotation in the lost blocks unless its proposer knew of that.
A client's introduction now names its processor and its present key. A gateway that has kept running still has the former key, and is let in by that, so it introduces itself then too.
Validators list such keys at `/plan` (`node/lostkeys.go`), and `amend propose --restart` suspends those processors unless it is told otherwise. No format of the log changes.
On real processes the keys came up to a second after the validators were level, so that command first waits for 5 s.

| Other option | Result |
|---|---|
| Suspend each processor that has not confirmed its key, as a model that reviewed the design proposed | Worked through, and not built. A signature confirms nothing, since the thief has that very key. So it takes a person's word for each processor, and every order that follows the guide of 5151f1b8 would suspend them all |
| Install the later key | A client keeps its seal, but not the path from that to its key. Anyone with a lost receipt could name a key of their own |
| Have every gateway report how many keys it saw replaced | It would not show whose. The changes of memo keys do, and are now told: see below |

**Cost.** Whoever has a lost seal can have a proposal suspend any processor. Approvers see that, and `--reinstate` undoes it.

**Others saw it too.** A rotation replaces the memo key, which every client learns. So a client that shows a lost seal now adds those changes, and the proposal suspends a processor whose own gateways are all away.
`TestAnotherProcessorsGatewayTellsOfALostRotation` draws who rotates, before and after the snapshots, and fails without that. Any processor can so have a proposal suspend others, now even without a lost seal.
A client keeps that list only in memory, so one that has been restarted cannot tell. Saving it was not tried.

**What no fix can mend.** In one run a processor never rotated, and has lost its gateways' folders. In another it rotated in the lost blocks, nobody who saw that is heard, and a thief has the former key.
Either then starts on an empty folder with that key, and validators and operators hold and hear the same. The guide promises that the first can pay, so the second can. Only a word from outside the system differs, and the guide has operators ask for it.

**Tests.** `TestAnOrderSuspendsTheProcessorsWhoseRotationsAreLost` runs real programs, and `TestOnlyKeysBeyondTheLogCountAsLost` draws its rotations. One case of `TestAKeyThatTheLostBlocksReplacedCannotSpendAfterAnOrder` is expected to fail.
