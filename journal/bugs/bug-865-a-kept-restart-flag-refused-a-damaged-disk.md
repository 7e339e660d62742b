# 865: with `--restart` left on, a damaged last block stopped every start

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** Long after an order, every start exited with `the last block cannot be compared with the restart order`.

**Cause.** The comparison read the block at the store's height, and took damage for a refusal.

**Fix.** It goes by the highest block that can be read. A block that is gone is nothing that the order could lose.

**Test.** `TestAnOrderIsComparedWithTheLastBlockThatCanBeRead` fails without it.

**Cost.** Not measured.
