# S2: a proposer slipped its own keys into a proposal

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Anyone may propose. A proposer put its own vote keys in place of those in the operators' descriptors, and `amend show` printed
the very same lines. With twelve added to six, it alone made a false receipt that verified from genesis. A made-up auditor that was listed twice read
as the removal of the true one.
An independent review of security found it.

**Cause.** Only `Propose` checked descriptors, and the proposer need not use it. `Review` left vote keys out of its sentences.

**The same mistake elsewhere.** A processor's memo key was not shown either, so a proposer could put in its own and be sent the names in
payments to that processor. A validator could be handed to another operator without that one's signature. A removal could carry any key, which the ledger then counts as taken.

**Fix.** A proposal carries the signed descriptor of each key that it brings, of every role, and `Review` compares them field by field
(`internal/service/founding/review.go`). It refuses what `Propose` would never write, and shows every new key. A descriptor never expires, so a first
version of this let a proposer bring back a key that had been replaced because it was stolen. So a key that genesis or an amendment has ever given out
is refused, and so is a validator that is endorsed by an operator's key that the same amendment replaces.

**What is left to people.** Only a validator's descriptor has a signature that the network already trusts. Any other is signed by its own new key,
since the old one may be lost, so anyone can make one in any name. Its keys are shown in full, and the guide says to check them with their owner.
The ledger checks none of this: it takes what a threshold of operators has signed.

**Tests.** `TestAProposerCannotSlipAnythingIn` has 23 edits of honest proposals. It, `TestAKeyThatWasReplacedCannotComeBack` and `TestEveryNewKeyIsShown` fail without the fix.

**Cost.** A proposal has the new field `members`, and an older one that brings a key is refused. The log's formats are the same. An auditor that was removed needs
a new key to return, and a new processor cannot have another's name.

**Tried by another.** By reading, each field of an amendment was followed to the sentence that shows it, and none is hidden. A twin or an old history only makes a proposal void.

**Another network's descriptors.** A descriptor named no network. So a validator that an operator had endorsed for a trial network, with the same key, passed review here as that operator's.
So did any other role's descriptor, and its owner, if asked, would have known the key as its own. Now `keygen --genesis` signs the network's hash into the descriptor, and `Review` requires it.
`TestAKeyThatWasMadeForAnotherNetworkIsRefused` fails without that, for every role. It costs one more flag, and a key that was made without it must be made again. Founders' descriptors are as they were.
Whoever holds a key other than a validator's can still describe it anew, in any name and for any network, so those must still be checked with their owners.

**Tried by another, again.** By the guide, on real processes, keys that were made with `--genesis` were taken for a new validator, processor and auditor, and for a re-keyed validator and operator.
A validator's that was made without it was refused, with the remedy. Nothing broke.
