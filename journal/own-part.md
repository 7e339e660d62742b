# A processor gets only its own part of a checkpoint

Date: 2027-01-08. Commit: 3cac387. Status: current.

**Problem.** A header named a checkpoint by one flat hash. To verify its own chunks, a processor needed the whole manifest, with every book's
total, held sum and frozen accounts. And the proof that it had not joined by some block was the authority's tip.

**Choice.** Under protocol 4 the root is a Merkle root with one leaf for each book. Each leaf also has a hash of the whole manifest and of its own index.
That commits to the rest of the state, and keeps a processor from trying guesses against a neighbour's leaf. Validators and auditors still fetch it whole.

Parts and tips each end with a blank leaf, which is what a processor gets from before it joined. A proof of only the number of leaves would save 140 bytes
in each block, but would be a second kind of proof for every client.

**What is left.** The indexes of a processor's chunks show how many the books before it have, at 32,768 accounts each. Blocks of protocol 3 cannot change, so
they still show a later processor the authority's tip. A manifest of protocol 3 is served whole until two checkpoints have followed the switch.

**Test.** `TestNoAnswerShowsAProcessorAnothersBook` searches the bytes of the answers.
