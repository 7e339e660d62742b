# 133: protocol 3 shows others' data (open)

Date: 2027-01-09. Commit: f26f265. Status: current.

*Receipts of protocol 3 now go only to their senders, as [a later entry](../old-protocols-only-replay.md) says.*

**Who found it** was not recorded. A model that checked the promises later showed the receipts of protocol 3 on real processes.

**How it shows, and its cause.** Under protocol 3 a `TxId` can be guessed, and receipts and checkpoints show others' data. What it has logged cannot be hidden afterwards, and protocol 4 ended that for later blocks.

Under any protocol, a processor can estimate others' numbers of accounts, from the indexes and heights of its own chunks of a checkpoint. Numbering chunks by book, and scanning the books in a secret order, would close that.

**Why it has no fix.** That was not built, since a probe showed that it would hide nothing. Indexes have no gaps, and a payer must be told `unknown_account`. So a binary search with some thirty transfers gives the exact number.
Both facts are part of the interface that programs rely on, and genesis gives the founding numbers in plain sight.

**Test.** `TestAProcessorCannotCountAnothersAccounts` is expected to fail.

**Cost.** Of the part that was mended: a payee cannot fetch a receipt of protocol 3.
