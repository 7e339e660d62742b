# 107: manifests lead past a lost block again

Date: 2027-01-09. Commit: a5094191. Status: current.

**The problem.** [The tree of hashes](old-blocks-by-hashes.md) replaced the bridge of manifests, but peers are asked for hashes only under protocol 6. So in a stall under an earlier protocol,
a block that was lost within the last two checkpoints' scans held up the older ones. 537f0ad fetched those.

**The fix.** `internal/protocol/catchup/landings.go` asks for those two manifests again, and only while the log is of a protocol before 6.
`TestBlocksBelowALostOneComeIfAManifestNamesThem` and `TestAManifestLeadsToNoForgery` are back as 537f0ad had them, under protocol 3.

**A wrong guess.** `TestALostBlockOfProtocol3HoldsUpNoOthers` was taken for that regression. It is not: 537f0ad expected the same case to fail, as `TestABlockThatNobodyHasHoldsUpNoOthers/below_it`.
Its block is older than any manifest that peers hold, so no hash leads below it, and the log stands still. The validator then sees just what it sees in `TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce`,
where thieves of retired keys give it a false log. No rule that goes by peers' words passes both, so it stays an expected failure.
Executing the log again from genesis, up to a checkpoint that a later header names, would prove some such blocks. That needs a second copy of all balances, and was not built.
