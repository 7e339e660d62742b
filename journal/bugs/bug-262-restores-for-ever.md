# 262: a restarted validator restored checkpoints for ever

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** On 20 Mbit/s, a validator that had missed one second's worth of its link restored one checkpoint of 32 MB after another, and never voted. A model that tested heavy loads found it.

**Cause.** It chose by counting blocks, each taken for half a megabyte. Every restoration outlasted enough small blocks to justify the next.

**Fix.** A validator that has a state also compares bytes, which it estimates from the two positions. If its link carries the log, then the log grows by less than a checkpoint
while one is fetched, so a restoration leads to a replay. Remembering what the last restoration took was not built: it would still waste the first, which took 346 s at full size.

**Test.** `TestAStateIsGivenUpOnlyForACheckpointThatIsSmallerThanTheBlocks`.

**Cost.** The estimate leaves out memos, so a log that is full of them is replayed where a checkpoint would be quicker. An empty disk, or one whose blocks
the fleet has dropped, still needs a link that carries a checkpoint before its peers discard that.
