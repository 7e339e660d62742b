# 1302: validators pruned on the word of an archive that had another log

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that read the logs of a failed test of [805](bug-805-a-late-survivor-hid-kept-blocks.md).

**How it showed.** The fleet had been set back to block 36, and had sealed others from there. Its only archive returned with its own blocks up to 39. Before it had learnt of that, the others pruned below 38 on its word, although it had another block 37.

**Cause.** An archive had to show two blocks at random, and any with a true seal would do.

**Fix.** It first shows the highest block that is to go, whose header names all before it. Each must be the header that this validator has at that height, if it has one. A block that cannot be read counts against pruning.

**Cost.** A third block from each archive, once for each checkpoint.

**Test.** `TestNothingIsPrunedOnTheWordOfArchivesThatHaveAnotherLog` fails without the fix, in all six seeds.
