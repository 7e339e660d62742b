# W2: a chain was refused, and then posted

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A chain with one key beyond a gateway's horizon got `forgotten` and `conflict` there, while a gateway with a longer horizon went on to post it.
An independent test on real processes and the independent check of the promises found it.

**Cause and fix.** A forgotten key was taken for a logged one. [That was mended already](../current-gateways.md#keys-from-the-future): the chain's other keys get `forgotten` too.

**One more of the kind** turned up in reading. A writer that has to learn the log again, as after damage to its index, puts the entries of its unlogged bundles back in its
queue. If their keys had passed the horizon meanwhile, it called them `forgotten`, which says that they were not submitted. Yet a leader could still order those bundles. It now
says so only once it has seen its own next swap logged, which voids them.

A refusal still speaks only of its own request, as [the guide](../../docs/operate/horizon.md#forgetting-old-keys) now says: no gateway can know what another has been given.

**Tests.** `TestAChainWithAForgottenKeyIsNotSubmittedAndIsNoConflict`, and `TestWhatTheWritersOwnBundleMayYetLogIsNotCalledForgotten`, which fails without the second fix.

**Cost.** In that case the answer waits for one swap.

**Tried by another.** Every way to `conflict`, `forgotten` and "not found" was read against takeovers, parked chains, keys that wait for their dates and a discarded index. None was found by which the same request then posts.
