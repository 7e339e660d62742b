# Old blocks are proved by a tree of hashes, whoever has them

Date: 2027-01-09. Commit: 59979847. Status: current.

**The problem.** A header's `history` commits to all earlier ones, but the nodes of that tree lived only in the blocks, and went with them. Four known bugs had that cause, and three had tests that were expected to fail.

| Bug | What went wrong |
|---|---|
| [107](bugs/bug-107-blocks-below-a-lost-one.md) | Blocks below a lost one came only on the word of f+1 peers, and only while the log moved |
| [102](bugs/bug-102-gateways-missed-a-second-log.md) | A gateway could not compare a header that all had pruned |
| [108](bugs/bug-108-another-validators-votes.md) | A second log's blocks passed below a hole |
| [105](bugs/bug-105-amendments-that-the-log-took.md) | An amendment could remove the last holders, and nothing could read their disks back |

**The choice.** Every validator keeps the whole tree in one flat file (`internal/runtime/store/tree.go`), and trusts none of it: a node counts only if hashes lead to it from the head.
So the file needs no checksum and no migration. A missing file, rot, a crash and a restored checkpoint are one case, which a descent from the head mends from the own blocks or from peers.
The file is synced only before blocks are deleted, after the hashes of just those blocks have been checked. One message asks for any nodes, and serves validators and gateways alike.

| Option | Verdict |
|---|---|
| A list of leaves, at 32 bytes a block, as first proposed | One stretch that everyone lacks makes every later path impossible, since its subtree cannot be worked out. Every fleet that dropped blocks before the upgrade has such a stretch |
| Pages of leaves, with a path for each | The same fault, unless the paths are stored too. It also needs a second structure to serve paths quickly |
| **All nodes, at 64 bytes a block** | At most 110 MB a day, at 20 blocks a second. What is known of the tree can have any shape |
| A root for the headers of protocol 3, in an amendment | Not built. It needs a second tree, a command that reads the whole old log, and approvers who check that. The log itself could not |
| A removed validator that goes on serving | Not built. The mesh would have to admit retired keys, and `node import` gives the same blocks |

[A later entry](importing-above-the-head.md) takes `node import` above the head, and to an empty validator.

**105 is mended differently than its test asked.** The log still takes the removal of 12 of 16, since no block says who holds what. But that now loses nothing while one disk or export is left.

**Finding what is left below a lost stretch.** The first idea was to step down one height at a time, at eight failed requests each. By estimate, a pruned day would take weeks. The strides now double, and end at random heights, so later sweeps find the edge.

**A flaw that this also closes.** The gateway's comparison took its stored header back from any validator as proof. A liar or survivor with the first log could give that. A path ties it to the header from which following begins.

**What is worse.** Sightings and the bridge of manifests are deleted. So blocks of protocol 3 below a lost one no longer come at all, and under protocols 4 and 5 only those that ancestries lead to.
`TestALostBlockOfProtocol3HoldsUpNoOthers` is expected to fail. `complete` does not wait for hashes, since some may be gone for good. The simulator's validators answer for hashes, but keep and fetch none.

**Tests that were replaced.**

| Was | Is |
|---|---|
| TestTheLogRemovesMostOfAFleetOnlyIfTheRestHasItsHistory | `TestTheDisksOfTwelveRemovedValidatorsRefillTheOtherFour` and `TestSharesOnTwelveOldDisksRefillAFleet`, on real processes |
| TestSealsLeadPastLostBlocksWhileTheLogGoesOn, TestBlocksBelowALostOneComeIfAManifestNamesThem | `TestABlockThatNobodyHasHoldsUpNoOthers` has all their lost spans, with a log that stands still, but under protocol 6 |
| TestAManifestLeadsToNoForgery | `TestHashesLeadToNoForgery` |
| TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce | `TestRetiredKeysFillNoHole`: the same under protocol 6, where the three keys need three amendments |
| The case of protocol 3 in `TestALiarFillsNoHoleFromALogThatWasGivenUp` | `TestALostBlockOfProtocol3HoldsUpNoOthers` still requires that no false block is taken |
| `TestBlocksBelowALostOneComeFromTheirOnlyHolder`, `TestASecondLogIsNoticedThoughItsOldBlocksArePruned` | They run under protocol 6, in place of 3, and pass |

Five tests have another setting, and the same checks. In `TestAnOldStoredLogIsPassedOverOnlyIfMostHavePrunedIt`, validators refuse the hashes as they do the header.
The forged log of `TestAValidatorThatIsCutOffTakesNoForgeryBelowAGap` had the true first block, which is now rightly taken, so it differs from that block on.
`TestSameInputsGiveSameRequests` and `TestFalseBlocksBelowATrueCheckpointStopTheValidator` keep the store's scrub at rest. `TestAncestryLeadsPastALostBlock` runs under protocol 5, where only ancestries lead.
