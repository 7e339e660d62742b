# S6a: a message that could not read the history took a core

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** By reading. A message that waited for a hold's end looked again as soon as the history had a later position. If the read had failed for another reason than
damage, that was at once, for up to two minutes.
An independent review of the gateway, the ledger and the client found it.

**Fix.** After a failure it pauses for a second.

**Test.** `TestAMessagePausesWhileTheHistoryCannotBeRead` takes all descriptors from a real history. Before, 300 ms of waiting made 400,000 allocations.

**Cost.** After such a failure a final status comes up to a second later.

**Tried by another.** By reading, and its test was run again. Nothing broke.
