# 802: a snapshot chose its own witnesses

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested agreement restored snapshots from when one processor of three had paid. That one's word was enough, and a second log was sealed. Snapshots from before the switch to protocol 6,
or from before any gateway ran, asked nobody.

**Cause.** Who counted, and whether anyone did, was read from the restored state.

**Fix.** Every processor of the roster counts, under every protocol, suspended or not. [The decision](../who-may-vouch-for-a-restored-fleet.md) has the two cases that pass for a first start.
Clients of 5151f1b8 answer under protocol 5 too. Those of 537f0ad drop the connection at the question, and count as silent.

**Tests.** `TestTheRestoredStateChoosesNoWitness` draws the protocol, who has paid and who is suspended. It replaces TestNobodyIsAwaitedOrAskedWhereNoProcessorCounts, which required the bug.
`TestOneProcessorEndsTheFirstStartOfALogThatNoneHasUsed` has the first start. The planted bug `the-snapshot-chooses-its-witnesses` puts the old count back.

**Cost.** That of [801](bug-801-spare-gateways-consented.md). A processor cannot be taken off the roster, so one that has left counts as silent for good.
`TestTheGuideRestoresFromBackups` has one live processor of four, so it now gives the waiver.
