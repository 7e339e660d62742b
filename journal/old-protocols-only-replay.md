# Protocols 3 and 4 only replay and switch

Date: 2027-01-09. Commit: a696d3b. Status: current.

**The problem.** Clients and gateways could pay under three protocols, and a folder could go back to either of two older programs. A review counted
about 215 lines for that, but the cost was in the combinations: bugs 110, 118, 259, 267 and part of 133 existed only there, and each fix had needed another mark.

## Paying

| Option | Verdict |
|---|---|
| Migrate a stopped ledger offline | It needs a quorum's keys, or a new rule in every verifier |
| Have validators refuse payments | It changes what protocols 3 and 4 mean, and 537f0ad votes beside them |
| Hold entries in the writer until the switch | It tells nobody what to do, and amendments would need a queue of their own |
| **The client refuses all but amendments** | Chosen: `client/switch.go` |

The refusal is a 503, and not a 4xx. An older gateway's copy may still be on its way, and callers take a 4xx for final.
It stands only after the log has been asked for every key of the chain and of its condition, so retries keep their answers, in ISO 20022 too.
`Submit` cannot wait for that, and refuses a retry as well. `dev` switches such a folder by itself, through the authority's gateway.

A wrong guess: the first version let only `Amend` through. A switch is an `Upgrade`, so it refused its own remedy.

## Going back

A validator's first start writes the protocol's mark with at least 5, and the lock of each of a gateway's stores becomes a directory. 537f0ad accepts both.
The real c7b185c and e0575b3 exit and change no file: `TestAFolderTurnsAwayAllButThePreviousRelease`. That replaced the marks for single entries, the switch that kept
checkpoints of protocol 3 unpacked, and the stamps' allowances for a program that had voted without them.

An archive of protocol 3 used to guess that it was one from its peers' questions, and they sent questions only to tell it. Now every validator that
starts under protocol 3 without pruning is marked as one. That costs disk until its operator sets `retention.keep`, and cannot lose a block.
The start goes by its anchor, since an empty disk begins under protocol 3 long after the switch.

## Another's unlabelled votes (108)

| Option | Verdict |
|---|---|
| Doubt every unlabelled segment | A fleet that is stopped for its upgrade would need `--trust-journal` |
| Require a segment to begin where the one before ends | It showed 41 of 60 swaps. Neighbours that restarted together begin alike |
| **Doubt one in a marked folder** | No program that writes no labels can have run there since. The mark follows the first labelled segment, so no loss of power costs a vote |
| **At the first start, doubt one that was moved into place** | A move changes a file after its last write, and writes its directory. A new owner or mode does only the first |

Births already showed copies. What remains is a move within 1.5 s of the segment's last write, one whose directory's time was then set back, and any move on a system other than Linux.
If the very first start cannot read the newest segment, its votes stay doubted once it can.

## Receipts (133)

A receipt of protocol 3 shows its neighbours, its bundle's results and its bundle's number. So only its sender and auditors get it. A lapse shows nothing else, and goes to both parties.
Giving a payee the receipt of a bundle that has only its own payments was rejected: it could not tell a liar's refusal from a true one.
The payee gets its update instead, which proves the refusal and has the entry. So events, statements and returns beyond a horizon work as before, and sooner:
a statement that needed a thousand receipts took 0.9 s, where it took about 19 s.

## Tests

Tests that need payments under 3 or 4 have the real 537f0ad make them, and then upgrade.

| Gone | In its place |
|---|---|
| TestAStoredNetworkSwitchesItsProtocol | `TestStoredNetworksGoOn` switches every fixture |
| TestARecallUnderProtocol3IsRefusedAndNotLogged, TestARotationUnderProtocol3SaysThatTheMemoKeyStays | `TestAnOldProtocolTakesOnlyAmendmentsAndRetriesKeepTheirAnswers` |
| TestResultsCarryTheirReceiptsUnderProtocol3, and the script for 133 | `TestAReceiptOfProtocol3GoesOnlyToItsSender`, `TestAPayeeOfProtocol3GetsItsUpdateInPlaceOfAReceipt` |
| TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete, TestAFolderIsMarkedBeforeARawMemo | `TestAnOlderFolderIsMarkedAtItsFirstStart` |
| TestOlderProgramsCannotLockAFolderThatHasSwitchedToProtocol5, and the script for 110 | `TestAnOlderProgramCannotLockAFolderThatThisOneHasOpened`, and the real programs above |
| TestArchivesAreAskedAlthoughNothingCanBePrunedYet | `TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold`, which now needs no question |
| TestNothingIsForwardedUnderProtocol3, and three cases of stamps after going back | Nothing: no program that needed them can run here |

`TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` needs slow reads, so its validators stay with 537f0ad.
