# A restart order retires every earlier signature

Date: 2027-01-09. Commit: a696d3b1. Status: current.

**Problem.** After a fleet went on from backups, the log that was given up still had true seals, by the same roster. So one validator
or liar that kept it stopped the accepted log, and an empty disk could take it (683). A survivor's checkpoint could not be taken for the same
reason (271). Lost suspensions were undone, and a lost bundle could be logged again after its processor had resubmitted the payment. Accepting a log was a list of files
to move aside by hand, on every machine. Tests of each were on the list of expected failures.

**Options.**

| Option | Verdict |
|---|---|
| Mend each place that meets the other log | Tried for a whole round. Each fix left a corner, since nothing in a seal said which log stood |
| The order is a block of its own, which operators' approvals seal | Every header would still name the next roster. But retired operators' keys alone could then make a sealed header, and old protocols' headers would get a new rule |
| The order is an amendment that verifiers learn out of band (the prototype) | An export no longer replays by itself. It also believed the old log's seals below the order, which is wrong when the two logs part below it |
| **The same, but the first block carries it, and it retires every earlier signature** | Chosen |

The last part is one clause in `Roster.Retired`. With it, clients trace backwards, validators prefer the later roster's checkpoint, audits ask for a chain of hashes and
receipts are issued again, all by the code that deals with stolen former keys. The writer needed about 30 new lines. The price is that receipts from before an order
must be fetched again. That seemed right for an event that follows the loss of a third of the fleet.

**Smaller decisions.**

- No new header field. The header's `roster` commits to the amendments, so a block's `order` is checked against its roster. Reusing `parent_votes` was dropped: three packages derive it.
- No new record in the write-ahead log. A mark says which order the votes are under, and is written between dropping the old ones and casting a new one.
  A validator that loses its anchor finds the mark wrong, and so loses its floor. `TestPowerLossAtEveryWriteOfARestartOrder` tries every write.
- A validator never changes order while it runs. It stops, and its runtime starts it again. That is one path for the operator's flag, a peer's seal, a fetched block and a checkpoint.
- The prototype's "height given up" went. The order gives up everything above its header, and a holder of more refuses to begin.
- Every quorum of the new fleet must have more than f keys of each fleet back to the kept header. Checking that once, in the roster, lets any seal under the order stand in for a handover.
- One file goes to all operators. Another subset of the approvals is another roster, and would split the quorum.

**What was wrong on the way.**

- I expected that the old log seals nothing once the order has. `spec/order.m` refuted that in its first run: a vote cast before the order, one after, and a liar's complete the open height. The true property is that it gets no new quorum.
- Survivors and the new fleet shunned each other for forged votes, so the order did not get through: one of six seeds never rejoined. Shunned peers now exchange orders. In 120 restarts of ten validators, with a liar that replays the old log's messages, all voted after 8 to 39 s.
- A survivor whose anchor had the order refused to start. Anchors are renewed by a daily job, so that was the usual case. It now keeps its log until it sees a seal.
- The new log used the lost positions again. A tester showed that a reader of events then skips new credits in silence, and a retried acceptance could name another hold. An order now leaves 10^12 positions out. The other cure, a cursor that names the order, would have changed every reader's program.

**Limits.** A validator on an empty disk that is fed the abandoned log below the order's height, where two logs had parted earlier, puts that log aside when the true blocks do not fit. It takes no wrong state.
A survivor with one amendment too large for a handshake is found only by an anchor or a gateway's seal.

**Tests.** `TestAPeerWithAnAbandonedLogStopsNobody` now gives the accepted log an order, and is off the list of expected failures.
`TestASuspensionNeedNotWaitForASwitchFromAnOldProtocol` replaces TestASuspensionNeedNotWaitForASwitchFromProtocol4, which asked for a change to protocol 4's rules, and could never pass.
A fleet that has restarted as a whole on a second log of protocol 6 now waits when it is shown the first log's seal, where it used to go on. So `settleOnSecondLog`, which only sets up two tests of gateways,
restarts the validators in turn and not all at once. Those tests assert what they did.
